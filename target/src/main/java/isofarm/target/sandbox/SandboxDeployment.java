package isofarm.target.sandbox;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.history.step.SandboxSteps;
import isofarm.sandbox.core.CoreFile;
import isofarm.sandbox.guest.Refusals;
import isofarm.sandbox.schedule.Choices;
import isofarm.target.Deployment;
import isofarm.target.ExcuseCounter;
import isofarm.target.Links;
import isofarm.target.NodeState;
import isofarm.target.Preemptor;
import isofarm.target.RefusedFeatures;
import isofarm.target.ServerConnector;
import isofarm.target.StartCrashException;
import isofarm.target.StartExitException;
import isofarm.target.StartSeed;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import isofarm.target.process.DiskSpaceMonitor;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes of one instance in one sandbox. */
final class SandboxDeployment implements Deployment {
  private static final Logger LOGGER = LoggerFactory.getLogger(SandboxDeployment.class);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the wait for a node that is crashing beside one that is busy. */
  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a command must outlive the memory fault of one of its processes. */
  private static final long SURVIVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ProcessLauncher launcher;
  private final TargetSpec spec;
  private final ExcuseCounter excuses = new ExcuseCounter();
  private final SandboxHost host;
  private final SandboxClock clock;
  private final int seed;
  private final boolean skipsProbes;

  /** Whether this deployment only brings the nodes to the point of the snapshot. */
  private final boolean isStart;

  private final boolean isRestored;
  private final SnapshotPolicy policy;
  private final StartedSandbox started;

  private final List<SandboxNode> nodes = new ArrayList<>();
  private final SandboxLinks links;
  private boolean isClosed;
  private String latestError = "";

  /**
   * Takes over {@code host}. Starts the nodes without waiting for them, unless an earlier
   * deployment has done so.
   */
  SandboxDeployment(
      ProcessLauncher launcher,
      SandboxHost host,
      StartedSandbox started,
      StartSeed seed,
      SnapshotPolicy policy)
      throws InterruptedException {
    this.launcher = launcher;
    this.host = host;
    this.seed = seed.value();
    skipsProbes = seed.skipsProbes();
    isStart = !started.isReady();
    isRestored = started.isRestored();
    this.policy = policy;
    this.started = started;
    spec = launcher.getSpec();
    clock = host.getClock();
    started.nodes.forEach(setup -> nodes.add(new SandboxNode(host, setup)));
    clock.setFaultCheck(() -> nodes.stream().anyMatch(SandboxNode::isReactingToFault));
    links = new SandboxLinks(host.getSandbox(), nodes.stream().map(SandboxNode::getNode).toList());
    for (int index = 0; isStart && index < nodes.size(); index++) {
      nodes.get(index).startCommand();
    }
  }

  private Stream<SandboxDisk> listDisks() {
    return nodes.stream().map(SandboxNode::getDisk).filter(Objects::nonNull);
  }

  private SandboxNode getNode(int node) {
    return nodes.get(node - 1);
  }

  @Override
  public TargetSpec getSpec() {
    return spec;
  }

  @Override
  public ExcuseCounter getExcuses() {
    return excuses;
  }

  @Override
  public TargetClock getClock() {
    return clock;
  }

  @Override
  public OptionalInt getSeed() {
    return OptionalInt.of(seed);
  }

  @Override
  public boolean skipsProbes() {
    return skipsProbes;
  }

  @Override
  public boolean isRestored() {
    return isRestored;
  }

  @Override
  public void recordReplay(long replayKey) {
    String traceHash = getTraceHash();
    if (traceHash != null) {
      policy.compareTrace(
          Choices.combineKeys(started.key.hashCode(), replayKey), isRestored, traceHash);
    }
  }

  @Override
  public boolean hasSnapshot() {
    return started.getSnapshotBytes() > 0;
  }

  /** A run in which a thread spun differs from every other anyway. */
  @Override
  public void rejectSnapshot() {
    started.forgetSnapshot();
    if (getTraceHash() != null) {
      policy.recordRejection();
    }
  }

  @Override
  public boolean needsProbes() {
    return isStart && !skipsProbes;
  }

  @Override
  public List<String> listYieldPoints() {
    return host.getSandbox().listYieldPoints().stream().map(Object::toString).toList();
  }

  @Override
  public void setChoiceKey(long key) {
    host.getSandbox().setSeed(Choices.combineKeys(SandboxSteps.getChoiceSeed(seed), key));
  }

  @Override
  public void deferKill(Action.Kill kill) {
    getNode(kill.node()).deferKill(kill);
  }

  @Override
  public boolean hasDeferredKill(int node) {
    return getNode(node).hasDeferredKill();
  }

  @Override
  public boolean hasReachedKill(int node) {
    return getNode(node).hasReachedKill();
  }

  @Override
  public Preemptor getPreemptor() {
    return new SandboxPreemptor(host.getSandbox());
  }

  /** The moment at which the sandbox notices a spinning thread depends on real time. */
  @Override
  public @Nullable String getTraceHash() {
    return host.getSandbox().getLearnedYieldPoints().isEmpty()
        ? HexFormat.of().toHexDigits(host.getSandbox().getTraceHash())
        : null;
  }

  @Override
  public <T> T connectNode(int node, ServerConnector<T> connector) throws InterruptedException {
    T connection =
        awaitConnection(
            getNode(node),
            connector,
            spec.startTimeout().minus(isStart ? getUptime(node) : Duration.ZERO));
    if (connection != null) {
      return connection;
    }
    SandboxNode failed =
        nodes.stream().filter(SandboxNode::hasExited).findFirst().orElse(getNode(node));
    RefusedFeatures refused = getRefusedFeatures();
    String message =
        "the target did not start in the sandbox: "
            + (nodes.size() == 1 ? "it " : "node " + (nodes.indexOf(failed) + 1) + " ")
            + (failed.hasExited()
                ? failed.describeExit() + " before it was ready"
                : "was not ready within "
                    + Durations.formatDuration(spec.startTimeout())
                    + " (start_timeout): "
                    + latestError)
            + (refused.hasUnprovenFeature() ? refused.describeSuspects() : "")
            + describeCommandsAndLogs();
    if (failed.hasExited() && (failed.hasMemoryFault() || failed.explainExit().isAbnormalExit())) {
      throw new StartCrashException(message, failed.explainExit());
    }
    throw failed.hasExited() ? new StartExitException(message) : new InconclusiveException(message);
  }

  @Override
  public <T> @Nullable T reconnectNode(int node, ServerConnector<T> connector, Duration timeout)
      throws InterruptedException {
    T connection = awaitConnection(getNode(node), connector, timeout);
    if (connection == null) {
      checkProcesses();
    }
    return connection;
  }

  /** Returns null after {@code timeout}, or once any node has exited. */
  private <T> @Nullable T awaitConnection(
      SandboxNode node, ServerConnector<T> connector, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = clock.getNanos() + timeout.toNanos();
    while (true) {
      try {
        T connection =
            connector.connectToServer(
                node,
                Duration.ofNanos(Math.max(MAX_RETRY_NANOS, deadlineNanos - clock.getNanos())));
        node.recordReadiness();
        return connection;
      } catch (IOException e) {
        clock.checkRunning();
        latestError = String.valueOf(e.getMessage());
      } catch (TargetFailureException e) {
        if (!node.getNode().hasReachedKill()) {
          throw e;
        }
      }
      long delayNanos =
          Math.min(Math.max(node.getUptime().toNanos() / 16, MIN_RETRY_NANOS), MAX_RETRY_NANOS);
      if (clock.getNanos() >= deadlineNanos
          || node.getNode().hasReachedKill()
          || clock.runUntil(this::hasExitedNode, delayNanos)) {
        return null;
      }
    }
  }

  private boolean hasExitedNode() {
    return nodes.stream().anyMatch(SandboxNode::hasExited);
  }

  @Override
  public void finishStart() {
    if (isStart) {
      markDisksDurable();
    }
  }

  /** No other instance shares the file system, so one sample suffices. */
  @Override
  public boolean hadFullDisk() {
    Path directory = getDataDirectory(1).resolve("..");
    return Files.isDirectory(directory)
        && DiskSpaceMonitor.lacksSpace(directory.toFile().getUsableSpace(), directory);
  }

  @Override
  public Duration getUptime(int node) {
    return getNode(node).getUptime();
  }

  @Override
  public boolean isIdle() {
    return clock.isIdle();
  }

  @Override
  public void awaitClientInput(long elapsedNanos, long timeoutNanos) throws InterruptedException {
    host.getChannels().serveChannels(timeoutNanos);
  }

  @Override
  public boolean hasExited(int node) {
    return getNode(node).hasExited();
  }

  @Override
  public boolean hasMemoryFault() {
    return nodes.stream().anyMatch(SandboxNode::hasMemoryFault);
  }

  @Override
  public boolean survivesMemoryFault() throws InterruptedException {
    // The shell that has started a crashed server still has to exit.
    return hasMemoryFault()
        && !clock.runUntil(
            () -> nodes.stream().noneMatch(SandboxNode::outlivesMemoryFault), SURVIVAL_NANOS);
  }

  @Override
  public void checkProcesses() throws InterruptedException {
    clock.checkRunning();
    for (SandboxNode node : nodes) {
      if (node.hasExited()) {
        throw node.diagnoseCrash();
      }
    }
  }

  @Override
  public void awaitPendingExits() throws InterruptedException {
    var unused = clock.runUntil(clock::isIdle, EXIT_TIMEOUT_NANOS);
    checkProcesses();
  }

  @Override
  public void checkInterception() {
    clock.checkFailure();
  }

  @Override
  public void checkInterruptions() {
    clock.checkFailure();
  }

  @Override
  public RefusedFeatures getRefusedFeatures() {
    Refusals refusals = host.getSandbox().getRefusals();
    List<String> connections =
        host.getSandbox().listExternalPorts().stream()
            .map(port -> "a connection to port " + port + " (no node listens there)")
            .toList();
    return new RefusedFeatures(
        Stream.concat(refusals.listFeatures().stream(), connections.stream()).toList(),
        Stream.concat(refusals.listUnprovenFeatures().stream(), connections.stream()).toList());
  }

  /** Only the sandbox may signal or trace its processes. */
  @Override
  public List<Long> listProcessIds() {
    return List.of();
  }

  @Override
  public List<CoreFile> writeCores(Path directory) throws IOException {
    List<CoreFile> files = new ArrayList<>();
    for (int node = 1; node <= nodes.size(); node++) {
      files.addAll(getNode(node).getNode().writeCores(directory, "node-" + node));
    }
    return files;
  }

  @Override
  public long measureMemoryBytes() {
    return host.getSandbox().measureMemoryBytes();
  }

  @Override
  public Path getDataDirectory(int node) {
    return host.getSandbox().getHostPath(SandboxPlaceholders.getDataDirectory(node));
  }

  @Override
  public void markLogs(String note) {
    nodes.forEach(node -> node.getLog().setPendingNote(note));
  }

  @Override
  public UnaryOperator<String> getSecretMask() {
    return host.getSecretMask();
  }

  @Override
  public void awaitOutput() throws InterruptedException {
    for (SandboxNode node : nodes) {
      node.awaitOutput();
    }
  }

  @Override
  public List<TargetFailure.Crash> getSanitizerReports(int node) {
    return getNode(node).getLog().getSanitizerReports();
  }

  @Override
  public String readNodeLog(int node) {
    return getNode(node).readLog();
  }

  @Override
  public String describeCommandAndLog(int node) {
    return getNode(node).describeCommandAndLog();
  }

  @Override
  public int getNodeCount() {
    return nodes.size();
  }

  @Override
  public NodeState getNodeState(int node) {
    return getNode(node).getState();
  }

  @Override
  public void changeNodeState(int node, NodeState state) throws InterruptedException {
    if (state == NodeState.KILLED && getNode(node).hasExitedAfterDiskError()) {
      excuses.countExcuse(Excuse.EXIT_AFTER_DISK_ERROR);
    }
    getNode(node).changeState(state);
  }

  @Override
  public Links getNetwork() {
    return links;
  }

  @Override
  public List<String> listBypasses() {
    return List.of();
  }

  @Override
  public void setClockOffset(int node, int offsetMillis) {
    getNode(node).setClockOffset(offsetMillis);
  }

  @Override
  public boolean hasClockOffset(int node) {
    return getNode(node).hasClockOffset();
  }

  @Override
  public SandboxDisk getDisk(int node) {
    SandboxDisk disk = getNode(node).getDisk();
    if (disk == null) {
      throw new InvalidInputException("a step needs a disk fault, but faults is " + spec.faults());
    }
    return disk;
  }

  @Override
  public long countDiskWrites() {
    return listDisks().mapToLong(SandboxDisk::countWrites).sum();
  }

  @Override
  public void dropUnsyncedData(Action.Kill kill) {
    getDisk(kill.node()).schedulePowerLoss(kill.loss());
  }

  @Override
  public void markDisksDurable() {
    listDisks().forEach(SandboxDisk::markDurable);
  }

  @Override
  public boolean hasActiveFault() {
    for (SandboxNode node : nodes) {
      if (node.getState() != NodeState.RUNNING
          || node.hasClockOffset()
          || node.hasDeferredKill()
          || node.hasDiskFault()) {
        return true;
      }
    }
    return links.hasAnyStall();
  }

  @Override
  public void endFaults() throws InterruptedException {
    for (int node = 1; node <= nodes.size(); node++) {
      for (int peer = 1; peer <= nodes.size(); peer++) {
        if (links.hasStall(node, peer)) {
          links.resetLink(node, peer);
        }
      }
      setClockOffset(node, 0);
      SandboxDisk disk = getNode(node).getDisk();
      if (disk != null) {
        disk.endFault();
      }
      if (hasDeferredKill(node)
          || (disk != null && disk.hasFailedCall() && getNodeState(node) != NodeState.KILLED)) {
        changeNodeState(node, NodeState.KILLED);
      }
      if (getNodeState(node) != NodeState.RUNNING) {
        changeNodeState(node, NodeState.RUNNING);
      }
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try (host) {
      for (int node = 1; !isStart && launcher.keepsData() && node <= nodes.size(); node++) {
        Path directory = Files.createDirectory(launcher.allocateDirectory());
        Files.writeString(directory.resolve("target.log"), readNodeLog(node));
        host.exportDirectory(SandboxPlaceholders.getDataDirectory(node), directory.resolve("data"));
      }
    } catch (IOException e) {
      LOGGER.warn("cannot keep the data of a sandbox: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
