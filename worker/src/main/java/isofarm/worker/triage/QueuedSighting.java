package isofarm.worker.triage;

import isofarm.history.finding.Counterexample;
import isofarm.search.Sighting;
import isofarm.worker.build.BuildMatch;
import isofarm.worker.outbox.RunPrefix;
import java.util.concurrent.atomic.AtomicBoolean;

/** A sighting and the progress of its triage. It belongs to the queue or to one slot. */
final class QueuedSighting {
  final RunPrefix run;
  final Sighting sighting;

  /** Orders sightings of equal priority. */
  final long sequenceNumber;

  /** Two slots can replay its run and its slice at once. */
  final AtomicBoolean wasReplayed = new AtomicBoolean();

  Stage stage = Stage.SLICING;

  /** The smallest schedule so far that has shown the failure. */
  Counterexample schedule;

  /** Whether {@link #schedule} has failed in a replay. */
  boolean hasSlice;

  /** Whether {@link #match} is the result of a comparison. */
  boolean isCompared;

  /** The waived builds on which {@link #schedule} passes, and the first on which it fails. */
  BuildMatch match = BuildMatch.NONE;

  /** The earlier attempts that exceeded their budget or did not reproduce the failure. */
  int attemptCount;

  /** The earlier reductions that did not reproduce the failure. */
  int missCount;

  /**
   * Whether its run has been compared with the waived builds, and no replay has shown its failure
   * there. It changes only under the lock of {@link Triage}, while the sighting is in no queue.
   */
  boolean isUnmatched;

  /** Whether a limit has removed it from its queue. Guarded by the lock of {@link Triage}. */
  boolean isDropped;

  double priority;

  QueuedSighting(RunPrefix run, Sighting sighting, long sequenceNumber) {
    this.run = run;
    this.sighting = sighting;
    this.sequenceNumber = sequenceNumber;
    schedule = getHistory();
  }

  Counterexample getHistory() {
    return sighting.cutCounterexample(run.steps());
  }
}
