package isofarm.execution;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Chooses the offsets at which one statement is suspended. The statement computes for a small part
 * of its round trip, and a race's window usually lies where the replies change with the offset, so
 * most draws subdivide such intervals (journal/races.md).
 */
final class OffsetSearch {
  /** Older samples are dropped, because latencies drift while a target warms up. */
  private static final int SAMPLE_LIMIT = 24;

  private final RandomGenerator random;
  private final Deque<Sample> samples = new ArrayDeque<>();

  /** The state in which a suspension found its statement. */
  enum State {
    IN_SYSTEM_CALL,
    IN_USER_CODE,
    COMPLETED
  }

  /** A suspension, and the hash of all replies of its repetition. */
  record Sample(long offsetNanos, State state, long replyHash) {}

  OffsetSearch(RandomGenerator random) {
    this.random = random;
  }

  void addSample(Sample sample) {
    if (samples.size() == SAMPLE_LIMIT) {
      samples.remove();
    }
    samples.add(sample);
  }

  /** Returns an offset for a statement whose round trip takes {@code latencyNanos}. */
  long drawOffsetNanos(long latencyNanos) {
    List<Sample> sorted =
        samples.stream().sorted(Comparator.comparingLong(Sample::offsetNanos)).toList();
    int method = random.nextInt(3);
    int[] intervals = {};
    if (method == 2) {
      intervals = listIntervals(sorted, (start, end) -> start.replyHash() != end.replyHash());
    }
    if (method > 0 && intervals.length == 0) {
      intervals =
          listIntervals(
              sorted,
              (start, end) ->
                  start.state() == State.IN_USER_CODE || end.state() == State.IN_USER_CODE);
    }
    if (intervals.length == 0) {
      return random.nextLong(findEndNanos(sorted, latencyNanos) + 1);
    }
    int index = intervals[random.nextInt(intervals.length)];
    return random.nextLong(
        sorted.get(index).offsetNanos(), sorted.get(index + 1).offsetNanos() + 1);
  }

  /** Returns the index of each sample that passes {@code filter} with its successor. */
  private static int[] listIntervals(List<Sample> sorted, BiPredicate<Sample, Sample> filter) {
    return IntStream.range(0, sorted.size() - 1)
        .filter(index -> filter.test(sorted.get(index), sorted.get(index + 1)))
        .toArray();
  }

  /**
   * Returns a little more than the offset from which every sample found the statement completed.
   */
  private static long findEndNanos(List<Sample> sorted, long latencyNanos) {
    int index = sorted.size();
    while (index > 0 && sorted.get(index - 1).state() == State.COMPLETED) {
      index--;
    }
    return index < sorted.size() ? sorted.get(index).offsetNanos() * 5 / 4 : latencyNanos;
  }
}
