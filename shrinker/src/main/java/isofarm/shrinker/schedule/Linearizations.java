package isofarm.shrinker.schedule;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Orders without a race or a preemption in which the overlapping steps of a history may have taken
 * effect: each at some time between its release and its reply. A history does not record the true
 * order, which a bug that needs no race still depends on.
 */
public final class Linearizations {
  /** Finds an order that one in ten samples has in 99 of 100 searches. */
  private static final int SAMPLE_COUNT = 48;

  private static final double LATEST_FRACTION = 0.999;

  private final Schedule slice;

  /** By index in the slice, the index in the history; -1 for a step that the history lacks. */
  private final int[] releaseIndexes;

  private final int[] delays;

  private Linearizations(Schedule history, Schedule fullSlice) {
    slice =
        fullSlice.removeSteps(
            step ->
                step.action() instanceof Action.Preempt
                    || step.action() instanceof Action.ResumeThread);
    releaseIndexes =
        IntStream.range(0, slice.countSteps())
            .map(index -> history.findIndex(slice.getId(index)))
            .toArray();
    Map<Integer, Integer> sleepDelays = collectSleepDelays(history);
    delays =
        IntStream.of(releaseIndexes)
            .map(
                index ->
                    index < 0 ? 0 : sleepDelays.getOrDefault(index, history.getStep(index).delay()))
            .toArray();
  }

  /** The timer that a sleep fires takes effect at any time up to the resumption of its thread. */
  private static Map<Integer, Integer> collectSleepDelays(Schedule history) {
    Map<Integer, Integer> delaysByIndex = new HashMap<>();
    if (history.hasPreemption()) {
      for (Suspension suspension : Suspension.listSuspensions(history.getSteps())) {
        int index = suspension.originIndex();
        if (index >= 0 && history.getStep(index).action() instanceof Action.Sleep) {
          delaysByIndex.merge(index, suspension.endIndex() - index, Math::max);
        }
      }
    }
    return delaysByIndex;
  }

  /**
   * Returns orders of {@code slice}, whose step identifiers are those of {@code history}: that of
   * the releases, that of the replies, and random ones, of which many can be equal.
   */
  public static List<Supplier<Schedule>> listOrders(Schedule history, Schedule slice) {
    if (!slice.isShort()) {
      return List.of();
    }
    Linearizations linearizations = new Linearizations(history, slice);
    List<Supplier<Schedule>> orders = new ArrayList<>();
    orders.add(() -> linearizations.createOrder(() -> 0));
    orders.add(() -> linearizations.createOrder(() -> LATEST_FRACTION));
    for (int number = 0; number < SAMPLE_COUNT; number++) {
      SplittableRandom random = new SplittableRandom(number);
      orders.add(() -> linearizations.createOrder(() -> drawFraction(random)));
    }
    return orders;
  }

  /** {@code fractions} gives the time of each step's effect, as a share of its duration. */
  private Schedule createOrder(DoubleSupplier fractions) {
    double[] times =
        IntStream.range(0, delays.length)
            .mapToDouble(
                index ->
                    releaseIndexes[index] < 0
                        ? -1
                        : releaseIndexes[index] + fractions.getAsDouble() * (delays[index] + 1))
            .toArray();
    return slice
        .selectSteps(
            IntStream.range(0, times.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> times[index]))
                .mapToInt(index -> index)
                .toArray())
        .mapSteps(step -> new Step(step.session(), step.action(), step.reply(), 0));
  }

  /** Prefers both ends, since one statement can overlap all steps of other transactions. */
  private static double drawFraction(SplittableRandom random) {
    return Math.min(LATEST_FRACTION, Math.max(0, 1.5 * random.nextDouble() - 0.25));
  }
}
