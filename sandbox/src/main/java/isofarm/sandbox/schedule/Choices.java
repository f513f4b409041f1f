package isofarm.sandbox.schedule;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The seed of an instance, from which every {@link Source} derives its values. */
public final class Choices {
  /** The values for one identity. */
  public final class Source {
    private final long key;
    private long sourceEpoch;
    private long choiceCount;
    private long entropyCount;

    private Source(long key) {
      this.key = key;
    }

    /** Returns a value from {@code minimum} to {@code maximum}, both included. */
    public long chooseValue(long minimum, long maximum) {
      if (sourceEpoch != epoch) {
        sourceEpoch = epoch;
        choiceCount = 0;
      }
      long hash = combineKeys(combineKeys(seed, key), choiceCount++);
      return minimum + Long.remainderUnsigned(hash, maximum - minimum + 1);
    }

    /** Half of the seeds schedule threads by priorities. */
    boolean usesPriorities() {
      return combineKeys(seed, 0) < 0;
    }

    /** Returns random bytes. They do not repeat when the same seed is set again. */
    public byte[] generateBytes(int length) {
      ByteBuffer bytes = ByteBuffer.allocate(length + Long.BYTES);
      while (bytes.position() < length) {
        bytes.putLong(combineKeys(combineKeys(seed, key), --entropyCount));
      }
      return Arrays.copyOf(bytes.array(), length);
    }
  }

  private long seed;
  private long epoch;

  public Choices(long seed) {
    this.seed = seed;
  }

  /** Replaces the seed and restarts the choices of all sources. */
  public void setSeed(long seed) {
    this.seed = seed;
    epoch++;
  }

  public Source createSource(long key) {
    return new Source(key);
  }

  /** A hash of two values, built on the finalizer of SplitMix64. */
  public static long combineKeys(long first, long second) {
    return mixBits(mixBits(first + 0x9e3779b97f4a7c15L) + second);
  }

  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
