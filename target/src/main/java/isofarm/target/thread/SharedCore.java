package isofarm.target.thread;

import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Until it is closed, confines the calling thread and an instance to one of that thread's cores.
 */
public final class SharedCore implements AutoCloseable {
  private static final CoreAllocator ALLOCATOR = new CoreAllocator(CpuAffinity.listAllowedCores());

  private final Instance instance;
  private final List<Integer> previousCores = CpuAffinity.listThreadCores();

  /** Empty if the thread had only one core. */
  private final List<Integer> acquiredCores;

  public SharedCore(Instance instance) {
    this.instance = instance;
    acquiredCores =
        ALLOCATOR.acquireCores(
            previousCores.size() > 1 ? 1 : 0, List.of(CpuAffinity.getCurrentCore()));
    pinThreads(acquiredCores);
  }

  private void pinThreads(List<Integer> cores) {
    if (acquiredCores.isEmpty()) {
      return;
    }
    BitSet bits = new BitSet();
    cores.forEach(bits::set);
    long[] mask = bits.toLongArray();
    Stream.concat(Stream.of(0), ThreadActivity.listThreads(instance.listProcessIds()).stream())
        .forEach(
            threadId -> Libc.sched_setaffinity(threadId, (long) Long.BYTES * mask.length, mask));
  }

  @Override
  public void close() {
    pinThreads(previousCores);
    ALLOCATOR.releaseCores(acquiredCores);
  }
}
