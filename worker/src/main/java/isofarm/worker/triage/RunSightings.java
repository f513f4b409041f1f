package isofarm.worker.triage;

import isofarm.shrinker.trial.RunComparison;
import isofarm.worker.build.SlotReplays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The sightings of one run that are not known to recur on a waived build. It belongs to the queue
 * of {@link Triage} or to one slot.
 */
record RunSightings(List<QueuedSighting> unmatched, boolean hasOneHistory) {
  /** The screening of one sighting takes about as long as the replay of this many steps. */
  private static final int STEPS_PER_SCREENING = 200;

  /** A replay is repeated only if it has matched one in this many of the remaining sightings. */
  private static final int SIGHTINGS_PER_REQUIRED_MATCH = 4;

  long countRetainedSteps() {
    return RunWeight.weighRun(unmatched);
  }

  /**
   * Replays the run on the build {@code waivedId}, and removes the sightings that recur. Further
   * replays match those of an intermittent bug.
   */
  void removeRecurring(
      SlotReplays replays, String waivedId, Triage triage, Consumer<QueuedSighting> onRecurring)
      throws InterruptedException {
    RunReplayLimit limit = triage.runReplayLimit;
    unmatched.sort(Comparator.comparingInt(each -> each.sighting.stepCount()));
    for (int count = countWorthReplaying(limit.getStepCount());
        hasOneHistory && count > 0;
        count = countWorthReplaying(limit.getStepCount())) {
      QueuedSighting last = unmatched.get(count - 1);

      replays.selectSettings(last.run.origin().target());
      RunComparison comparison =
          limit.replayRun(
              replays, waivedId, last.getHistory().steps(), triage.getNanosPerStatement());
      if (comparison == null) {
        return;
      }
      List<QueuedSighting> covered = unmatched.subList(0, count);
      List<QueuedSighting> recurring =
          covered.stream()
              .filter(each -> comparison.showsFailure(each.sighting.failure()))
              .toList();
      covered.removeAll(Set.copyOf(recurring));
      triage.recordRecurring(recurring);
      recurring.forEach(onRecurring);
      if (recurring.size() * SIGHTINGS_PER_REQUIRED_MATCH < count) {
        return;
      }
    }
  }

  /** Returns the number of sightings in the prefix whose replay saves the most screening. */
  private int countWorthReplaying(int maxStepCount) {
    int bestCount = 0;
    long bestSaving = 0;
    for (int count = 1; count <= unmatched.size(); count++) {
      int stepCount = unmatched.get(count - 1).sighting.stepCount();
      long saving = (count - 1L) * STEPS_PER_SCREENING - stepCount;
      if (saving > bestSaving && stepCount <= maxStepCount) {
        bestCount = count;
        bestSaving = saving;
      }
    }
    return bestCount;
  }
}
