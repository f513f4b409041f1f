/**
 * The coverage and the fingerprints of a run, and the avoidance of known bugs in later runs.
 *
 * <p>The leader chooses each seed's parameters. Runs start short and grow until they amortize the
 * target's start time, up to 500,000 operations.
 *
 * <p>Each sighting gets a <em>fingerprint</em> without a replay, from its proof and its round's
 * settings. Small sightings that differ most from the known groups, which carry over to the next
 * campaign of that name, are reduced first. If a crash or hang needs one setting, such as deletes,
 * most later runs omit it.
 *
 * <p>The report plots coverage as the count of <em>patterns</em>. A pattern is the situation in
 * which a transaction ended: its conflicts, the features that it used, whether it waited, and its
 * outcome.
 */
@NullMarked
package isofarm.search.feedback;

import org.jspecify.annotations.NullMarked;
