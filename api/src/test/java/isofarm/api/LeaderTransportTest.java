package isofarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import isofarm.base.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LeaderTransportTest {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Call CALL = Call.withoutBody("GET", "/content");

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void stalledBodyIsRequestedAgain(@TempDir Path directory) throws Exception {
    URI endpoint =
        startServer(
            exchange -> {
              if (requestCount.incrementAndGet() == 1) {
                exchange.sendResponseHeaders(200, 100);
                exchange.getResponseBody().write(new byte[50]);
                exchange.getResponseBody().flush();
              } else {
                sendReply(exchange, "complete");
              }
            });
    LeaderTransport transport =
        new LeaderTransport(List.of(endpoint), "token", null, Duration.ofSeconds(1));

    Path file =
        transport.sendToLeader(
            CALL,
            BodyReader.forFile(directory.resolve("file")),
            RETRY_TIMEOUT,
            TrafficLog.DISABLED);

    assertThat(file).hasContent("complete");
  }

  @Test
  void localWriteErrorIsNoOutage() throws Exception {
    URI endpoint =
        startServer(
            exchange -> {
              requestCount.incrementAndGet();
              sendReply(exchange, "content");
            });
    LeaderTransport transport = new LeaderTransport(List.of(endpoint), "token", null);

    assertThatThrownBy(
            () ->
                transport.sendToLeader(
                    CALL,
                    BodyReader.forFile(Path.of("/dev/full")),
                    RETRY_TIMEOUT,
                    TrafficLog.DISABLED))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot write /dev/full");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void fullDiskOfTheLeaderIsNamed() throws Exception {
    URI endpoint =
        startServer(
            exchange -> {
              exchange.sendResponseHeaders(507, 0);
              Json.MAPPER.writeValue(
                  exchange.getResponseBody(),
                  new ApiError(ErrorCode.DISK_FULL, "r1 is full", null));
            });
    LeaderTransport transport = new LeaderTransport(List.of(endpoint), "token", null);

    assertThatThrownBy(
            () -> transport.sendToLeader(CALL, body -> body, Duration.ZERO, TrafficLog.DISABLED))
        .hasMessageStartingWith("the coordinator lacks disk space");
  }

  @Test
  void clientFindsAMemberThatItsConfigurationLacks() throws Exception {
    URI added = startServer(exchange -> sendReply(exchange, "added"));
    URI original =
        startServer(
            exchange -> {
              exchange
                  .getResponseHeaders()
                  .add(
                      "Isofarm-Members",
                      "http://127.0.0.1:" + exchange.getLocalAddress().getPort() + "," + added);
              if (requestCount.incrementAndGet() == 1) {
                sendReply(exchange, "original");
              } else {
                exchange.close();
              }
            });
    LeaderTransport transport = new LeaderTransport(List.of(original), "token", null);

    for (String expected : List.of("original", "added")) {
      String reply =
          transport.sendToLeader(
              CALL, body -> new String(body, UTF_8), RETRY_TIMEOUT, TrafficLog.DISABLED);
      assertThat(reply).isEqualTo(expected);
    }
  }

  private URI startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void sendReply(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Test
  void timeoutOfARestoreGrowsWithTheNumberOfItsBlobs(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("backup.zip");
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
      for (int index = 0; index < 1000; index++) {
        archive.putNextEntry(new ZipEntry("blobs/" + index));
      }
    }

    assertThat(CoordinatorClient.createRestoreCall(file).computeTimeout())
        .isGreaterThan(Duration.ofSeconds(1000));
  }

  /** With a retry timeout of zero, every attempt outlasts it. */
  @Test
  void restoreThatFailsAfterTheRetryTimeoutIsRepeatedWithItsId(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("backup.zip");
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
      archive.putNextEntry(new ZipEntry("state"));
    }
    List<String> queries = new CopyOnWriteArrayList<>();
    URI endpoint =
        startServer(
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              if (!exchange.getRequestMethod().equals("PUT")) {
                sendReply(exchange, "[]");
                return;
              }
              queries.add(exchange.getRequestURI().getQuery());
              if (queries.size() == 1) {
                exchange.close();
              } else {
                sendReply(exchange, "true");
              }
            });

    new CoordinatorClient(List.of(endpoint), "token", null)
        .withRetryTimeout(Duration.ZERO)
        .restoreBackup(file);

    assertThat(queries).hasSize(2).containsOnly(queries.get(0));
  }
}
