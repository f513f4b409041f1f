package isofarm.target.thread;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads jobs over a set of cores. It never waits: jobs share cores if too few are free.
 * Thread-safe.
 */
public final class CoreAllocator {
  private final Map<Integer, Integer> jobCounts = new LinkedHashMap<>();

  public CoreAllocator(List<Integer> cores) {
    cores.forEach(core -> jobCounts.put(core, 0));
  }

  public synchronized List<Integer> listCores() {
    return List.copyOf(jobCounts.keySet());
  }

  /** Takes up to {@code count} least used cores, and among equals those in {@code preferred}. */
  public synchronized List<Integer> acquireCores(int count, List<Integer> preferred) {
    List<Integer> cores =
        jobCounts.entrySet().stream()
            .sorted(
                Map.Entry.<Integer, Integer>comparingByValue()
                    .thenComparing(entry -> !preferred.contains(entry.getKey())))
            .limit(count)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    cores.forEach(core -> jobCounts.merge(core, 1, Integer::sum));
    return cores;
  }

  public synchronized void releaseCores(List<Integer> cores) {
    cores.forEach(core -> jobCounts.merge(core, -1, Integer::sum));
  }
}
