package isofarm.shrinker.slice;

import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Orders without a race in which the overlapping statements of a free-running history may have
 * taken effect: each at some time between its release and its reply. Such a history does not record
 * the true order, which a bug that needs no race still depends on.
 */
final class Linearizations {
  /** Finds an order that one in ten samples has in 99 of 100 searches. */
  private static final int SAMPLE_COUNT = 48;

  private Linearizations() {}

  /** Returns orders of {@code slice}, whose step identifiers are those of {@code history}. */
  static List<Supplier<Schedule>> listOrders(Schedule history, Schedule slice) {
    if (!slice.isShort()) {
      return List.of();
    }
    int[] releaseIndexes =
        IntStream.range(0, slice.countSteps())
            .map(index -> history.findIndex(slice.getId(index)))
            .toArray();
    List<Supplier<Schedule>> orders = new ArrayList<>();
    for (int number = 0; number < SAMPLE_COUNT; number++) {
      SplittableRandom random = new SplittableRandom(number);
      orders.add(() -> drawOrder(history, slice, releaseIndexes, random));
    }
    return orders;
  }

  /** A step that the history lacks has the index -1, and stays at the start. */
  private static Schedule drawOrder(
      Schedule history, Schedule slice, int[] releaseIndexes, SplittableRandom random) {
    double[] times =
        IntStream.of(releaseIndexes)
            .mapToDouble(
                index ->
                    index < 0
                        ? index
                        : index + drawFraction(random) * (history.getStep(index).delay() + 1))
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
    return Math.min(0.999, Math.max(0, 1.5 * random.nextDouble() - 0.25));
  }
}
