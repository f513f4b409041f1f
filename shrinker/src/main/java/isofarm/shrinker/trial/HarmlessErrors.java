package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.shrinker.schedule.Schedule;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The statement errors with which a schedule has still failed on a fresh instance. They do not
 * explain a miss, so a miss that has only such errors counts as evidence.
 */
public final class HarmlessErrors {
  /** Each entry has a step identifier and an error class. */
  private final Set<Map.Entry<Integer, String>> errors = new HashSet<>();

  /**
   * Replays {@code schedule} {@code runCount} times, and returns whether the replays that match
   * {@code oracle} had an error in a step that had none before.
   */
  public boolean sampleErrors(
      ReplayEvaluator evaluator, Schedule schedule, Oracle oracle, int runCount)
      throws InterruptedException {
    long previousCount = countSteps();
    for (Replay replay : evaluator.collectFreshReplays(schedule, runCount)) {
      if (oracle.matchReplay(schedule, replay).isPresent()) {
        errors.addAll(Map.copyOf(Trial.collectNewErrors(schedule, replay)).entrySet());
      }
    }
    return countSteps() > previousCount;
  }

  private long countSteps() {
    return errors.stream().map(Map.Entry::getKey).distinct().count();
  }

  /** Removes the harmless entries from {@code errorsByStepId}. */
  void removeHarmless(Map<Integer, String> errorsByStepId) {
    errorsByStepId.entrySet().removeIf(errors::contains);
  }
}
