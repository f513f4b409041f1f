package isofarm.api;

import static java.util.Objects.requireNonNull;

import isofarm.api.status.ReplicaSummary;
import isofarm.base.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Sends calls to the leader: follows hints, retries with jitter and abandons a silent replica. */
final class LeaderTransport {
  /** Includes the TLS handshake. Giving up on a busy leader would only add to its load. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(3);
  private static final long POLL_MILLIS = 100;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The default pool of {@link HttpClient} adds a thread whenever none is idle. On saturated cores
   * that feeds itself: 400 clients reached 32,000 threads. No task on this pool waits for another.
   */
  private static final ExecutorService IO_THREADS =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors()),
          task -> {
            Thread thread = new Thread(task, "coordinator-client");
            thread.setDaemon(true);
            return thread;
          });

  private final String authorization;
  private final HttpClient http;
  private final @Nullable SSLSocketFactory sockets;
  private final LeaderLocator locator;
  private final String querySuffix;
  private final Duration stallTimeout;
  private final AtomicReference<@Nullable LogMark> latestMark = new AtomicReference<>();

  LeaderTransport(List<URI> endpoints, String token, @Nullable SSLContext tls) {
    this(endpoints, token, tls, STALL_TIMEOUT);
  }

  /**
   * Creates a transport that abandons a reply whose body makes no progress for {@code
   * stallTimeout}.
   */
  LeaderTransport(
      List<URI> endpoints, String token, @Nullable SSLContext tls, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.querySuffix = "";
    this.authorization = "Bearer " + token;
    this.sockets = tls == null ? null : tls.getSocketFactory();
    this.http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(IO_THREADS)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(tls != null ? tls : createUnusedContext())
            .sslParameters(tls != null ? tls.getDefaultSSLParameters() : new SSLParameters())
            .build();
    this.locator = new LeaderLocator(endpoints, this::probeReplica, System::nanoTime);
  }

  /** Creates a transport that reads the local state of the replica at {@code staleEndpoint}. */
  LeaderTransport(LeaderTransport parent, URI staleEndpoint) {
    this.querySuffix = "?stale=true";
    this.authorization = parent.authorization;
    this.http = parent.http;
    this.sockets = parent.sockets;
    this.stallTimeout = parent.stallTimeout;
    this.locator = new LeaderLocator(List.of(staleEndpoint), this::probeReplica, System::nanoTime);
  }

  /** The default context would load the JDK's trust store, which plain HTTP does not need. */
  private static SSLContext createUnusedContext() {
    try {
      return SSLContext.getInstance("TLS");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  ReplicaAccess getReplicaAccess() {
    return new ReplicaAccess(listEndpoints(), authorization, sockets);
  }

  List<URI> listEndpoints() {
    return locator.listEndpoints();
  }

  /** Returns the body of the leader's successful reply. */
  <T> T sendToLeader(Call call, BodyReader<T> reader, Duration retryTimeout, TrafficLog log)
      throws InterruptedException {
    Backoff backoff = new Backoff(retryTimeout, listEndpoints().size());
    Map<URI, String> failures = new TreeMap<>();
    long callNumber = log.recordRequest(call);
    while (true) {
      URI endpoint = locator.getPreferredEndpoint();
      ApiError error;
      try {
        HttpResponse<byte[]> response = awaitResponse(endpoint, call, reader);
        if (response.statusCode() == 200) {
          LogMark mark =
              LogMark.parseHeader(response.headers().firstValue(LogMark.HEADER).orElse(null));
          if (mark != null) {
            latestMark.updateAndGet(mark::chooseLatest);
          }
          locator.recordLeader(endpoint);
          locator.recordMembers(endpoint, parseMembers(response));
          locator.maintainStandbyConnections(endpoint);
          T reply = reader.readBody(response.body());
          log.recordReply(callNumber, endpoint, reply);
          return reply;
        }
        error = Json.MAPPER.readValue(response.body(), ApiError.class);
      } catch (IOException e) {
        error = new ApiError(ErrorCode.UNAVAILABLE, describeFailure(e), null);
      }
      log.recordError(callNumber, endpoint, error);
      if (!error.code().isRetryable()) {
        throw new ApiException(error.code(), error.message());
      }
      failures.put(endpoint, endpoint + ": " + error.message());
      if (error.code() != ErrorCode.OVERLOADED && error.code() != ErrorCode.DISK_FULL) {
        locator.recordFailure(endpoint, error.leader());
      }
      if (!backoff.awaitRetry(error.code() == ErrorCode.OVERLOADED)) {
        throw new CoordinatorUnavailableException(
            (error.code() == ErrorCode.DISK_FULL
                    ? "the coordinator lacks disk space ("
                    : "no coordinator leader answered (")
                + String.join("; ", failures.values())
                + ")");
      }
    }
  }

  private static List<URI> parseMembers(HttpResponse<?> response) {
    return response.headers().firstValue(CoordinatorClient.MEMBERS_HEADER).stream()
        .flatMap(members -> Stream.of(members.split(",")))
        .map(URI::create)
        .toList();
  }

  /** Sends a call to one replica, once. */
  <T> CompletableFuture<T> sendToReplica(URI endpoint, Call call, Class<T> replyType) {
    return sendOnce(buildRequest(endpoint, call, REPLICA_TIMEOUT), replyType);
  }

  /** No caller waits for this probe, and a timeout would discard the replica's TLS handshake. */
  private CompletableFuture<ReplicaSummary> probeReplica(URI endpoint) {
    return sendOnce(
        buildRequest(endpoint, Call.GET_REPLICA, CONNECT_TIMEOUT), ReplicaSummary.class);
  }

  private <T> CompletableFuture<T> sendOnce(HttpRequest request, Class<T> replyType) {
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    // The request's timeout ends with the headers, so the short body gets the same time again.
    return exchange
        .copy()
        .orTimeout(2 * request.timeout().orElseThrow().toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((unusedResponse, unusedFailure) -> exchange.cancel(true))
        .thenApply(response -> parseReply(response, replyType));
  }

  static String describeFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return describeFailure(failure.getCause());
    }
    return failure instanceof java.net.ConnectException
        ? "cannot connect"
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private static <T> T parseReply(HttpResponse<byte[]> response, Class<T> replyType) {
    try {
      if (response.statusCode() == 200) {
        return Json.MAPPER.readValue(response.body(), replyType);
      }
      ApiError error = Json.MAPPER.readValue(response.body(), ApiError.class);
      throw new ApiException(error.code(), error.message());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Waits for the reply. A leader that lost power or is paused never closes the connection, so a
   * late reply triggers probes of the other replicas, and the wait ends if they have a new leader.
   */
  private HttpResponse<byte[]> awaitResponse(URI endpoint, Call call, BodyReader<?> reader)
      throws IOException, InterruptedException {
    BodyProgress handler = new BodyProgress(reader.getBodyHandler());
    long startNanos = System.nanoTime();
    long probeStartNanos = startNanos + call.maxWait().plus(LeaderLocator.PROBE_INTERVAL).toNanos();
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(buildRequest(endpoint, call, call.computeTimeout()), handler);
    try {
      while (!locator.isSuperseded(endpoint, startNanos) || response.isDone()) {
        try {
          return response.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (handler.hasStalled(stallTimeout)) {
            throw new IOException("the reply stalled for " + stallTimeout.toSeconds() + " s", e);
          }
          if (System.nanoTime() - probeStartNanos > 0) {
            locator.probeForLeader(endpoint);
          }
        }
      }
      throw new IOException("no reply before the leader changed");
    } catch (ExecutionException e) {
      throw new IOException(describeFailure(requireNonNull(e.getCause())), e);
    } finally {
      response.cancel(true);
      reader.finishAttempt();
    }
  }

  private HttpRequest buildRequest(URI endpoint, Call call, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(endpoint.resolve(call.path() + querySuffix));
    LogMark mark = latestMark.get();
    if (mark != null) {
      request.header(LogMark.HEADER, mark.formatHeader());
    }
    return request
        .header("Authorization", authorization)
        .header(CoordinatorClient.TIME_HEADER, Long.toString(System.currentTimeMillis()))
        .timeout(timeout)
        .method(call.method(), call.body())
        .build();
  }
}
