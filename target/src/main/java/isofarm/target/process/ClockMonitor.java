package isofarm.target.process;

import isofarm.base.UnattributedFailureException;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.UnsafeClockException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples the ready nodes of one target for what libfaketime cannot serve: signal handlers and
 * absolute wall-clock timers. All instances run the same program, so a sample of one node holds for
 * all. Thread-safe.
 */
final class ClockMonitor {
  private static final long POLL_MILLIS = 50;
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreadFactory("clock-monitor"));

  /**
   * The programs of a node's servers, and the mask of the signals that their processes handled at
   * readiness, as a JVM or a wrapping script does.
   */
  private record Servers(Set<String> executables, long initialSignals) {}

  private final Map<TargetProcess, Servers> serversByNode = new ConcurrentHashMap<>();
  private final boolean allowsSignalSafety;
  private boolean isPolling;
  private volatile boolean hasSignalHandler;
  private volatile @Nullable String timerFunction;

  /** {@code allowsSignalSafety} is whether the timeouts permit steps of whole seconds. */
  ClockMonitor(boolean allowsSignalSafety) {
    this.allowsSignalSafety = allowsSignalSafety;
  }

  /** Samples {@code node}, whose listening processes are {@code servers}, until it is stopped. */
  void addNode(TargetProcess node, List<ProcessStatus> servers) {
    Set<String> executables =
        servers.stream().map(ProcessStatus::readExecutable).collect(Collectors.toSet());
    long signals = readServerSignals(executables, node.listProcesses());
    serversByNode.put(node, new Servers(executables, signals));
    startPolling();
  }

  private synchronized void startPolling() {
    if (!isPolling && !serversByNode.isEmpty()) {
      isPolling = true;
      var unused = POLLER.schedule(this::pollNodes, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Samples one node, so that the cost does not grow with the number of instances. */
  private void pollNodes() {
    serversByNode.keySet().removeIf(TargetProcess::isStopped);
    List<TargetProcess> nodes = List.copyOf(serversByNode.keySet());
    try {
      if (!nodes.isEmpty()) {
        sampleNode(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
      }
    } finally {
      synchronized (this) {
        isPolling = false;
        startPolling();
      }
    }
  }

  /** Does nothing unless {@code node} was added. */
  void sampleNode(TargetProcess node) {
    Servers servers = serversByNode.get(node);
    if (servers == null) {
      return;
    }
    List<ProcessStatus> members = node.listCurrentProcesses();
    if (WallClock.hasNewUnsafeSignal(
        servers.initialSignals(), readServerSignals(servers.executables(), members))) {
      hasSignalHandler = true;
    }
    for (ProcessStatus member : members) {
      String function = WallClockTimers.findTimerFunction(member.pid());
      // A wrapper such as timeout(1) has a timer too.
      if (function != null && member.runsAny(servers.executables())) {
        timerFunction = function;
      }
    }
  }

  private static long readServerSignals(Set<String> executables, List<ProcessStatus> members) {
    long signals = 0;
    for (ProcessStatus member : members) {
      // The second test excludes the handlers of a program that the process has executed meanwhile.
      if (member.runsAny(executables)) {
        long memberSignals = member.readHandledSignals();
        signals |= member.runsAny(executables) ? memberSignals : 0;
      }
    }
    return signals;
  }

  /**
   * Returns whether a server has installed a handler after readiness that later starts can serve.
   */
  boolean needsSignalSafeClock() {
    return hasSignalHandler && allowsSignalSafety;
  }

  static boolean lacksSignalSafety(List<TargetProcess> nodes) {
    return nodes.stream().anyMatch(node -> !node.getClock().isSignalSafe());
  }

  /**
   * Called before a failure of the instance with {@code nodes} is reported.
   *
   * @throws UnsafeClockException if a repetition on a new instance shows who caused the failure
   * @throws UnattributedFailureException if libfaketime can cause it on every instance
   */
  void checkFailure(List<TargetProcess> nodes) {
    nodes.forEach(this::sampleNode);
    if (hasSignalHandler && lacksSignalSafety(nodes)) {
      throw allowsSignalSafety
          ? new UnsafeClockException()
          : new UnattributedFailureException(
              "the target failed after it had installed a signal handler; "
                  + WallClock.UNSAFE_HANDLER_MESSAGE);
    }
    String function = timerFunction;
    if (function != null && nodes.stream().anyMatch(node -> node.getClock().hasDeviated())) {
      throw new UnattributedFailureException(
          "the target failed with a CLOCK_REALTIME timer of %s, whose absolute deadlines do not follow the fault clock; use CLOCK_MONOTONIC, or remove clock from faults"
              .formatted(function));
    }
  }
}
