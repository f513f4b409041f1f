package isofarm.coordinator.http;

import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * The threads of the HTTP server. The frequent requests of workers never block, and get one thread
 * for each core. On the large pool, a burst of them would leave the scheduler and the thread that
 * applies the log a small fraction of a core; see journal/worker-exchange.md.
 */
final class RequestExecutors implements AutoCloseable {
  /** More than the sum of the admission limits, so that a small request always finds a thread. */
  private static final int MAX_BLOCKING_THREAD_COUNT = 256;

  private static final Set<String> FREQUENT_PATHS =
      Set.of("/v1/heartbeats", "/v1/exchanges", "/v1/replays");

  final QueuedThreadPool blocking = new QueuedThreadPool(MAX_BLOCKING_THREAD_COUNT);
  private final ExecutorService frequent =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors()),
          task -> new Thread(task, "http-frequent"));

  RequestExecutors() {
    blocking.setName("http");
  }

  /** Returns whether the handler of {@code request} waits for no disk, peer or client. */
  static boolean isFrequent(Request request) {
    String path = request.getHttpURI().getPath();
    return SmallBodyHandler.hasSmallBody(request)
        && HttpMethod.POST.is(request.getMethod())
        && (FREQUENT_PATHS.contains(path) || path.endsWith("/offers"));
  }

  /** Returns the threads that handle {@code request} and write its reply. */
  Executor selectExecutor(Request request) {
    return isFrequent(request) ? frequent : blocking;
  }

  @Override
  public void close() {
    frequent.shutdown();
  }
}
