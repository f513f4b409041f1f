package isofarm.execution;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.OffsetSearch.State;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Suspends a simulated statement that computes from offset 200 to 600 of a latency of 3,000. */
class OffsetSearchTest {
  private static final int DRAW_COUNT = 3_000;

  @Test
  void concentratesOnUserCode() {
    assertThat(countDraws(200, 600, Long.MAX_VALUE)).isGreaterThan(4 * 400);
  }

  @Test
  void reachesBothEndsOfUserCode() {
    assertThat(countDraws(200, 220, Long.MAX_VALUE)).isGreaterThan(20);
    assertThat(countDraws(580, 600, Long.MAX_VALUE)).isGreaterThan(20);
  }

  @Test
  void bisectsTheOffsetAtWhichRepliesChange() {
    assertThat(countDraws(400, 402, 401)).isGreaterThan(50 * 2);
  }

  /** Counts the offsets in a range. Uniform draws would give {@code endNanos - startNanos}. */
  private static int countDraws(long startNanos, long endNanos, long replyChangeNanos) {
    OffsetSearch search = new OffsetSearch(new SplittableRandom(1));
    int count = 0;
    for (int index = 0; index < DRAW_COUNT; index++) {
      long offset = search.drawOffsetNanos(DRAW_COUNT);
      State state =
          offset < 200 ? State.IN_SYSTEM_CALL : offset < 600 ? State.IN_USER_CODE : State.COMPLETED;
      search.addSample(new OffsetSearch.Sample(offset, state, offset < replyChangeNanos ? 0 : 1));
      count += startNanos <= offset && offset < endNanos ? 1 : 0;
    }
    return count;
  }
}
