package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.base.Json;
import isofarm.coordinator.state.Notification;
import isofarm.history.finding.Label;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookRequestTest {
  private static final String LINK = "https://farm1:7400/dashboard/campaigns/c1/pages/c1-ab.html";
  private static final String TEXT = "error reply <!channel> & [x](y) @everyone";

  private record Call(String authorization, JsonNode body, int status) {}

  @Test
  void credentialsInUrlBecomeBasicAuthentication() throws Exception {
    assertThat(sendToMock("ci:p%40ss@", "/hook").authorization())
        .isEqualTo("Basic " + Base64.getEncoder().encodeToString("ci:p@ss".getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/api/webhooks/isofarm", "/services/isofarm"})
  void otherReceiverGetsEveryFieldAndTheLink(String path) throws Exception {
    Call call = sendToMock("", path);
    assertThat(call.authorization()).isNull();
    assertThat(call.body().get("case_id").asText()).isEqualTo("c1-ab");
    assertThat(call.body().get("text").asText()).isEqualTo(TEXT);
    assertThat(call.body().get("url").asText()).isEqualTo(LINK);
  }

  @Test
  void slackGetsEscapedText() throws Exception {
    assertThat(sendToMock("", "/services/T01/B02/secret").body().get("text").asText())
        .isEqualTo("error reply &lt;!channel&gt; &amp; [x](y) @everyone\n<" + LINK + ">");
  }

  @Test
  void discordGetsContentWithoutMentions() throws Exception {
    JsonNode body = sendToMock("", "/api/webhooks/123/se-cret?thread_id=4").body();
    assertThat(body.get("content").asText()).contains("error reply", "\\[x]", LINK);
    assertThat(body.at("/allowed_mentions/parse")).hasToString("[]");
  }

  @Test
  void googleChatGetsOnlyText() throws Exception {
    JsonNode body = sendToMock("", "/v1/spaces/AAA/messages?key=k&token=t").body();
    assertThat(body.fieldNames()).toIterable().containsExactly("text");
    assertThat(body.get("text").asText()).contains("error reply", LINK).doesNotContain("<");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/workflows/0a1b/triggers/manual/paths/invoke?sig=s",
        "/powerautomate/automations/direct/workflows/0a1b/triggers/manual/paths/invoke",
        "/webhookb2/a@b/IncomingWebhook/c/d"
      })
  void teamsGetsAnAdaptiveCard(String path) throws Exception {
    JsonNode body = sendToMock("", path).body();
    assertThat(body.get("type").asText()).isEqualTo("message");
    JsonNode card = body.at("/attachments/0/content");
    assertThat(card.get("type").asText()).isEqualTo("AdaptiveCard");
    assertThat(card.at("/body/0/inlines/0/text").asText()).isEqualTo(TEXT);
    assertThat(card.at("/actions/0/url").asText()).isEqualTo(LINK);
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "Microsoft Teams endpoint returned HTTP error 429 with ContextId 1, 429"})
  void teamsErrorInsideSuccessfulReplyIsTheStatus(String replyBody, int expected) throws Exception {
    assertThat(sendToMock("", "/webhookb2/a", replyBody).status()).isEqualTo(expected);
  }

  private static Call sendToMock(String userInfo, String path) throws Exception {
    return sendToMock(userInfo, path, "ok");
  }

  private static Call sendToMock(String userInfo, String path, String replyBody) throws Exception {
    AtomicReference<Call> call = new AtomicReference<>();
    HttpServer mock =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mock.createContext(
        "/",
        exchange -> {
          call.set(
              new Call(
                  exchange.getRequestHeaders().getFirst("Authorization"),
                  Json.MAPPER.readTree(exchange.getRequestBody()),
                  0));
          exchange.sendResponseHeaders(200, replyBody.length());
          exchange.getResponseBody().write(replyBody.getBytes(UTF_8));
          exchange.close();
        });
    mock.start();
    try {
      URI url =
          URI.create("http://" + userInfo + "127.0.0.1:" + mock.getAddress().getPort() + path);
      var payload =
          new Notification.Payload(
              "new-group",
              TEXT,
              "nightly",
              "c1",
              "b",
              "g1",
              "c1-ab",
              "crash",
              Label.CONFIRMED,
              false,
              null);
      int status =
          HttpClient.newHttpClient()
              .send(
                  WebhookRequest.buildRequest(url, payload, URI.create(LINK)).build(),
                  WebhookRequest.createStatusHandler(url))
              .body();
      return new Call(call.get().authorization(), call.get().body(), status);
    } finally {
      mock.stop(0);
    }
  }
}
