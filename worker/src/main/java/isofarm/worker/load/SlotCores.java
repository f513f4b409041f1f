package isofarm.worker.load;

import isofarm.config.TargetSpec;
import isofarm.target.CpuAffinity;
import isofarm.target.thread.CoreAllocator;
import java.util.List;

/** The cores of one slot's thread, which the instances that it starts inherit. */
public final class SlotCores {
  private final CoreAllocator allocator;
  private final List<Integer> homeCores;
  private List<Integer> currentCores;
  private List<Integer> acquiredCores = List.of();

  /** {@code homeCores} are those of the calling thread, which a job with one core uses. */
  public SlotCores(CoreAllocator allocator, List<Integer> homeCores) {
    this.allocator = allocator;
    this.homeCores = homeCores;
    currentCores = homeCores;
  }

  /** Returns the cores of a slot that is not pinned, in a worker with no other slot. */
  public static SlotCores createUnpinned() {
    List<Integer> cores = CpuAffinity.listAllowedCores();
    return new SlotCores(new CoreAllocator(cores), cores);
  }

  /**
   * Pins the calling thread for a job of {@code target} with {@code coreCount} cores, and returns
   * them. A job with more cores than its target's others gets all cores of the worker, because it
   * cannot know which slots the coordinator will leave idle for it.
   */
  public List<Integer> pinThread(TargetSpec target, int coreCount) throws InterruptedException {
    List<Integer> cores =
        coreCount > 1 && target.cores() == null ? allocator.listCores() : homeCores;
    if (target.getCoreCount() > 1) {
      if (acquiredCores.isEmpty()) {
        acquiredCores = allocator.acquireCores(target.getCoreCount(), currentCores);
      }
      cores = acquiredCores;
    }
    if (!cores.equals(currentCores)) {
      // An interrupt leaves the affinity unknown.
      currentCores = List.of();
      CpuAffinity.pinCurrentThread(cores);
      currentCores = cores;
    }
    return cores;
  }

  /** Frees the cores of the job that has ended. */
  public void releaseCores() {
    allocator.releaseCores(acquiredCores);
    acquiredCores = List.of();
  }
}
