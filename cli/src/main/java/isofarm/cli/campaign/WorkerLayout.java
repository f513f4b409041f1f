package isofarm.cli.campaign;

import static java.util.Objects.requireNonNullElse;

import isofarm.target.CpuAffinity;
import isofarm.worker.WorkerConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The worker processes that {@code run} starts.
 *
 * @param slotCount the slots of all workers together
 * @param isScalable whether a worker may add slots while its cores are idle
 * @param cores one core for each slot, or none if there are more slots than cores
 */
public record WorkerLayout(
    int workerCount, int slotCount, boolean isScalable, List<Integer> cores) {
  /** Each process repeats the JIT compilation, but a garbage collection pauses all of its slots. */
  private static final int DEFAULT_SLOTS_PER_WORKER = 8;

  private static final int DEFAULT_WORKER_LIMIT = 4;

  /**
   * Fills {@code coreCount} cores unless both counts are given. A target with {@code max_instances}
   * gets all slots in one worker, because each worker enforces that limit by itself.
   */
  public static WorkerLayout chooseLayout(
      @Nullable Integer workers, @Nullable Integer slots, int coreCount, boolean hasInstanceLimit) {
    int defaultWorkerCount =
        slots == null
            ? 1 + (coreCount - 1) / DEFAULT_SLOTS_PER_WORKER
            : Math.max(1, coreCount / slots);
    int workerCount =
        requireNonNullElse(workers, Math.min(DEFAULT_WORKER_LIMIT, defaultWorkerCount));
    int slotCount =
        slots == null
            ? Math.max(coreCount, workerCount)
            : Math.multiplyExact(workerCount, slots.intValue());
    List<Integer> cores = new ArrayList<>(CpuAffinity.listAllowedCores());
    // A random offset keeps two small runs on one machine from always sharing their cores.
    Collections.rotate(cores, ThreadLocalRandom.current().nextInt(cores.size()));
    return new WorkerLayout(
        hasInstanceLimit ? 1 : workerCount,
        slotCount,
        slots == null,
        slotCount <= cores.size() ? cores : List.of());
  }

  List<Object> listWorkerOptions(int workerIndex) {
    int startIndex = slotCount * workerIndex / workerCount;
    int endIndex = slotCount * (workerIndex + 1) / workerCount;
    List<Object> options = new ArrayList<>(List.of("--slots=" + (endIndex - startIndex)));
    if (isScalable) {
      options.add("--max-slots=" + (endIndex - startIndex) * WorkerConfig.MAX_SLOTS_PER_CORE);
    }
    if (!cores.isEmpty()) {
      options.add(
          cores.subList(startIndex, endIndex).stream()
              .map(String::valueOf)
              .collect(Collectors.joining(",", "--cores=", "")));
    }
    return options;
  }
}
