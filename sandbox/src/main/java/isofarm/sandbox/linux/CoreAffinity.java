package isofarm.sandbox.linux;

import static isofarm.sandbox.linux.Syscall.SCHED_GETAFFINITY;
import static isofarm.sandbox.linux.Syscall.SCHED_SETAFFINITY;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Keeps a tracer and its tracees on one core. A stop costs twice as much across two. */
public final class CoreAffinity implements AutoCloseable {
  private static final int MASK_SIZE = 1024;

  /** The cores of the JVM's tracers, one entry for each. */
  private static final List<Integer> USED_CORES = new ArrayList<>();

  private final ByteBuffer mask = Libc.allocateBuffer(MASK_SIZE);
  private final int core;

  /** Pins this thread to the allowed core with the fewest tracers, preferring its current one. */
  public CoreAffinity() {
    Libc.callKernel(SCHED_GETAFFINITY, 0, MASK_SIZE, Libc.getAddress(mask), 0);
    int currentCore = Libc.sched_getcpu();
    synchronized (USED_CORES) {
      core =
          BitSet.valueOf(mask).stream()
              .boxed()
              .min(
                  Comparator.<Integer>comparingInt(
                          allowed -> Collections.frequency(USED_CORES, allowed))
                      .thenComparing(allowed -> allowed != currentCore))
              .orElse(currentCore);
      USED_CORES.add(core);
    }
    mask.put(0, new byte[MASK_SIZE]).put(core / Byte.SIZE, (byte) (1 << (core % Byte.SIZE)));
    Libc.callKernel(SCHED_SETAFFINITY, 0, MASK_SIZE, Libc.getAddress(mask), 0);
  }

  @Override
  public void close() {
    synchronized (USED_CORES) {
      USED_CORES.remove((Integer) core);
    }
  }
}
