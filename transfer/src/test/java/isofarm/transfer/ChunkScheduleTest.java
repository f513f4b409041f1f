package isofarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkScheduleTest {
  private final ChunkSchedule schedule = new ChunkSchedule(48, new Random(1));

  private static BitSet createChunks(int start, int end) {
    BitSet chunks = new BitSet();
    chunks.set(start, end);
    return chunks;
  }

  @Test
  void reservesTheRarestChunksFirst() {
    schedule.setPeerChunks(URI.create("https://first"), createChunks(0, 32));
    schedule.setPeerChunks(URI.create("https://second"), createChunks(16, 32));

    assertThat(schedule.reserveRange(null, 0)).contains(new ChunkRange(32, 48));
    assertThat(schedule.reserveRange(null, 0)).contains(new ChunkRange(0, 16));
    assertThat(schedule.reserveRange(null, 0)).contains(new ChunkRange(16, 32));
  }

  @Test
  void reservesOnlyMissingChunksThatTheSourceHas() {
    schedule.markStored(5);

    assertThat(schedule.reserveRange(createChunks(3, 9), 0)).contains(new ChunkRange(3, 5));
    assertThat(schedule.reserveRange(createChunks(3, 9), 0)).contains(new ChunkRange(6, 9));
    assertThat(schedule.reserveRange(createChunks(3, 9), 0)).isEmpty();
  }

  @Test
  void repeatsAnOldRequestOnceNothingElseIsMissing() {
    IntStream.range(4, 48).forEach(schedule::markStored);

    assertThat(schedule.reserveRange(null, 0)).contains(new ChunkRange(0, 4));
    assertThat(schedule.reserveRange(null, ChunkSchedule.REPEAT_DELAY_NANOS - 1)).isEmpty();
    assertThat(schedule.reserveRange(null, ChunkSchedule.REPEAT_DELAY_NANOS))
        .contains(new ChunkRange(0, 4));
  }
}
