package isofarm.cli.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.ApiError;
import isofarm.api.CoordinatorClient;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.Identifier;
import isofarm.base.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveSenderTest {
  @Test
  void uploadThatFailsAfterTheRetryTimeoutIsRepeated(@TempDir Path directory) throws Exception {
    AtomicInteger uploadCount = new AtomicInteger();
    HttpServer leader =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    leader.createContext("/v1/campaigns", exchange -> sendReply(exchange, 200, List.of()));
    leader.createContext(
        "/v1/bundles",
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            sendReply(exchange, 404, new ApiError(ErrorCode.NOT_FOUND, "unknown", null));
          } else if (uploadCount.incrementAndGet() == 1) {
            sendReply(exchange, 503, new ApiError(ErrorCode.NOT_LEADER, "deposed", null));
          } else {
            sendReply(exchange, 200, new Identifier("hash"));
          }
        });
    leader.start();
    try {
      URI endpoint = URI.create("http://127.0.0.1:" + leader.getAddress().getPort());
      CoordinatorClient client =
          new CoordinatorClient(List.of(endpoint), "token", null).withRetryTimeout(Duration.ZERO);
      Path archive = Files.writeString(directory.resolve("archive"), "content");

      assertThat(ArchiveSender.sendArchive(client, archive, "hash")).isEqualTo("hash");
      assertThat(uploadCount).hasValue(2);
    } finally {
      leader.stop(0);
    }
  }

  private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(Json.MAPPER.writeValueAsBytes(body));
    }
  }
}
