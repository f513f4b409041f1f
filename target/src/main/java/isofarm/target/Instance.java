package isofarm.target;

import static java.util.Objects.requireNonNull;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Limit;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.sandbox.core.CoreFile;
import isofarm.target.routing.RoutingDriver;
import isofarm.target.thread.NativeThreadScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One running database: its sessions and its nodes. One thread uses an instance at a time. */
public final class Instance implements AutoCloseable {
  private final Driver driver;
  private final @Nullable Deployment deployment;
  private final ExcuseCounter excuses;
  private @Nullable Target target;
  private boolean isResetForbidden;
  private UnknownOutcomeRates unknownOutcomeRates = new UnknownOutcomeRates();

  /** The earlier attempts at this instance's start that crashed. */
  private List<StartCrashException> startCrashes = List.of();

  /** The seed that was asked for, if its start crashed and another one has replaced it. */
  private OptionalInt requestedSeed = OptionalInt.empty();

  /** Creates an instance of a database whose processes isofarm does not control. */
  public Instance(Driver driver) {
    this(driver, null);
  }

  private Instance(Driver driver, @Nullable Deployment deployment) {
    this.driver = driver;
    this.deployment = deployment;
    excuses = deployment == null ? new ExcuseCounter() : deployment.getExcuses();
  }

  /**
   * Takes over {@code deployment} once it is ready. A single native node without faults needs no
   * routing, and may get batches.
   */
  public static Instance connectInstance(Deployment deployment, ServerConnector<Driver> connector)
      throws InterruptedException {
    boolean needsRouting =
        deployment.getNodeCount() > 1
            || !deployment.getSpec().faults().isEmpty()
            || deployment.getSeed().isPresent();
    return new Instance(
        needsRouting
            ? RoutingDriver.connectNodes(deployment, connector)
            : deployment.connectNode(1, connector),
        deployment);
  }

  public Driver getDriver() {
    return driver;
  }

  public TargetClock getClock() {
    return driver.getClock();
  }

  /**
   * Returns the means to race statements. Only the calling thread may use and close it.
   *
   * @param sharesOneCore whether that thread and this instance run on one core until then
   */
  public ThreadScheduler openThreadScheduler(boolean sharesOneCore) {
    if (getSeed().isPresent()) {
      throw new InvalidInputException("the sandbox cannot race statements; use execution: native");
    }
    return new NativeThreadScheduler(this, sharesOneCore);
  }

  /** Returns null unless this instance is sandboxed. */
  public @Nullable Preemptor getPreemptor() {
    return deployment == null ? null : deployment.getPreemptor();
  }

  /** See {@link Deployment#getSeed}. */
  public OptionalInt getSeed() {
    return deployment == null ? OptionalInt.empty() : deployment.getSeed();
  }

  /** Returns the step that starts an equal sandbox, with the yield points known so far. */
  public Action.@Nullable Seed createSeedAction() {
    return deployment == null || getSeed().isEmpty()
        ? null
        : new Action.Seed(
            requestedSeed.orElse(getSeed().getAsInt()),
            deployment.listYieldPoints(),
            deployment.skipsProbes());
  }

  /**
   * Starts an instance of the same target and mode, and with the same seed. It needs no permit of
   * {@code max_instances}, which this waiting one holds.
   */
  public Instance startEqualInstance() throws InterruptedException {
    Action.Seed seed = createSeedAction();
    return seed == null
        ? requireNonNull(target).startInstance()
        : requireNonNull(target)
            .startInstance(new StartSeed(seed.seed(), seed.yieldPoints(), seed.skipsProbes()));
  }

  /** Returns whether this instance is sandboxed, and only a timer or a client can make it run. */
  public boolean isSandboxIdle() {
    return deployment != null && getSeed().isPresent() && deployment.isIdle();
  }

  /** Returns the target time since the start of node 1; zero for an attached server. */
  public Duration getUptime() {
    return deployment == null ? Duration.ZERO : deployment.getUptime(1);
  }

  /** See {@link Deployment#recordReplay}. */
  public void recordReplay(long replayKey) {
    if (deployment != null) {
      deployment.recordReplay(replayKey);
    }
  }

  /** See {@link Deployment#hasSnapshot}. */
  public boolean hasSnapshot() {
    return deployment != null && deployment.hasSnapshot();
  }

  /** See {@link Deployment#rejectSnapshot}. */
  public void rejectSnapshot() {
    if (deployment != null) {
      deployment.rejectSnapshot();
    }
  }

  /** See {@link Deployment#isRestored}. */
  public boolean isRestored() {
    return deployment != null && deployment.isRestored();
  }

  /** See {@link Deployment#getTraceHash}. */
  public @Nullable String getTraceHash() {
    return deployment == null ? null : deployment.getTraceHash();
  }

  public TargetInfo getInfo() {
    return driver.getInfo();
  }

  /** Returns the rates of all instances of this build. */
  public UnknownOutcomeRates getUnknownOutcomeRates() {
    return unknownOutcomeRates;
  }

  /** Returns whether this build's rate of unknown outcomes or failed starts needs more runs. */
  public boolean hasUndecidedRate() {
    return unknownOutcomeRates.isUndecided()
        || (target != null && target.getExcuses().getStartControl().isUndecided());
  }

  /** Returns what the sightings of this build have shown about its error texts. */
  public ErrorTemplates getErrorTemplates() {
    return target == null ? new ErrorTemplates() : target.getErrorTemplates();
  }

  /** Returns the counter of the failures of this instance that are no findings. */
  public ExcuseCounter getExcuses() {
    return excuses;
  }

  /** Returns null unless a {@link Target} has started this instance. */
  public @Nullable Target getTarget() {
    return target;
  }

  void setTarget(Target starter, UnknownOutcomeRates rates) {
    target = starter;
    unknownOutcomeRates = rates;
  }

  void addStartCrashes(List<StartCrashException> crashes) {
    startCrashes = Stream.concat(startCrashes.stream(), crashes.stream()).distinct().toList();
  }

  /**
   * Makes this instance report the crashes of its build's other native starts that no run has had.
   * A sandboxed one cannot, because its seed would not reproduce them.
   */
  public void adoptStartCrashes() {
    if (target != null && getSeed().isEmpty()) {
      addStartCrashes(target.getExcuses().takeStartCrashes());
    }
  }

  void setRequestedSeed(int seed) {
    requestedSeed = OptionalInt.of(seed);
  }

  public RefusedFeatures getRefusedFeatures() {
    return deployment == null ? RefusedFeatures.NONE : deployment.getRefusedFeatures();
  }

  /** Protects the keys of an attached server from {@link #resetData}. */
  public void forbidReset() {
    isResetForbidden = true;
  }

  /** Throws {@link InvalidInputException} after {@link #forbidReset}. */
  public void checkResetAllowed() {
    if (isResetForbidden) {
      throw new InvalidInputException(
          "the step 'clear' removes all of the server's keys, so with --attach it requires --reset");
    }
  }

  /** See {@link Driver#resetData}. */
  public boolean resetData() throws InterruptedException {
    checkResetAllowed();
    return driver.resetData();
  }

  /** Returns the end of the database's standard output and standard error. */
  public String readLog() {
    return readLog(IntUnaryOperator.identity());
  }

  /** Returns the log for steps whose node i is node {@code nodeMapping(i)} of this instance. */
  public String readLog(IntUnaryOperator nodeMapping) {
    StringBuilder log =
        new StringBuilder(deployment == null ? "" : deployment.readLog(nodeMapping));
    startCrashes.forEach(
        crash -> log.append("\n[an earlier start]\n").append(crash.getMessage()).append('\n'));
    return log.toString();
  }

  public ReplyMask getReplyMask() {
    return deployment == null ? ReplyMask.NONE : new ReplyMask(deployment.getSecretMask());
  }

  /** See {@link Deployment#awaitOutput}. */
  public void awaitOutput() throws InterruptedException {
    if (deployment != null) {
      deployment.awaitOutput();
    }
  }

  /**
   * Returns the reports that sanitizers have printed, and the crashes of this instance's earlier
   * starts. Each occurs only once, so an instance with one must not be reused.
   */
  public List<TargetFailure.Crash> listSanitizerReports() {
    List<TargetFailure.Crash> reports =
        startCrashes.isEmpty()
            ? List.of()
            : startCrashes.stream().map(StartCrashException::getCrash).toList();
    for (int node = 1; deployment != null && node <= deployment.getNodeCount(); node++) {
      List<TargetFailure.Crash> added = deployment.getSanitizerReports(node);
      reports =
          added.isEmpty() ? reports : Stream.concat(reports.stream(), added.stream()).toList();
    }
    return reports;
  }

  /** See {@link Deployment#hasMemoryFault}. */
  public boolean hasMemoryFault() {
    return deployment != null && deployment.hasMemoryFault();
  }

  /** See {@link Deployment#survivesMemoryFault}. */
  public boolean survivesMemoryFault() throws InterruptedException {
    return deployment != null && deployment.survivesMemoryFault();
  }

  /** Returns the directory with the files of node 1, or null for an attached server. */
  public @Nullable Path getDataDirectory() {
    return deployment == null ? null : deployment.getDataDirectory(1);
  }

  /** Returns {@code target.limits}; none for an attached server. */
  public Map<Limit, Long> getLimits() {
    return deployment == null ? Map.of() : deployment.getSpec().limits();
  }

  /** Throws {@link InconclusiveException} if a full disk can explain a failure. */
  public void checkDiskSpace() {
    if (deployment != null && deployment.hadFullDisk()) {
      excuses.countExcuse(Excuse.FULL_DISK);
      throw new InconclusiveException(
          "the target failed with no space left on the disk of " + getDataDirectory());
    }
  }

  /** Throws {@link InconclusiveException} if intercepted system calls can explain a failure. */
  public void checkInterruptions() {
    if (deployment != null) {
      deployment.checkInterruptions();
    }
  }

  /** Returns the live processes of all nodes; none for an attached server. */
  public List<Long> listProcessIds() {
    return deployment == null ? List.of() : deployment.listProcessIds();
  }

  /** See {@link Deployment#writeCores}. */
  public List<CoreFile> writeCores(Path directory) throws IOException, InterruptedException {
    return deployment == null ? List.of() : deployment.writeCores(directory);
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
