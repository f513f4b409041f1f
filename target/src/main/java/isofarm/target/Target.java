package isofarm.target;

import isofarm.config.TargetSpec;
import java.time.Duration;

/** One build of the database under test. Thread-safe. */
public final class Target implements AutoCloseable {
  private final TargetSpec spec;
  private final InstanceFactory factory;
  private final Runnable cleanup;
  private final InstanceLimit instanceLimit;
  private volatile Duration startTime = Duration.ZERO;

  /** Creates a target that runs {@code cleanup} when it is closed. */
  public Target(TargetSpec spec, InstanceFactory factory, Runnable cleanup) {
    this(spec, factory, cleanup, new InstanceLimit(spec.getMaxInstanceCount()));
  }

  Target(TargetSpec spec, InstanceFactory factory, Runnable cleanup, InstanceLimit instanceLimit) {
    this.spec = spec;
    this.factory = factory;
    this.cleanup = cleanup;
    this.instanceLimit = instanceLimit;
  }

  /** Returns this target under {@code limit}, which other targets may share. */
  public Target withInstanceLimit(InstanceLimit limit) {
    return new Target(spec, factory, cleanup, limit);
  }

  public TargetSpec getSpec() {
    return spec;
  }

  /**
   * Starts a fresh instance, which the caller closes. Only instances from an {@link InstancePool}
   * count toward {@code max_instances}.
   *
   * @throws InconclusiveException if the database does not start
   */
  public Instance startInstance() throws InterruptedException {
    long startNanos = System.nanoTime();
    Instance instance = factory.startInstance();
    startTime = Duration.ofNanos(System.nanoTime() - startNanos);
    return instance;
  }

  /** Returns how long the latest instance took to start; zero before the first. */
  public Duration getStartTime() {
    return startTime;
  }

  InstanceLimit getInstanceLimit() {
    return instanceLimit;
  }

  /** Stops every instance that is still running. */
  @Override
  public void close() {
    cleanup.run();
  }
}
