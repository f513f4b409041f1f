package isofarm.target.process;

import isofarm.base.EnumNames;
import isofarm.base.InconclusiveException;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.NodeState;
import isofarm.target.disk.Disk;
import isofarm.target.network.ConnectionRedirector;
import isofarm.target.network.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of one instance, numbered from 1, and the state that each is expected to be in. */
public final class Deployment implements AutoCloseable {
  private static final int MAX_RESTART_ATTEMPTS = 5;

  /** While it waits for one node, a start looks this often for another node's exit. */
  private static final Duration EXIT_CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_EXIT_POLL_COUNT = 100;

  private final TargetSpec spec;
  private final List<TargetProcess> processes;
  private final ClockMonitor clockMonitor;
  private final List<ServerStartup> startups = new ArrayList<>();
  private @Nullable PeerAddresses proxies;
  private boolean namesOnlyProxies;

  Deployment(TargetSpec spec, List<TargetProcess> processes, ClockMonitor clockMonitor) {
    this.clockMonitor = clockMonitor;
    this.spec = spec;
    this.processes = processes;
  }

  /**
   * Starts {@code command} once for each node, without waiting: a node may need the others to
   * become ready.
   *
   * @param alwaysRedirects whether connections to real ports are redirected even if the command
   *     names only proxies, and datagrams are observed
   */
  void startCommands(List<String> command, Map<String, String> environment, boolean alwaysRedirects)
      throws IOException, InterruptedException {
    List<String> names =
        Placeholders.listNames(
            Stream.of(command, spec.env().values(), environment.values())
                .flatMap(Collection::stream));
    boolean namesProxies = names.stream().anyMatch(PeerAddresses::isProxyName);
    namesOnlyProxies = namesProxies && names.stream().noneMatch(PeerAddresses::isRealPortName);
    boolean redirects =
        spec.faults().contains(FaultType.PARTITION) && (alwaysRedirects || !namesOnlyProxies);
    if (namesProxies || redirects) {
      proxies = new PeerAddresses(processes, names);
    }
    if (proxies != null && redirects) {
      proxies.declarePorts();
    }
    for (int node = 1; node <= getNodeCount(); node++) {
      Map<String, String> values = new HashMap<>(Map.of("node", Integer.toString(node)));
      for (String name : names) {
        if (proxies != null && PeerAddresses.isProxyName(name)) {
          values.put(name, proxies.resolveProxyName(name, node));
        } else if (PeerAddresses.isRealPortName(name)) {
          values.put(name, PeerAddresses.resolveRealPortName(name, processes));
        }
      }
      if (proxies != null && redirects) {
        getProcess(node).getSupervisor().addHandler(proxies.getRedirector().createHandler(node));
        if (alwaysRedirects) {
          getProcess(node)
              .getSupervisor()
              .addHandler(proxies.getRedirector().createDatagramHandler(node));
        }
      }
      getProcess(node).setExtraEnvironment(environment);
      getProcess(node).startCommand(command, values, spec.faults());
      startups.add(new ServerStartup(getProcess(node)));
    }
  }

  /**
   * Waits until every node's port accepts connections, and returns whether the nodes own the
   * listeners.
   */
  boolean awaitListeners() throws InterruptedException {
    if (awaitAndCheckListeners()) {
      return true;
    }
    // A server can close its port again, as after a test of whether that is free.
    startups.forEach(ServerStartup::forgetListener);
    return awaitAndCheckListeners();
  }

  private boolean awaitAndCheckListeners() throws InterruptedException {
    for (ServerStartup startup : startups) {
      while (!startup.awaitListener(computeCheckNanos(startup))) {
        checkStart(startup);
      }
    }
    return processes.stream().allMatch(TargetProcess::ownsListener);
  }

  /**
   * Returns the result of {@code connector} once {@code node} is ready after its first start.
   *
   * @throws InconclusiveException if a node exits or {@code start_timeout} passes
   */
  public <T> T connectNode(int node, ServerConnector<T> connector) throws InterruptedException {
    ServerStartup startup = startups.get(node - 1);
    while (true) {
      T connection = startup.awaitConnection(connector, computeCheckNanos(startup));
      if (connection != null) {
        return connection;
      }
      checkStart(startup);
    }
  }

  private long computeCheckNanos(ServerStartup startup) {
    long remainingNanos =
        startup.getStartNanos() + spec.startTimeout().toNanos() - System.nanoTime();
    return System.nanoTime()
        + (getNodeCount() == 1
            ? remainingNanos
            : Math.min(remainingNanos, EXIT_CHECK_INTERVAL.toNanos()));
  }

  /**
   * Called once all nodes are ready for the first time.
   *
   * @throws isofarm.base.InvalidInputException if a fault does not apply to this target
   */
  public void finishStart() {
    checkInterception();
    // A script that installs a data directory does not sync it.
    markDisksDurable();
    Set<String> listeners = SocketTable.findAllListeners();
    for (TargetProcess process : processes) {
      List<ProcessStatus> servers =
          process.listProcesses().stream()
              .filter(member -> SocketTable.isOpenIn(member.pid(), listeners))
              .toList();
      servers.forEach(server -> process.getSupervisor().getInterruptions().addServer(server.pid()));
      if (spec.faults().contains(FaultType.CLOCK)) {
        // First, so that the check below covers each handler that the monitor counts as initial.
        clockMonitor.addNode(process, servers);
        for (ProcessStatus server : servers) {
          WallClock.checkEffect(server);
          process.getClock().checkSignalSafety(server, process.listProcesses());
        }
      }
    }
  }

  /**
   * Throws {@link InconclusiveException} if the interception may have failed a call with EINTR, or
   * libfaketime can explain a failure.
   */
  public void checkInterruptions() {
    clockMonitor.checkFailure(processes);
    processes.forEach(process -> process.getSupervisor().getInterruptions().checkCalls());
  }

  /** Returns whether later deployments have the signal-safe clock that this one lacks. */
  public boolean hasUnsafeClock() {
    return clockMonitor.needsSignalSafeClock() && ClockMonitor.lacksSignalSafety(processes);
  }

  /** See {@link Disk#markDurable}. */
  public void markDisksDurable() {
    processes.forEach(process -> process.getDisk().markDurable());
  }

  private void checkStart(ServerStartup awaited) {
    checkInterception();
    for (int index = 0; index < processes.size(); index++) {
      if (!processes.get(index).isRunning()) {
        throw createStartFailure(startups.get(index));
      }
    }
    if (System.nanoTime() - awaited.getStartNanos() >= spec.startTimeout().toNanos()) {
      throw createStartFailure(awaited);
    }
  }

  private InconclusiveException createStartFailure(ServerStartup failed) {
    return new InconclusiveException(
        "the target did not start: "
            + (getNodeCount() == 1 ? "it " : "node " + (startups.indexOf(failed) + 1) + " ")
            + failed.describeFailure(spec.startTimeout())
            + describeCommandsAndLogs());
  }

  /** Returns lines that follow an error message. The cause is often in another node's log. */
  public String describeCommandsAndLogs() {
    return IntStream.rangeClosed(1, getNodeCount())
        .mapToObj(
            node ->
                (getNodeCount() == 1 ? "" : "\nnode " + node + ":")
                    + getProcess(node).describeCommandAndLog())
        .collect(Collectors.joining());
  }

  boolean namesOnlyProxies() {
    return namesOnlyProxies;
  }

  boolean needsSignalSafeClock() {
    return processes.stream().anyMatch(process -> process.getClock().hasUnsafeHandler());
  }

  boolean hasLostPort() {
    return processes.stream().anyMatch(TargetProcess::hasLostPort);
  }

  /**
   * Returns the result of {@code connector} once {@code node} is ready after a restart, or null
   * after {@code timeout}.
   *
   * @throws TargetFailureException if the node exits
   */
  public <T> @Nullable T reconnectNode(int node, ServerConnector<T> connector, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    TargetProcess process = getProcess(node);
    for (int attempt = 1; ; attempt++) {
      ServerStartup startup = startups.get(node - 1);
      T connection = null;
      if (startup.awaitListener(deadlineNanos)) {
        if (process.ownsListener()) {
          connection = startup.awaitConnection(connector, deadlineNanos);
        } else if (process.awaitExit(spec.startTimeout()).isEmpty() || process.isRunning()) {
          throw createLostPortFailure(node);
        }
      }
      if (connection != null || !(process.hasLostPort() || process.takeBindError())) {
        if (connection == null) {
          checkProcesses();
        }
        process.listProcesses();
        return connection;
      } else if (attempt == MAX_RESTART_ATTEMPTS) {
        throw createLostPortFailure(node);
      }
      repeatRestart(node);
    }
  }

  private void repeatRestart(int node) throws InterruptedException {
    changeNodeState(node, NodeState.KILLED);
    changeNodeState(node, NodeState.RUNNING);
  }

  private InconclusiveException createLostPortFailure(int node) {
    return new InconclusiveException(
        "node %d cannot restart, because one of its ports is in use; the target must listen with SO_REUSEADDR, in a process that its command starts%s"
            .formatted(node, getProcess(node).describeCommandAndLog()));
  }

  public TargetSpec getSpec() {
    return spec;
  }

  public int getNodeCount() {
    return processes.size();
  }

  private TargetProcess getProcess(int node) {
    return processes.get(node - 1);
  }

  public boolean hasRestarted() {
    return processes.stream().anyMatch(TargetProcess::hasRestarted);
  }

  public NodeState getNodeState(int node) {
    return getProcess(node).getState();
  }

  /** Returns the time since the latest start of {@code node}. */
  public Duration getUptime(int node) {
    return Duration.ofNanos(System.nanoTime() - startups.get(node - 1).getStartNanos());
  }

  public Disk getDisk(int node) {
    return getProcess(node).getDisk();
  }

  public long countDiskWrites() {
    return processes.stream().mapToLong(process -> process.getDisk().getWriteCount()).sum();
  }

  /** Steps the clock of {@code node} to the real time plus {@code offsetMillis}. */
  public void setClockOffset(int node, int offsetMillis) {
    // The step can end a sleep, or crash the node, before the next sample.
    clockMonitor.sampleNode(getProcess(node));
    getClock(node).setOffset(offsetMillis);
  }

  public WallClock getClock(int node) {
    return getProcess(node).getClock();
  }

  /**
   * Describes the observed channels between nodes that a campaign's partitions do not hold.
   * Requires the fault {@code partition}.
   */
  public List<String> listBypasses() {
    ConnectionRedirector redirector = Objects.requireNonNull(proxies).getRedirector();
    List<String> bypasses = new ArrayList<>(redirector.listBypasses());
    if (namesOnlyProxies && !redirector.listRedirectedPorts().isEmpty()) {
      bypasses.add(
          "direct connections to %s (use {addresses:NAME} instead of the proxy placeholders)"
              .formatted(String.join(" and ", redirector.listRedirectedPorts())));
    }
    return bypasses;
  }

  /** Returns null without both the fault {@code partition} and a proxy placeholder. */
  public @Nullable Network getNetwork() {
    return proxies == null ? null : proxies.getNetwork();
  }

  /**
   * Kills, pauses, resumes or restarts {@code node}. Waits until a signal has taken effect, but not
   * for a restart.
   */
  public void changeNodeState(int node, NodeState state) throws InterruptedException {
    TargetProcess process = getProcess(node);
    try {
      if (state == NodeState.KILLED) {
        process.killProcesses();
        if (proxies != null) {
          proxies.getNetwork().acceptKill(node);
          proxies.getRedirector().acceptKill(node);
        }
      } else if (state == NodeState.PAUSED) {
        process.pauseProcesses();
      } else if (process.getState() == NodeState.PAUSED) {
        process.resumeProcesses();
      } else {
        process.restartCommand();
        startups.set(node - 1, new ServerStartup(process));
      }
    } catch (IOException e) {
      throw new InconclusiveException(
          "cannot change the state of node %d to %s: %s"
              .formatted(node, EnumNames.formatName(state), e.getMessage()),
          e);
    }
  }

  /** Completes the power loss of {@code node}, which was killed. */
  public void dropUnsyncedData(int node) {
    // A call that was not followed may have synced data that the undo log would drop.
    checkInterception();
    try {
      getDisk(node).dropUnsyncedData();
    } catch (IOException | UncheckedIOException e) {
      throw new InconclusiveException("cannot revert the files of node " + node + ": " + e, e);
    }
  }

  /** Ends every fault. A stalled link is reset, not healed. */
  public void endFaults() throws InterruptedException {
    Network network = getNetwork();
    for (int node = 1; node <= getNodeCount(); node++) {
      for (int peer = 1; network != null && peer <= getNodeCount(); peer++) {
        if (network.hasStall(node, peer)) {
          network.resetLink(node, peer);
        }
      }
      getDisk(node).endHold();
      getClock(node).setOffset(0);
      if (getNodeState(node) != NodeState.RUNNING) {
        changeNodeState(node, NodeState.RUNNING);
      }
    }
  }

  public boolean hasActiveFault() {
    Network network = getNetwork();
    return processes.stream()
            .anyMatch(
                process ->
                    process.getState() != NodeState.RUNNING
                        || process.getDisk().hasHold()
                        || process.getClock().hasOffset())
        || (network != null && network.hasAnyStall());
  }

  /** Throws {@link TargetFailureException} if a node has exited although it was not killed. */
  public void checkProcesses() throws InterruptedException {
    checkInterception();
    for (int node = 1; node <= getNodeCount(); node++) {
      TargetProcess process = getProcess(node);
      if (process.getState() != NodeState.KILLED && !process.isRunning()) {
        if (!process.hasLostPort()) {
          if (!process.takeBindError()) {
            throw process.diagnoseCrash();
          }
          repeatRestart(node);
        } else if (getNodeCount() > 1) {
          // Other nodes may wait for this one. A single node's start is repeated by reconnectNode.
          throw createLostPortFailure(node);
        }
      }
    }
  }

  /** Like {@link #checkProcesses}, but first gives a node that is crashing the time to exit. */
  public void awaitPendingExits() throws InterruptedException {
    // One sample can miss the moment at which an exiting child wakes its parent.
    for (int pollCount = 0, idleCount = 0;
        pollCount < MAX_EXIT_POLL_COUNT && idleCount < 2;
        pollCount++) {
      Thread.sleep(1);
      idleCount = isIdle() ? idleCount + 1 : 0;
    }
    for (TargetProcess process : processes) {
      if (process.getState() != NodeState.KILLED && process.listProcesses().isEmpty()) {
        process.awaitExit(spec.stopTimeout());
      }
    }
    checkProcesses();
  }

  /**
   * Returns whether no thread of a node can run and no message is in flight, so that only a timer
   * or a client can cause progress.
   */
  public boolean isIdle() {
    Network network = getNetwork();
    long messageCount = network == null ? 0 : network.flushMessages();
    return processes.stream()
            .filter(process -> process.getState() == NodeState.RUNNING)
            .allMatch(TargetProcess::isIdle)
        && (network == null || network.flushMessages() == messageCount);
  }

  /**
   * Lists the live processes of all nodes. {@link #isIdle} and a kill start from the latest
   * listing.
   */
  public List<Long> listProcessIds() {
    return processes.stream()
        .flatMap(process -> process.listProcesses().stream())
        .map(ProcessStatus::pid)
        .toList();
  }

  public long measureMemoryBytes() {
    return processes.stream()
        .flatMap(process -> process.getKnownProcesses().stream())
        .mapToLong(ProcessStatus::readMemoryBytes)
        .sum();
  }

  /**
   * Returns the end of each node's standard output and standard error, under its number in steps
   * that {@code nodeMapping} maps to this deployment.
   */
  public String readLog(IntUnaryOperator nodeMapping) {
    if (getNodeCount() == 1) {
      return getProcess(1).readLog();
    }
    StringBuilder text = new StringBuilder();
    for (int node = 1; node <= getNodeCount(); node++) {
      int actualNode = nodeMapping.applyAsInt(node);
      String log = getProcess(actualNode).readLog();
      text.append("[node ")
          .append(node)
          .append(actualNode == node ? "" : ", started with {node} = " + actualNode)
          .append("]\n")
          .append(log)
          .append('\n');
    }
    return text.toString();
  }

  /** Makes {@code note} precede what each node logs from now on, until the next call. */
  public void markLogs(String note) {
    processes.forEach(process -> process.markLog(note));
  }

  public String readLog() {
    return readLog(IntUnaryOperator.identity());
  }

  /** Throws if a supervisor or the proxies have failed, so that the target is not blamed. */
  public void checkInterception() {
    processes.forEach(process -> process.getSupervisor().checkFailure());
    if (proxies != null) {
      proxies.getNetwork().checkProxies();
    }
  }

  public Path getDataDirectory(int node) {
    return getProcess(node).getDataDirectory();
  }

  /** Stops all nodes at once, so that their {@code stop_timeout}s overlap. */
  @Override
  public void close() {
    List<CompletableFuture<?>> stops = new ArrayList<>();
    for (TargetProcess process : processes.subList(1, processes.size())) {
      stops.add(
          CompletableFuture.runAsync(
              process::close,
              task -> new DaemonThreadFactory("node-stop").newThread(task).start()));
    }
    getProcess(1).close();
    stops.forEach(CompletableFuture::join);
    try {
      if (proxies != null) {
        proxies.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
