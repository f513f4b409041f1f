package isofarm.shrinker.slice;

import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;

/**
 * A sandboxed schedule with at most one suspension, whose location is still to be chosen. Its
 * replay lists the locations.
 *
 * @param weight its share of the replays of a {@link SuspensionSearch}
 */
record RaceWindow(Schedule schedule, double weight) {
  private static final int PREEMPTION_ID = 1;

  /** The later hits of a location, as in a loop, add little to the first ones. */
  private static final int MAX_HIT_COUNT = 3;

  static final Step RESUMPTION =
      ScheduleEditor.createStep(0, new Action.ResumeThread(PREEMPTION_ID));

  /** Returns the step that suspends a thread; with {@code isBackground}, not that of a client. */
  static Step createPreemption(boolean isBackground) {
    return ScheduleEditor.createStep(0, createPlaceholder("", isBackground));
  }

  private static Preempt createPlaceholder(String location, boolean isBackground) {
    return new Preempt(PREEMPTION_ID, location, 1, isBackground, List.of())
        .withMove(Preempt.Move.SIMILAR, 0);
  }

  /** Returns an editor of {@code slice} with a seed, and in which no statements race. */
  static ScheduleEditor createEditor(Schedule slice) {
    boolean hasRace = slice.getSteps().stream().anyMatch(Step::raced);
    return new ScheduleEditor(
            hasRace
                ? slice.mapSteps(step -> new Step(step.session(), step.action(), step.reply(), 0))
                : slice)
        .insertAfter(-1, ScheduleEditor.createStep(0, new Action.Seed(1)));
  }

  /**
   * Returns {@code windows} with weights such that those with a suspension sum to {@code total}.
   */
  static List<RaceWindow> scaleWeights(List<RaceWindow> windows, double total) {
    double sum =
        windows.stream()
            .filter(each -> each.schedule.hasPreemption())
            .mapToDouble(RaceWindow::weight)
            .sum();
    return windows.stream()
        .map(each -> new RaceWindow(each.schedule, each.weight * total / Math.max(1, sum)))
        .toList();
  }

  /**
   * Makes the replay list plain accesses even if no run has sampled the build. A worker samples
   * them once for each {@code history}.
   */
  RaceWindow withPlainAccesses(Schedule history) {
    String name = "shared_access:" + Long.toHexString(history.hashActions());
    return new RaceWindow(withLocation(createPlaceholder(name, false)), weight);
  }

  /**
   * Returns those of {@code locations} that suit the preemption. The first differ most: first hits,
   * before a lock or a system call. {@code seed} shuffles them, so that a wide race is soon found
   * wherever it lies.
   */
  List<Preempt> orderLocations(List<Preempt> locations, int seed) {
    boolean isBackground =
        schedule.hasAction(action -> action instanceof Preempt preempt && preempt.background());
    return locations.stream()
        .filter(each -> each.hitCount() <= MAX_HIT_COUNT && (each.background() || !isBackground))
        .sorted(
            Comparator.comparingInt(Preempt::hitCount)
                .thenComparing(each -> each.isAtPlainAccess() || isAfterAtomic(each))
                .thenComparingInt(
                    each -> HashCommon.murmurHash3(each.location().hashCode() + seed)))
        .toList();
  }

  /** Such a location differs from the next one only if a plain access between them races. */
  private static boolean isAfterAtomic(Preempt preempt) {
    return preempt.location().startsWith("after_atomic:");
  }

  Schedule withLocation(Preempt location) {
    return schedule.withSteps(
        PreemptionSteps.mapPreemptions(schedule.getSteps(), unused -> location));
  }
}
