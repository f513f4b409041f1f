package isofarm.target;

import isofarm.base.InconclusiveException;
import java.util.List;
import java.util.Map;

/** Starts the nodes of instances, natively or in sandboxes. Thread-safe. */
public interface Launcher {
  /**
   * Starts {@code command} on an empty directory for each node, and returns the result of {@code
   * connector}.
   *
   * @param environment variables besides {@code target.env}
   * @param seed the seed of a sandbox
   * @throws InconclusiveException if a node exits or is not ready within {@code start_timeout}
   */
  <T> T startDeployment(
      List<String> command,
      Map<String, String> environment,
      StartSeed seed,
      DeploymentConnector<T> connector)
      throws InterruptedException;
}
