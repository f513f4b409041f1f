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
 *
 * <h2>Time</h2>
 *
 * <p>Triage gets up to four fifths of a worker's time, or three fifths with {@code faults}, while
 * sightings are unexamined, unexplained or cheap to reduce, and else up to half. It also gets only
 * half once the last seven eighths of its time have given no new cause. Screening, first reductions
 * and repeated attempts share it 2:2:1. With {@code faults}, one slot for each core examines
 * sightings, or one for two cores under {@code execution: native}. A sandboxed run with faults
 * reports only the first sighting of each key. A build without sightings only fuzzes. In a flood,
 * half of the runs end after 256 sightings, a quarter after 512, and so on, so that long runs still
 * occur. A sandboxed run with faults ends in the same way, from three start times on, while eight
 * sightings are unexplained. A queue keeps the most novel sightings of about a million steps of
 * history, and drops the rest.
 *
 * <p>A sighting's priority is its novelty, divided by the measured time of earlier attempts at its
 * kind ({@code AttemptCosts}). An explained sighting has an eighth of that priority.
 *
 * <h2>What is stored</h2>
 *
 * <p>A worker offers a sighting under a <em>sample key</em>, and the campaign stores the first
 * three findings of each key, with their full histories.
 *
 * <ul>
 *   <li>any. Sample key: its fingerprint key. When it is offered: at once, while its run continues.
 *       After nine findings, each key gets only one.
 *   <li>any or reduced, with a waived build. Sample key: a value of an alternative setting, and the
 *       cause if it is known. When it is offered: at a worker's first sighting, and its first
 *       reduction of each cause, with that value.
 *   <li>passes on a waived build. Sample key: the first waived build on which it fails, if any.
 *       When it is offered: after that comparison, until the worker has reduced such a sighting.
 *   <li>reduced. Sample key: its cause, its variant, its size to a factor of two, and that first
 *       build. When it is offered: after its reduction, which is uploaded with it.
 *   <li>undecided. Sample key: whether it is a regression. When it is offered: after eight
 *       attempts, or two that did not reproduce it. A regression is offered after any two.
 * </ul>
 *
 * <p>The first finding of each sample key and of each fingerprint key is always stored. Further
 * ones are stored only while their cause is below a limit, which grows by 20 for each doubling of
 * the time: 66 in two minutes, and 218 in eight hours. The job queue takes each finding from there.
 * A sighting that is not stored is counted behind a stored finding of its fingerprint key.
 *
 * <p>If a worker cannot open a waived build, or three starts in a row fail, it goes on without that
 * build for a while. If this affects more than a fifth of the runs with a sighting, the build's
 * waivers cover nothing in this campaign, which gives exit code 3.
 *
 * <h2>Regressions in a flood</h2>
 *
 * <p>When a run ends, its whole history, up to 200,000 steps, is replayed on each waived build, and
 * again while that matches many further sightings. A sighting whose proof recurs on none is
 * <em>unmatched</em>. Unmatched sightings come first in every stage, and their slices are compared
 * before all other work. Fuzzing waits for those of a kind whose attempts keep the minimum budget
 * of screening, and the others get up to three quarters of triage's time. After fuzzing, these
 * comparisons go on for up to 30 s, and at most a quarter of the drain or of the fuzzing time. The
 * remaining sightings get at most half as much time as fuzzing.
 *
 * <p>A replay that takes twice the run's time is abandoned, and later ones are shorter. Sightings
 * of an old bug stay unmatched then, or if it is intermittent. So the unmatched sightings that
 * least resemble the matched ones are compared first. A rare added bug can go unexamined if its
 * sightings have the features of an old bug's, and those are slow to replay, or one run has more of
 * them than a queue holds.
 */
@NullMarked
package isofarm.worker.triage;

import org.jspecify.annotations.NullMarked;
