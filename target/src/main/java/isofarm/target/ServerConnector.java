package isofarm.target;

import java.io.IOException;
import java.time.Duration;

/** Connects to a server that has begun to listen. */
@FunctionalInterface
public interface ServerConnector<T> {
  /**
   * Makes one attempt that takes about {@code timeout} at most.
   *
   * @throws IOException if the server is not ready yet; the attempt is then repeated
   */
  T connectToServer(Server server, Duration timeout) throws IOException, InterruptedException;
}
