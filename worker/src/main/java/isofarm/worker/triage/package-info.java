/**
 * Examines sightings on the worker that saw them, so that triage grows with the farm.
 *
 * <p>A build with a common bug gives a hundred sightings a second on each core, and a reduction
 * takes about as long as fifty of them. Cheap replays therefore choose the sightings to reduce:
 *
 * <ol>
 *   <li>Find the narrowest slice of the history that fails.
 *   <li>Replay the slice on the baseline build. If it passes there, it shows a regression, and is
 *       compared only with the other regressions from here on.
 *   <li>Replay its plain form, without anything that the most similar known cause does not need. If
 *       that fails, the known cause explains the sighting.
 *   <li>Reduce and classify the unexplained slices, and with spare time the explained ones, most
 *       novel first. A reduction that exceeds its budget returns to the queue with twice the budget
 *       and half the priority.
 * </ol>
 *
 * <p>For example, a lost update that needs no feature is known. A slice with a scan and a lost
 * update still fails when reads replace the scan, so it is explained. Another passes without its
 * scan, is reduced, and gives the cause "lost update; needs a scan", which the worker uploads.
 *
 * <p>See journal/worker-triage.md for the measurements behind the constants.
 */
@NullMarked
package isofarm.worker.triage;

import org.jspecify.annotations.NullMarked;
