package isofarm.transfer;

import java.net.URI;

/**
 * A worker that serves chunks.
 *
 * @param certificateHash the SHA-256 of its self-signed certificate
 * @param accessKey the bearer token of its server. The replicas give it only to workers, so no
 *     token of the cluster is ever sent to a peer
 */
public record Peer(URI endpoint, String certificateHash, String accessKey) {
  @Override
  public String toString() {
    return endpoint.toString();
  }
}
