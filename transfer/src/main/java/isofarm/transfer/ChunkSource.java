package isofarm.transfer;

import isofarm.api.ApiError;
import isofarm.api.ApiException;
import isofarm.api.ReplicaAccess;
import isofarm.base.Json;
import isofarm.replication.tls.SelfSignedTls;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.BitSet;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The requests for one bundle to one replica or peer. They use blocking sockets of their own, so
 * that a transfer never delays a heartbeat. A method throws {@link ApiException} for an error
 * reply.
 */
final class ChunkSource {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int READ_TIMEOUT_MILLIS = 20_000;
  private static final int MAX_SMALL_REPLY_BYTES = 1 << 20;

  private final URI bundleUrl;
  private final String authorization;
  private final @Nullable SSLSocketFactory sockets;
  private final boolean isPeer;

  private ChunkSource(
      URI endpoint,
      String hash,
      String authorization,
      @Nullable SSLSocketFactory sockets,
      boolean isPeer) {
    this.bundleUrl = endpoint.resolve("/v1/bundles/" + hash + "/");
    this.authorization = authorization;
    this.sockets = sockets;
    this.isPeer = isPeer;
  }

  static ChunkSource forReplica(URI endpoint, String hash, ReplicaAccess access) {
    return new ChunkSource(endpoint, hash, access.authorization(), access.sockets(), false);
  }

  static ChunkSource forPeer(Peer peer, String hash) throws IOException {
    SSLSocketFactory sockets =
        SelfSignedTls.createPinnedContext(peer.certificateHash()).getSocketFactory();
    return new ChunkSource(peer.endpoint(), hash, "Bearer " + peer.accessKey(), sockets, true);
  }

  ChunkIndex fetchIndex() throws IOException {
    return ChunkIndex.decodeIndex(fetchBytes("index", null, ChunkIndex.MAX_ENCODED_BYTES));
  }

  BitSet fetchStoredChunks() throws IOException {
    return BitSet.valueOf(fetchBytes("chunks", null, MAX_SMALL_REPLY_BYTES));
  }

  /** Returns the unverified bytes of {@code range}. */
  InputStream openRange(ChunkRange range) throws IOException {
    return sendRequest("chunks/" + range.formatRange(), null).getInputStream();
  }

  List<Peer> exchangePeers(@Nullable Peer sender) throws IOException {
    byte[] request = Json.MAPPER.writeValueAsBytes(new PeerRequest(sender));
    return List.of(
        Json.MAPPER.readValue(fetchBytes("peers", request, MAX_SMALL_REPLY_BYTES), Peer[].class));
  }

  private byte[] fetchBytes(String path, byte @Nullable [] body, int maxByteCount)
      throws IOException {
    HttpURLConnection connection = sendRequest(path, body);
    try (InputStream reply = connection.getInputStream()) {
      byte[] content = reply.readNBytes(maxByteCount);
      // The stream of a truncated reply ends without an exception.
      if (content.length < connection.getContentLengthLong()) {
        throw new IOException(bundleUrl + path + " ended after " + content.length + " bytes");
      }
      return content;
    }
  }

  private HttpURLConnection sendRequest(String path, byte @Nullable [] body) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) bundleUrl.resolve(path).toURL().openConnection();
    if (connection instanceof HttpsURLConnection https && sockets != null) {
      https.setSSLSocketFactory(sockets);
      if (isPeer) {
        // The pinned certificate identifies the peer, and names no host.
        https.setHostnameVerifier((host, session) -> true);
      }
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", authorization);
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.getOutputStream().write(body);
    }
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_OK) {
      return connection;
    }
    try (InputStream reply = connection.getErrorStream()) {
      if (reply == null || isPeer) {
        throw new IOException(bundleUrl + path + " gave status " + status);
      }
      ApiError error =
          Json.MAPPER.readValue(reply.readNBytes(MAX_SMALL_REPLY_BYTES), ApiError.class);
      throw new ApiException(error.code(), error.message());
    }
  }

  @Override
  public String toString() {
    return bundleUrl.toString();
  }
}
