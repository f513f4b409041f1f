package isofarm.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import java.io.IOException;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;

/** The fields that a dashboard page posted. */
record DashboardForm(Fields fields) {
  /** Holds the longest note with every character percent-encoded. */
  static final int MAX_BYTE_COUNT = 256 << 10;

  static DashboardForm readForm(Context context) throws IOException {
    String body = new String(RequestBodies.openBody(context, MAX_BYTE_COUNT).readAllBytes(), UTF_8);
    Fields fields = new Fields(true);
    try {
      UrlEncoded.decodeUtf8To(body, 0, body.length(), fields);
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.INVALID, "the form is not percent-encoded UTF-8");
    }
    return new DashboardForm(fields);
  }

  /** Returns an empty text for a missing field. */
  String getField(String name) {
    return requireNonNullElse(fields.getValue(name), "");
  }

  /** Browsers send every line break as CRLF. */
  private String getText(String name) {
    return getField(name).replace("\r\n", "\n").strip();
  }

  GroupEdit parseEdit() {
    return switch (getField("command")) {
      case "mute" -> new GroupEdit.Mute(true);
      case "unmute" -> new GroupEdit.Mute(false);
      case "annotate" ->
          new GroupEdit.Annotate(
              getText("note"),
              fields.get("expected_note") == null ? null : getText("expected_note"));
      case "merge" -> new GroupEdit.Merge(getField("target"));
      case "split" -> new GroupEdit.Split(fields.getValuesOrEmpty("case"));
      default ->
          throw new ApiException(
              ErrorCode.INVALID, "command must be mute, unmute, annotate, merge or split");
    };
  }
}
