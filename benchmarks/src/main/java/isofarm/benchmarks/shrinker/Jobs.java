package isofarm.benchmarks.shrinker;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs independent measurements side by side. */
final class Jobs {
  private Jobs() {}

  static <T> List<T> runJobs(List<Callable<T>> jobs, int threadCount) throws InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> future : jobs.stream().map(threads::submit).toList()) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new CompletionException(e);
    } finally {
      threads.shutdownNow();
    }
  }
}
