package isofarm.coordinator.http;

import io.javalin.http.Context;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The metrics that accumulate in this process: requests by route and status, CPU and memory. */
final class RequestMetrics {
  private static final String ROUTE_ATTRIBUTE = "isofarm.route";
  private static final Duration[] BUCKET_BOUNDS =
      LongStream.of(10, 50, 250, 1_000, 2_000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Key, Timer> timers = new ConcurrentHashMap<>();

  private record Key(String route, int status) {}

  RequestMetrics() {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
  }

  /** Names the request's route. Raw paths would make the number of series unbounded. */
  static void labelRequest(Context context, String route) {
    context.attribute(ROUTE_ATTRIBUTE, route);
  }

  void recordReply(Context context, float durationMillis) {
    String route = context.attribute(ROUTE_ATTRIBUTE);
    timers
        .computeIfAbsent(
            new Key(route == null ? "other" : route, context.statusCode()), this::createTimer)
        .record((long) (durationMillis * 1000), TimeUnit.MICROSECONDS);
  }

  String formatMetrics() {
    return registry.scrape();
  }

  private Timer createTimer(Key key) {
    return Timer.builder("isofarm.http.requests")
        .tags("route", key.route(), "status", Integer.toString(key.status()))
        .serviceLevelObjectives(BUCKET_BOUNDS)
        .register(registry);
  }
}
