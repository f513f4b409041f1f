package isofarm.target.sandbox;

import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.sandbox.Node;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.guest.Output;
import isofarm.sandbox.linux.Signals;
import isofarm.target.Deployment;
import isofarm.target.NodeState;
import isofarm.target.Server;
import isofarm.target.TargetFailureException;
import isofarm.target.Transport;
import isofarm.target.process.LogTail;
import isofarm.target.process.ProcessText;
import isofarm.target.process.TemporaryDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One command in a sandbox, with its port and its log, which stay the same across restarts. */
final class SandboxNode implements Server {
  /** A dying server can close its sockets before its first process exits. */
  private static final Duration EXIT_DELAY = Duration.ofSeconds(1);

  private static final int KILLED_EXIT_CODE = ProcessText.SIGNAL_EXIT_BASE + Signals.SIGKILL;

  private final SandboxClock clock;
  private final Supplier<Transport> transports;
  private final UnaryOperator<String> secretMask;
  private final List<String> command;
  private final int port;
  private final LogTail log = new LogTail(this::maskSecrets);
  private final Node node;
  private final Sandbox sandbox;
  private final @Nullable SandboxDisk disk;
  private NodeState state = NodeState.RUNNING;
  private boolean isReady;
  private boolean wasRestarted;
  private long startNanos;
  private int clockOffsetMillis;
  private boolean hasDeferredKill;

  SandboxNode(SandboxHost host, NodeSetup setup) {
    clock = host.getClock();
    transports = host::openTransport;
    secretMask = host::maskSecrets;
    command = setup.command;
    port = setup.port;
    sandbox = host.getSandbox();
    node = setup.node;
    disk = setup.getDisk() == null ? null : new SandboxDisk(setup.getDisk());
    setup.attachLog(log);
  }

  Node getNode() {
    return node;
  }

  /** Returns null if the node has no modeled disk. */
  @Nullable SandboxDisk getDisk() {
    return disk;
  }

  boolean hasDiskFault() {
    return disk != null && (disk.hasHold() || disk.hasError());
  }

  LogTail getLog() {
    return log;
  }

  NodeState getState() {
    return state;
  }

  void startCommand() throws InterruptedException {
    startNanos = clock.getNanos();
    isReady = false;
    state =
        clock.executeCall(
            () -> {
              try {
                node.start();
                return NodeState.RUNNING;
              } catch (IOException e) {
                throw new InconclusiveException(
                    maskSecrets(
                        "cannot start " + String.join(" ", command) + ": " + e.getMessage()),
                    e);
              }
            });
  }

  /** Called when a client has connected. */
  void recordReadiness() {
    log.discardExitReport();
    if (!isReady) {
      isReady = true;
      sandbox.recordReadiness(node.getNumber());
    }
  }

  void changeState(NodeState newState) throws InterruptedException {
    if (newState == NodeState.RUNNING && state == NodeState.KILLED) {
      log.awaitOutput(false);
      log.discardExitReport();
      log.appendNote(Deployment.RESTART_NOTE);
      wasRestarted = true;
      startCommand();
      return;
    }
    state =
        clock.executeCall(
            () -> {
              switch (newState) {
                case KILLED -> node.kill();
                case PAUSED -> node.pause();
                case RUNNING -> node.resume();
              }
              return newState;
            });
    hasDeferredKill &= state != NodeState.KILLED;
    if (state == NodeState.KILLED && disk != null) {
      disk.endFault();
    }
  }

  void deferKill(Action.Kill kill) {
    if (!hasDeferredKill) {
      hasDeferredKill = true;
      node.killAfterOutputs(
          kill.afterOutputCount(),
          switch (kill.countedOutput()) {
            case ANY -> Set.of(Output.values());
            case SYNC -> Set.of(Output.SYNC);
            case RENAME -> Set.of(Output.RENAME);
            case DELETION -> Set.of(Output.DELETION);
          });
    }
  }

  boolean hasDeferredKill() {
    return hasDeferredKill;
  }

  boolean hasReachedKill() {
    return node.hasReachedKill();
  }

  Duration getUptime() {
    return Duration.ofNanos(clock.getNanos() - startNanos);
  }

  void setClockOffset(int offsetMillis) {
    clockOffsetMillis = offsetMillis;
    node.setClockOffset(TimeUnit.MILLISECONDS.toNanos(offsetMillis));
  }

  /** Returns whether the node runs code that only a fault has led it to. */
  boolean isReactingToFault() {
    return hasClockOffset() || hasFailedDiskCall() || (wasRestarted && !isReady);
  }

  boolean hasClockOffset() {
    return clockOffsetMillis != 0;
  }

  /**
   * Returns whether any process has died of a memory fault, or the command has ended by itself
   * without a disk error as its reason.
   */
  boolean hasExited() {
    return hasMemoryFault() || (state != NodeState.KILLED && hasEnded() && !hasFailedDiskCall());
  }

  /** Returns whether the command has ended without a kill or a server in the background. */
  private boolean hasEnded() {
    OptionalInt exitCode = node.getExitCode();
    return !node.hasReachedKill()
        && exitCode.isPresent()
        && (exitCode.getAsInt() != 0 || !node.isRunning());
  }

  private boolean hasFailedDiskCall() {
    return disk != null && disk.hasFailedCall();
  }

  boolean hasMemoryFault() {
    return state != NodeState.KILLED
        && (Signals.isMemoryFault(node.getFaultSignal())
            || (hasEnded() && log.showsMemoryFault(node.getExitCode().orElseThrow())));
  }

  boolean outlivesMemoryFault() {
    return hasMemoryFault() && node.isRunning() && !hasEnded();
  }

  boolean hasExitedAfterDiskError() {
    return state != NodeState.KILLED && hasEnded() && !hasExited();
  }

  /** Requires {@link #hasExited}. A fault replaces an exit code that says nothing about it. */
  int getExitCode() {
    int exitCode = node.getExitCode().orElse(0);
    return node.getFaultSignal() != 0 && (exitCode == 0 || exitCode == KILLED_EXIT_CODE)
        ? ProcessText.SIGNAL_EXIT_BASE + node.getFaultSignal()
        : exitCode;
  }

  /** Requires {@link #hasExited}. */
  String describeExit() {
    return ProcessText.describeExit(getExitCode());
  }

  String readLog() {
    return log.appendReports(maskSecrets(TemporaryDirectory.removeNotices(log.readText())));
  }

  /** Lets a sanitizer finish the report that it has begun. */
  void awaitOutput() throws InterruptedException {
    if (state == NodeState.RUNNING && log.isInSanitizerReport()) {
      var unused =
          !clock.hasFailed()
              && clock.runUntil(() -> !log.isInSanitizerReport(), EXIT_DELAY.toNanos());
      log.awaitOutput(true);
    }
  }

  String describeCommandAndLog() {
    return ProcessText.describeCommandAndLog(maskSecrets(String.join(" ", command)), readLog());
  }

  @Override
  public InetSocketAddress getAddress() {
    return InetSocketAddress.createUnresolved("127.0.0.1", port);
  }

  @Override
  public Transport openTransport() {
    return transports.get();
  }

  @Override
  public TargetFailureException diagnoseCrash() throws InterruptedException {
    var unused = clock.runUntil(() -> hasEnded() && hasExited(), EXIT_DELAY.toNanos());
    return new TargetFailureException(
        hasExited()
            ? explainExit()
            : log.explainCrash(TargetFailureException.REFUSED_CONNECTION, -1));
  }

  /** Requires {@link #hasExited}. */
  TargetFailure.Crash explainExit() throws InterruptedException {
    return log.explainCrash(new TargetFailure.Crash("the target " + describeExit()), getExitCode());
  }

  @Override
  public String maskSecrets(String text) {
    return secretMask.apply(text);
  }
}
