package isofarm.target.sql.server;

import isofarm.target.DeploymentConnector;
import isofarm.target.Server;
import isofarm.target.StartSeed;
import isofarm.target.sql.dialect.Endpoint;

/** Starts the servers of one SQL target, natively or in sandboxes. Thread-safe. */
public interface SqlServers {
  /** Returns the address and the superuser of {@code server}. */
  Endpoint getEndpoint(Server server);

  /**
   * Starts a fresh server, and returns the result of {@code connector}. A sandbox gets {@code
   * seed}.
   */
  <T> T startServer(StartSeed seed, DeploymentConnector<T> connector) throws InterruptedException;
}
