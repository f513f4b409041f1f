package isofarm.benchmarks.search;

import isofarm.target.CpuAffinity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs jobs on threads that are each pinned to a core, which their targets inherit. */
public final class PinnedPool {
  private PinnedPool() {}

  /** Returns the results of {@code jobs}, in any order, using the highest-numbered cores. */
  public static <T> List<T> runJobs(List<Callable<T>> jobs, int threadCount)
      throws InterruptedException, ExecutionException {
    List<Integer> cores = CpuAffinity.listAllowedCores();
    List<T> results = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger nextIndex = new AtomicInteger();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<?>> futures = new ArrayList<>();
      for (int thread = 0; thread < threadCount; thread++) {
        int core = cores.get(cores.size() - 1 - thread % cores.size());
        futures.add(
            threads.submit(
                () -> {
                  CpuAffinity.pinCurrentThread(core);
                  for (int index; (index = nextIndex.getAndIncrement()) < jobs.size(); ) {
                    results.add(jobs.get(index).call());
                  }
                  return null;
                }));
      }
      for (Future<?> future : futures) {
        future.get();
      }
      return results;
    } finally {
      threads.shutdownNow();
    }
  }
}
