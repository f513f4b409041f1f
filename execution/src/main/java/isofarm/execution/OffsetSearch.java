package isofarm.execution;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Chooses the offsets at which one statement is suspended (journal/races.md). A third of the draws
 * cover the whole statement, and a third the part in which it computes. The others bisect an
 * interval in which the replies change with the offset, as they usually do at a race's window.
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
    int[] changeIndexes =
        IntStream.range(1, sorted.size())
            .filter(index -> sorted.get(index - 1).replyHash() != sorted.get(index).replyHash())
            .toArray();
    IntSummaryStatistics userCodeIndexes =
        IntStream.range(0, sorted.size())
            .filter(index -> sorted.get(index).state() == State.IN_USER_CODE)
            .summaryStatistics();

    int method = random.nextInt(3);
    if (method == 2 && changeIndexes.length > 0) {
      int index = changeIndexes[random.nextInt(changeIndexes.length)];
      return drawBetween(sorted, index - 1, index);
    } else if (method > 0 && userCodeIndexes.getCount() > 0) {
      return drawBetween(sorted, userCodeIndexes.getMin() - 1, userCodeIndexes.getMax() + 1);
    }
    return random.nextLong(findEndNanos(sorted, latencyNanos) + 1);
  }

  private long drawBetween(List<Sample> sorted, int firstIndex, int lastIndex) {
    return random.nextLong(
        sorted.get(Math.max(0, firstIndex)).offsetNanos(),
        sorted.get(Math.min(lastIndex, sorted.size() - 1)).offsetNanos() + 1);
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
