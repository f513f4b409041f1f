package isofarm.coordinator.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.util.JavalinException;
import isofarm.base.InconclusiveException;
import isofarm.coordinator.leader.Services;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP server of one replica. */
public final class ApiServer implements AutoCloseable {
  private static final int ACCEPT_QUEUE_SIZE = 4096;

  /** Longer than a long poll. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(90);

  private final Javalin javalin;
  private final RequestExecutors executors;
  private final AtomicBoolean isStopping;

  private ApiServer(Javalin javalin, RequestExecutors executors, AtomicBoolean isStopping) {
    this.executors = executors;
    this.javalin = javalin;
    this.isStopping = isStopping;
  }

  /**
   * Starts listening.
   *
   * @param tls null for plain HTTP
   */
  public static ApiServer startServer(
      Services services,
      Authenticator authenticator,
      InetSocketAddress address,
      @Nullable SSLContext tls) {
    AtomicBoolean isStopping = new AtomicBoolean();
    RequestExecutors executors = new RequestExecutors();
    Javalin javalin =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.http.compressionStrategy = CompressionStrategy.NONE;
              config.jetty.addConnector(
                  (server, http) -> createConnector(server, http, address, tls));
              addRoutes(config, services, authenticator, executors, isStopping::get);
            });
    try {
      return new ApiServer(javalin.start(), executors, isStopping);
    } catch (JavalinException e) {
      javalin.stop();
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new InconclusiveException("cannot listen at " + address + ": " + cause.getMessage(), e);
    }
  }

  @Override
  public void close() {
    isStopping.set(true);
    javalin.stop();
    executors.close();
  }

  private static void addRoutes(
      JavalinConfig config,
      Services services,
      Authenticator authenticator,
      RequestExecutors executors,
      BooleanSupplier isStopping) {
    config.jetty.threadPool = executors.blocking;
    config.jetty.modifyServer(server -> server.setHandler(new SmallBodyHandler(executors)));
    config.jetty.modifyServer(server -> server.setErrorHandler(new JsonErrorHandler()));
    config.jetty.modifyServletContextHandler(
        handler -> handler.setErrorHandler(new JsonErrorHandler()));
    RequestMetrics requests = new RequestMetrics();
    config.requestLogger.http(requests::recordReply);
    Router router = new Router(config.routes, services, authenticator, executors, isStopping);
    new WorkerRoutes(services, router).addRoutes();
    new ReadRoutes(services, router).addRoutes(new Metrics(services, requests));
    new BundleRoutes(services, router).addRoutes();
    new AdminRoutes(services, router).addRoutes();
    new DashboardRoutes(authenticator, services.peerClient()).addRoutes(config.routes);
  }

  private static ServerConnector createConnector(
      Server server, HttpConfiguration http, InetSocketAddress address, @Nullable SSLContext tls) {
    SslContextFactory.Server tlsFactory = null;
    if (tls != null) {
      tlsFactory = new SslContextFactory.Server();
      tlsFactory.setSslContext(tls);
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    // The cache takes about 100 KB for each connection.
    http.setHeaderCacheSize(0);
    // A small reply must reach the SmallBodyHandler in one write.
    http.setOutputBufferSize(SmallBodyHandler.MAX_BYTE_COUNT);
    http.setOutputAggregationSize(SmallBodyHandler.MAX_BYTE_COUNT);
    ServerConnector connector =
        new ServerConnector(server, tlsFactory, new HttpConnectionFactory(http));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    return connector;
  }
}
