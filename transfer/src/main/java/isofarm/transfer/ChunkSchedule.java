package isofarm.transfer;

import java.net.URI;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides which chunks of one download each source is asked for. Thread-safe. */
final class ChunkSchedule {
  /** Once every missing chunk is requested, a request of this age is repeated at another source. */
  static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int BLOCK_LENGTH = ChunkIndex.MAX_RANGE_LENGTH;

  private final int chunkCount;
  private final RandomGenerator random;
  private final BitSet missing = new BitSet();
  private final BitSet requested = new BitSet();
  private final long[] requestNanos;
  private final Map<URI, BitSet> peerChunks = new HashMap<>();

  ChunkSchedule(int chunkCount, RandomGenerator random) {
    this.chunkCount = chunkCount;
    this.random = random;
    missing.set(0, chunkCount);
    requestNanos = new long[chunkCount];
  }

  synchronized boolean isComplete() {
    return missing.isEmpty();
  }

  synchronized boolean isMissing(int chunk) {
    return missing.get(chunk);
  }

  synchronized void markStored(int chunk) {
    missing.clear(chunk);
  }

  synchronized BitSet listStoredChunks() {
    BitSet stored = (BitSet) missing.clone();
    stored.flip(0, chunkCount);
    return stored;
  }

  synchronized void setPeerChunks(URI peer, BitSet chunks) {
    peerChunks.put(peer, chunks);
  }

  synchronized void removePeer(URI peer) {
    peerChunks.remove(peer);
  }

  /**
   * Reserves consecutive missing chunks that the fewest peers have.
   *
   * @param available the chunks of the source; null for all
   */
  synchronized Optional<ChunkRange> reserveRange(@Nullable BitSet available, long nowNanos) {
    BitSet candidates = listCandidates(nowNanos);
    if (available != null) {
      candidates.and(available);
    }
    int start = chooseRarestChunk(candidates);
    if (start < 0) {
      return Optional.empty();
    }
    int end = Math.min(candidates.nextClearBit(start), findBlockEnd(start));
    requested.set(start, end);
    Arrays.fill(requestNanos, start, end, nowNanos);
    return Optional.of(new ChunkRange(start, end));
  }

  /** Ends a reservation, whether or not its chunks have arrived. */
  synchronized void releaseRange(ChunkRange range) {
    requested.clear(range.start(), range.end());
  }

  private BitSet listCandidates(long nowNanos) {
    BitSet candidates = (BitSet) missing.clone();
    candidates.andNot(requested);
    if (candidates.isEmpty()) {
      missing.stream()
          .filter(chunk -> nowNanos - requestNanos[chunk] >= REPEAT_DELAY_NANOS)
          .forEach(candidates::set);
    }
    return candidates;
  }

  /** Compares the first candidate of each block, and breaks ties at random. */
  private int chooseRarestChunk(BitSet candidates) {
    int rarest = -1;
    int lowestHolderCount = Integer.MAX_VALUE;
    int tieCount = 0;
    for (int chunk = candidates.nextSetBit(0);
        chunk >= 0;
        chunk = candidates.nextSetBit(findBlockEnd(chunk))) {
      int holderCount = 0;
      for (BitSet chunks : peerChunks.values()) {
        holderCount += chunks.get(chunk) ? 1 : 0;
      }
      if (holderCount < lowestHolderCount) {
        lowestHolderCount = holderCount;
        tieCount = 0;
      }
      if (holderCount == lowestHolderCount && random.nextInt(++tieCount) == 0) {
        rarest = chunk;
      }
    }
    return rarest;
  }

  private static int findBlockEnd(int chunk) {
    return (chunk / BLOCK_LENGTH + 1) * BLOCK_LENGTH;
  }
}
