/**
 * Instances in the deterministic sandbox of {@link isofarm.sandbox.Sandbox} (docs/sandbox.md).
 *
 * <p>Most replays restore a snapshot of the started nodes, and have the trace of a real start.
 * isofarm checks that once for each target. If the check fails, or the target or the platform
 * prevents snapshots, it logs why and starts the target for each run. Runs use snapshots only while
 * they find nothing. A sighting or a retest's failure counts only after a real start has shown it
 * too, and labels always use real starts. Idle snapshots take at most an eighth of the memory of a
 * worker's slots, count toward {@code max_instances}, and end after two minutes.
 *
 * <p>A target gets real starts if it uses System V semaphores, keeps a zombie process, locks a file
 * through a duplicated descriptor, maps a deleted file that it has closed, or creates files outside
 * {@code {data_dir}} and the temporary directories after its start.
 *
 * <p>Virtual time costs only the target's own wake-ups. Sandboxed runs therefore sleep for up to 25
 * hours with transactions open, and some faults last up to {@code statement_timeout}. These sleeps
 * get at most two fifths of a run's work, or a tenth with {@code faults}. A server that is idle
 * between statements reaches hours, and a cluster that sends heartbeats only seconds to a minute.
 *
 * <p>Without the feature {@code waits}, a statement counts as blocked once it has had no reply for
 * 5 ms, or for three times its usual latency if that is longer, and no thread can run.
 */
@NullMarked
package isofarm.target.sandbox;

import org.jspecify.annotations.NullMarked;
