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
 * @param isScalable whether a worker may add slots while its cores are idle
 * @param cores one core for each slot, or none if there are more slots than cores
 */
public record WorkerLayout(
    int workerCount, int slotCount, boolean isScalable, List<Integer> cores) {
  private static final int DEFAULT_WORKER_LIMIT = 4;

  /** Fills {@code coreCount} cores unless both counts are given. */
  public static WorkerLayout chooseLayout(
      @Nullable Integer workers, @Nullable Integer slots, int coreCount) {
    int workerCount =
        workers != null
            ? workers
            : Math.max(2, Math.min(DEFAULT_WORKER_LIMIT, coreCount / requireNonNullElse(slots, 1)));
    int slotCount = slots != null ? slots : Math.max(1, coreCount / workerCount);
    List<Integer> cores = new ArrayList<>(CpuAffinity.listAllowedCores());
    // A random offset keeps two small runs on one machine from always sharing their cores.
    Collections.rotate(cores, ThreadLocalRandom.current().nextInt(cores.size()));
    return new WorkerLayout(
        workerCount,
        slotCount,
        slots == null,
        (long) workerCount * slotCount <= cores.size() ? cores : List.of());
  }

  List<Object> listWorkerOptions(int workerIndex) {
    List<Object> options = new ArrayList<>(List.of("--slots", slotCount));
    if (isScalable) {
      options.addAll(List.of("--max-slots", slotCount * WorkerConfig.MAX_SLOTS_PER_CORE));
    }
    if (!cores.isEmpty()) {
      options.add(
          "--cores="
              + cores.subList(workerIndex * slotCount, (workerIndex + 1) * slotCount).stream()
                  .map(String::valueOf)
                  .collect(Collectors.joining(",")));
    }
    return options;
  }
}
