/** The coverage and the fingerprints of a run, and the avoidance of known bugs in later runs. */
@NullMarked
package isofarm.search.feedback;

import org.jspecify.annotations.NullMarked;
