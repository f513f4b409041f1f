package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Traces;
import isofarm.history.step.Request;
import isofarm.shrinker.edit.Schedule;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The replays of the short candidates of one reduction. Its rounds and its forks test many
 * candidates more than once, some with another matcher.
 */
final class CandidateCache {
  /** Longer candidates seldom recur or repeat a trace, and their replays take much memory. */
  private static final int MAXIMUM_STEP_COUNT = 200;

  private static final int MAXIMUM_ENTRY_COUNT = 256;

  /** A replay with the hash of its trace. */
  record Run(long trace, Replay replay) {}

  private record StepKey(int session, Request request, boolean isBlocked, boolean isRaced) {}

  private final Object2ObjectLinkedOpenHashMap<List<StepKey>, List<Run>> entries =
      new Object2ObjectLinkedOpenHashMap<>();

  static boolean isShort(Schedule schedule) {
    return schedule.countSteps() <= MAXIMUM_STEP_COUNT;
  }

  List<Run> listRuns(Schedule candidate) {
    return isShort(candidate) ? entries.getOrDefault(createKey(candidate), List.of()) : List.of();
  }

  /** Runs with equal traces share one replay. */
  Run addReplay(Schedule candidate, Replay replay) {
    long trace = Traces.hashTrace(replay.steps());
    Run run =
        listRuns(candidate).stream()
            .filter(each -> each.trace() == trace)
            .findFirst()
            .orElse(new Run(trace, replay));
    if (isShort(candidate)) {
      entries.computeIfAbsent(createKey(candidate), unused -> new ArrayList<>()).add(run);
      if (entries.size() > MAXIMUM_ENTRY_COUNT) {
        entries.removeFirst();
      }
    }
    return run;
  }

  private static List<StepKey> createKey(Schedule candidate) {
    return candidate.getSteps().stream()
        .map(step -> new StepKey(step.session(), step.request(), step.isBlocked(), step.raced()))
        .toList();
  }
}
