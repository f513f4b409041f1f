package isofarm.coordinator.http;

import isofarm.api.ApiError;
import isofarm.api.ErrorCode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Replaces Jetty's HTML page for a malformed request, and for one that a stop has interrupted. */
final class JsonErrorHandler implements Request.Handler {
  /** The status that Javalin sets when a connection ends during a request. */
  private static final int ABORTED_STATUS = 499;

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws IOException {
    ApiError error = describeStatus(response.getStatus());
    response.setStatus(error.code().getHttpStatus());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    response.write(true, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(error)), callback);
    return true;
  }

  /** Only a malformed request is one that a client must not repeat. */
  static ApiError describeStatus(int status) {
    return HttpStatus.isServerError(status)
            || status == ABORTED_STATUS
            || status == HttpStatus.REQUEST_TIMEOUT_408
        ? new ApiError(ErrorCode.UNAVAILABLE, "the server has ended the request", null)
        : new ApiError(
            ErrorCode.INVALID, "malformed request: " + HttpStatus.getMessage(status), null);
  }
}
