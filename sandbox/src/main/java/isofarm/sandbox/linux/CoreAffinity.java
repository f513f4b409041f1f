package isofarm.sandbox.linux;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a tracer and its tracees on one core. A stop costs twice as much across two. */
public final class CoreAffinity {
  private static final int MASK_SIZE = 1024;

  /** The cores of the JVM's tracers, one entry for each. */
  private static final List<Integer> USED_CORES = new ArrayList<>();

  private final ByteBuffer mask = Libc.allocateBuffer(MASK_SIZE);
  private int core = -1;
  private boolean isCounted;

  /** Returns the cores that the calling thread may use. */
  public BitSet readAllowedCores() {
    Libc.callKernel(Syscall.SCHED_GETAFFINITY, 0, MASK_SIZE, Libc.getAddress(mask), 0);
    return BitSet.valueOf(mask);
  }

  /**
   * Pins this thread and {@code hostTids} to the one of {@code allowedCores} with the fewest
   * tracers, preferring its current one.
   */
  public void pinThreads(BitSet allowedCores, List<Integer> hostTids) {
    int currentCore = Libc.sched_getcpu();
    int previousCore = core;
    synchronized (USED_CORES) {
      releaseCore();
      core =
          allowedCores.stream()
              .boxed()
              .min(
                  Comparator.<Integer>comparingInt(
                          allowed -> Collections.frequency(USED_CORES, allowed))
                      .thenComparing(allowed -> allowed != currentCore))
              .orElse(currentCore);
      USED_CORES.add(core);
      isCounted = true;
    }
    if (core != previousCore) {
      mask.put(0, new byte[MASK_SIZE]).put(core / Byte.SIZE, (byte) (1 << (core % Byte.SIZE)));
      Stream.concat(Stream.of(0), hostTids.stream())
          .forEach(
              tid ->
                  Libc.callKernel(
                      Syscall.SCHED_SETAFFINITY, tid, MASK_SIZE, Libc.getAddress(mask), 0));
    }
  }

  /** Lets other tracers choose the core as if this one did not exist. */
  public void releaseCore() {
    synchronized (USED_CORES) {
      if (isCounted) {
        USED_CORES.remove((Integer) core);
        isCounted = false;
      }
    }
  }
}
