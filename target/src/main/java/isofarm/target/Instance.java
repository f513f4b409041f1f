package isofarm.target;

import static java.util.Objects.requireNonNull;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Limit;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.sandbox.core.CoreFile;
import isofarm.target.routing.RoutingDriver;
import isofarm.target.thread.NativeThreadScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One running database: its sessions and its nodes. One thread uses an instance at a time. */
public final class Instance implements AutoCloseable {
  /** A file system refuses small writes shortly before its free space reaches 0. */
  private static final long MIN_USABLE_BYTES = 1 << 20;

  /** The messages of ENOSPC and EDQUOT. */
  private static final Pattern DISK_FULL =
      Pattern.compile("(?i)no space left on device|disk quota exceeded");

  private final Driver driver;
  private final @Nullable Deployment deployment;
  private final ExcuseCounter excuses;
  private @Nullable Target target;
  private boolean isResetForbidden;
  private UnknownOutcomeRates unknownOutcomeRates = new UnknownOutcomeRates();

  /** The target became ready despite these lines, so they explain no failure. */
  private final List<String> harmlessLogLines;

  /** Creates an instance of a database whose processes isofarm does not control. */
  public Instance(Driver driver) {
    this(driver, null);
  }

  private Instance(Driver driver, @Nullable Deployment deployment) {
    this.driver = driver;
    this.deployment = deployment;
    excuses = deployment == null ? new ExcuseCounter() : deployment.getExcuses();
    harmlessLogLines = findDiskFullLines(readLog());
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
            getSeed().getAsInt(), deployment.listYieldPoints(), deployment.skipsProbes());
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
    return deployment == null ? "" : deployment.readLog(nodeMapping);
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
   * Returns the reports that sanitizers have printed. A process prints each only once, so an
   * instance with one must not be reused.
   */
  public List<TargetFailure.Crash> listSanitizerReports() {
    List<TargetFailure.Crash> reports = List.of();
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

  /** Returns the directory with the files of node 1, or null for an attached server. */
  public @Nullable Path getDataDirectory() {
    return deployment == null ? null : deployment.getDataDirectory(1);
  }

  /** Returns {@code target.limits}; none for an attached server. */
  public Map<Limit, Long> getLimits() {
    return deployment == null ? Map.of() : deployment.getSpec().limits();
  }

  /**
   * Throws {@link InconclusiveException} if a full disk explains the failure with {@code
   * errorText}. The text and the log count too, because other instances may have freed space since,
   * unless a fault has injected that error.
   */
  public void checkDiskSpace(String errorText) {
    Path directory = getDataDirectory();
    if (deployment == null || directory == null) {
      return;
    }
    if (requireNonNull(directory.getParent()).toFile().getUsableSpace() < MIN_USABLE_BYTES
        || (!deployment.hasInjectedFullDisk()
            && (DISK_FULL.matcher(errorText).find() || hasNewDiskFullLine()))) {
      throw new InconclusiveException(
          "the target failed with no space left on the disk of " + directory);
    }
  }

  private static List<String> findDiskFullLines(String log) {
    return log.lines().filter(DISK_FULL.asPredicate()).toList();
  }

  private boolean hasNewDiskFullLine() {
    // A restart repeats the harmless lines, with other times and process identifiers. Its note may
    // have left the log's tail.
    UnaryOperator<String> normalizer =
        deployment != null && deployment.hasRestarted()
            ? line -> line.replaceAll("\\s*\\b(?=\\w*\\d)\\w+", "")
            : UnaryOperator.identity();
    return Arrays.stream(readLog().split(Pattern.quote(Deployment.RESTART_NOTE), -1))
        .anyMatch(log -> hasNewDiskFullLine(log, normalizer));
  }

  private boolean hasNewDiskFullLine(String log, UnaryOperator<String> normalizer) {
    List<String> lines = new ArrayList<>(findDiskFullLines(log));
    lines.replaceAll(normalizer);
    harmlessLogLines.stream().map(normalizer).forEach(lines::remove);
    return !lines.isEmpty();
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
