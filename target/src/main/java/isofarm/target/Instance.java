package isofarm.target;

import isofarm.target.process.Deployment;
import isofarm.target.process.ServerConnector;
import isofarm.target.routing.RoutingDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One running database: its sessions and its nodes. One thread uses an instance at a time. */
public final class Instance implements AutoCloseable {
  private final Driver driver;
  private final @Nullable Deployment deployment;

  /** Creates an instance of a database whose processes isofarm does not control. */
  public Instance(Driver driver) {
    this(driver, null);
  }

  private Instance(Driver driver, @Nullable Deployment deployment) {
    this.driver = driver;
    this.deployment = deployment;
  }

  /**
   * Takes over {@code deployment} once it is ready. A single node without faults needs no routing.
   */
  public static Instance connectInstance(Deployment deployment, ServerConnector<Driver> connector)
      throws InterruptedException {
    boolean needsRouting =
        deployment.getNodeCount() > 1 || !deployment.getSpec().faults().isEmpty();
    return new Instance(
        needsRouting
            ? RoutingDriver.connectNodes(deployment, connector)
            : deployment.connectNode(1, connector),
        deployment);
  }

  public Driver getDriver() {
    return driver;
  }

  public TargetInfo getInfo() {
    return driver.getInfo();
  }

  /** See {@link Driver#resetData}. */
  public boolean resetData() throws InterruptedException {
    return driver.resetData();
  }

  /** Returns the end of the database's standard output and standard error. */
  public String readLog() {
    return readLog(IntUnaryOperator.identity());
  }

  /** Returns the log for steps whose node i is node {@code nodeMapping(i)} of this instance. */
  public String readLog(IntUnaryOperator nodeMapping) {
    return deployment == null ? "" : deployment.readLog(nodeMapping);
  }

  /** Returns the directory with the files of node 1, or null for an attached server. */
  public @Nullable Path getDataDirectory() {
    return deployment == null ? null : deployment.getDataDirectory(1);
  }

  /** Returns the live processes of all nodes; none for an attached server. */
  public List<Long> listProcessIds() {
    return deployment == null ? List.of() : deployment.listProcessIds();
  }

  long measureMemoryBytes() {
    return deployment == null ? 0 : deployment.measureMemoryBytes();
  }

  /** Stops the database's processes and removes their directories. */
  @Override
  public void close() {
    try (deployment) {
      driver.close();
    }
  }
}
