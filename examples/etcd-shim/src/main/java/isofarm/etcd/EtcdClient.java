package isofarm.etcd;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.Set;

/** Calls the JSON gateway of the local member. It never repeats a request. */
final class EtcdClient {
  private static final int TIMEOUT_MILLIS = 1500;
  private static final ObjectMapper MAPPER = new ObjectMapper();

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
   * Posts {@code request}, whose byte arrays are sent in base64, to {@code /v3/path}.
   *
   * @throws IOException on a transient failure, after which the request may still take effect
   */
  JsonNode postRequest(String path, Map<String, ?> request) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + port + "/v3/" + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setDoOutput(true);
    MAPPER.writeValue(connection.getOutputStream(), request);
    if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return MAPPER.readTree(connection.getInputStream());
    }
    InputStream errorBody = connection.getErrorStream();
    JsonNode error = errorBody == null ? MAPPER.missingNode() : MAPPER.readTree(errorBody);
    String message = path + " returned status " + connection.getResponseCode() + ": " + error;
    if (TRANSIENT_CODES.contains(error.path("code").asInt())) {
      throw new IOException(message);
    }
    throw new IllegalStateException(message);
  }
}
