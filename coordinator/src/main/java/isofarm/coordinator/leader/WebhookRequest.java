package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.coordinator.state.Notification;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds a webhook call in the format of its receiver. The URL's path identifies the service, so a
 * relay on another host works too. A title can quote the target, so no markup in it takes effect.
 */
final class WebhookRequest {
  private static final Pattern SLACK_PATH = Pattern.compile("/services/T\\w+/B\\w+/");
  private static final Pattern DISCORD_PATH =
      Pattern.compile("/api(/v\\d+)?/webhooks/\\d+/[\\w-]+/?$");
  private static final Pattern GOOGLE_CHAT_PATH = Pattern.compile("/v1/spaces/[^/]+/messages$");
  private static final Pattern TEAMS_PATH =
      Pattern.compile("/workflows/[^/]+/triggers/|/webhookb2/");

  private static final Pattern TEAMS_ERROR = Pattern.compile("returned HTTP error (\\d{3})");

  /** Discord refuses more than 2,000 characters, escapes and the link included. */
  private static final int MAX_TEXT_LENGTH = 800;

  private WebhookRequest() {}

  /** {@code link} is the page of the group's first case. */
  static HttpRequest.Builder buildRequest(URI url, Notification.Payload payload, URI link) {
    String body = formatBody(requireNonNullElse(url.getPath(), ""), payload, link).toString();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    String user = url.getUserInfo();
    if (user != null) {
      byte[] credentials = (user.contains(":") ? user : user + ":").getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    return request;
  }

  /**
   * Yields the status of a call to {@code url}. A Teams connector reports errors in a 200 reply.
   */
  static HttpResponse.BodyHandler<Integer> createStatusHandler(URI url) {
    boolean isTeams = TEAMS_PATH.matcher(requireNonNullElse(url.getPath(), "")).find();
    return reply ->
        HttpResponse.BodySubscribers.mapping(
            new BodyPrefix(),
            body -> {
              Matcher error = TEAMS_ERROR.matcher(body);
              return isTeams && error.find()
                  ? Integer.parseInt(error.group(1))
                  : reply.statusCode();
            });
  }

  private static ObjectNode formatBody(String path, Notification.Payload payload, URI link) {
    String text = Inputs.keepHead(payload.text(), MAX_TEXT_LENGTH);
    ObjectNode body = Json.MAPPER.createObjectNode();
    if (SLACK_PATH.matcher(path).find()) {
      String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
      body.put("text", escaped + "\n<" + link + ">");
    } else if (DISCORD_PATH.matcher(path).find()) {
      body.put("content", text.replaceAll("[\\\\*_~`|<\\[]", "\\\\$0") + "\n<" + link + ">");
      body.putObject("allowed_mentions").putArray("parse");
    } else if (GOOGLE_CHAT_PATH.matcher(path).find()) {
      // Google Chat refuses any other field, and has no escape for the bracket of a mention.
      body.put("text", text.replace('<', '‹').replace('>', '›') + "\n" + link);
    } else if (TEAMS_PATH.matcher(path).find()) {
      body.put("type", "message")
          .putArray("attachments")
          .addObject()
          .put("contentType", "application/vnd.microsoft.card.adaptive")
          .set("content", formatAdaptiveCard(text, link));
    } else {
      body.setAll(Json.MAPPER.<ObjectNode>valueToTree(payload));
      body.put("url", link.toString());
    }
    return body;
  }

  /** Unlike a TextBlock, a TextRun does not interpret Markdown. */
  private static ObjectNode formatAdaptiveCard(String text, URI link) {
    ObjectNode card =
        Json.MAPPER.createObjectNode().put("type", "AdaptiveCard").put("version", "1.2");
    ObjectNode block = card.putArray("body").addObject().put("type", "RichTextBlock");
    block.putArray("inlines").addObject().put("type", "TextRun").put("text", text);
    ObjectNode action = card.putArray("actions").addObject().put("type", "Action.OpenUrl");
    action.put("title", "Open the case").put("url", link.toString());
    return card;
  }
}
