package isofarm.api;

import java.net.URI;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * What another HTTP client needs to reach the replicas that a {@link CoordinatorClient} knows.
 *
 * @param authorization the value of the header
 * @param sockets null for loopback HTTP
 */
public record ReplicaAccess(
    List<URI> endpoints, String authorization, @Nullable SSLSocketFactory sockets) {
  @Override
  public String toString() {
    return endpoints.toString();
  }
}
