package isofarm.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import org.json.JSONObject;

/** Calls the JSON gateway of the local member. It never repeats a request. */
final class EtcdClient {
  private static final int TIMEOUT_MILLIS = 1500;

  /**
   * The gRPC codes of a lost leader or quorum (canceled, unknown, deadline exceeded, unavailable)
   * and of a compacted revision (out of range).
   */
  private static final Set<Integer> TRANSIENT_CODES = Set.of(1, 2, 4, 14, 11);

  static {
    // HttpURLConnection would otherwise send a commit again after a connection error.
    System.setProperty("sun.net.http.retryPost", "false");
    System.setProperty("http.maxConnections", "64");
  }

  private final int port;

  EtcdClient(int port) {
    this.port = port;
  }

  /**
   * Posts {@code request} to {@code /v3/path}.
   *
   * @throws IOException on a transient failure, after which the request may still take effect
   */
  JSONObject postRequest(String path, Map<String, ?> request) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + port + "/v3/" + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setDoOutput(true);
    connection.getOutputStream().write(new JSONObject(request).toString().getBytes(UTF_8));
    if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return readBody(connection.getInputStream());
    }
    InputStream errorBody = connection.getErrorStream();
    JSONObject error = errorBody == null ? new JSONObject() : readBody(errorBody);
    String message = path + " returned status " + connection.getResponseCode() + ": " + error;
    if (TRANSIENT_CODES.contains(error.optInt("code"))) {
      throw new IOException(message);
    }
    throw new IllegalStateException(message);
  }

  /** Returns the gateway's form of a key or value. */
  static String encodeBytes(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static JSONObject readBody(InputStream body) throws IOException {
    try (body) {
      return new JSONObject(new String(body.readAllBytes(), UTF_8));
    }
  }
}
