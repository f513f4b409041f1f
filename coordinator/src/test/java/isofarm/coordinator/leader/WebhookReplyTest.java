package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookReplyTest {
  @ParameterizedTest
  @ValueSource(strings = {"/hook", "/webhookb2/teams"})
  void replyWhoseBodyNeverEndsYieldsItsStatus(String path) throws IOException {
    try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + receiver.getLocalPort() + path);
      CompletableFuture<Integer> status =
          HttpClient.newHttpClient()
              .sendAsync(
                  HttpRequest.newBuilder(url).build(), WebhookRequest.createStatusHandler(url))
              .thenApply(HttpResponse::body);
      try (Socket connection = receiver.accept()) {
        connection
            .getOutputStream()
            .write(
                ("HTTP/1.1 502 Bad Gateway\r\nContent-Length: 4000000000\r\n\r\n"
                        + "x".repeat(20_000))
                    .getBytes(UTF_8));

        assertThat(status).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(502);
      }
    }
  }
}
