package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.NO_DEADLINE;
import static isofarm.sandbox.time.Nanos.SECOND;

import com.sun.jna.Platform;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.guest.GuestNode;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.guest.Refusals;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.network.Link;
import isofarm.sandbox.preempt.Locations;
import isofarm.sandbox.preempt.Preemptions;
import isofarm.sandbox.snapshot.Snapshot;
import isofarm.sandbox.spin.YieldPoint;
import isofarm.sandbox.time.VirtualClock;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One instance: nodes that share a virtual clock, a network and a private file system.
 *
 * <p>Nodes execute only during the {@code run} methods. Any thread may use a sandbox, one at a
 * time; {@link #close} may be called at any time. After a {@link SandboxException} or an {@link
 * InterruptedException}, only {@link #close} works. Times are virtual nanoseconds since creation.
 */
public final class Sandbox implements AutoCloseable {
  /** The guest path of an empty directory for the nodes' data. It is held in memory. */
  public static final Path DATA_ROOT = PrivateMounts.DATA_ROOT;

  private static final int MAX_ATTEMPT_COUNT = 20;

  private final TracerThread tracerThread;
  private final Supervisor supervisor;
  private final Machine machine;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Increases whenever the existing connections become invalid. */
  private final AtomicInteger generationCount = new AtomicInteger();

  private @Nullable Snapshot snapshot;

  private Sandbox(TracerThread tracerThread, Supervisor supervisor) {
    this.tracerThread = tracerThread;
    this.supervisor = supervisor;
    machine = supervisor.machine;
  }

  /** Throws {@link SandboxUnavailableException} if the platform cannot run a sandbox. */
  public static Sandbox create(SandboxOptions options) {
    if (!Platform.isLinux() || !Platform.ARCH.equals("x86-64")) {
      throw new SandboxUnavailableException(
          "the sandbox needs Linux on x86-64, but this is "
              + System.getProperty("os.name")
              + " on "
              + Platform.ARCH);
    }
    TracerThread tracerThread = new TracerThread();
    AtomicReference<Supervisor> supervisor = new AtomicReference<>();
    try {
      tracerThread.runUnchecked(
          () -> supervisor.set(new Supervisor(options, tracerThread::isCancelled)));
    } catch (RuntimeException | LinkageError e) {
      tracerThread.stopThread(() -> {});
      throw e instanceof SandboxException known
          ? known
          : new SandboxUnavailableException("the sandbox cannot start (" + e + ")");
    }
    return new Sandbox(tracerThread, Objects.requireNonNull(supervisor.get()));
  }

  /** Runs a trivial program in a sandbox, and returns the reason if that is impossible. */
  public static Optional<String> findUnavailabilityCause() {
    try (Sandbox sandbox = create(SandboxOptions.ofSeed(0))) {
      Node node =
          sandbox.addNode(
              new NodeOptions(
                  List.of("/bin/sh", "-c", "exit 7"), Map.of(), DATA_ROOT, bytes -> {}));
      node.start();
      sandbox.runUntil(() -> !node.isRunning(), SECOND);
      return node.getExitCode().equals(OptionalInt.of(7))
          ? Optional.empty()
          : Optional.of(
              "/bin/sh did not run in the sandbox; its exit code is " + node.getExitCode());
    } catch (SandboxException | IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.of("the test of the sandbox was interrupted");
    }
  }

  /** Runs {@code script} on fresh sandboxes until one of them learns no yield point. */
  public static <T> ReproducibleRun<T> runReproducibly(SandboxOptions options, Script<T> script)
      throws IOException, InterruptedException {
    SandboxOptions current = options;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try (Sandbox sandbox = create(current)) {
        T value = sandbox.runScript(script);
        if (sandbox.getLearnedYieldPoints().isEmpty()) {
          return new ReproducibleRun<>(value, sandbox.getTraceHash(), current.yieldPoints());
        }
        current = current.withYieldPoints(sandbox.getLearnedYieldPoints());
      }
    }
    throw new UnsupportedTargetException(
        "a target with a new spin loop in each of " + MAX_ATTEMPT_COUNT + " runs");
  }

  /** Returns the path through which the caller reaches the absolute {@code guestPath}. */
  public Path getHostPath(Path guestPath) {
    return machine.init.getHostPath(guestPath);
  }

  /**
   * Copies a directory of the host to the new or empty {@code guestDirectory}. The sorted order
   * makes the inode numbers and the order of the entries reproducible.
   */
  public void copyDirectory(Path hostDirectory, Path guestDirectory) throws IOException {
    Path target = getHostPath(guestDirectory);
    try (Stream<Path> paths = Files.walk(hostDirectory)) {
      for (Path path : paths.sorted().toList()) {
        Files.copy(
            path,
            target.resolve(hostDirectory.relativize(path)),
            LinkOption.NOFOLLOW_LINKS,
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** Makes the wall clocks of the nodes that are added later start {@code nanos} later. */
  public void setWallClockOffset(long nanos) {
    machine.wallClockOffset = nanos;
  }

  /** Makes the ids of all later processes and threads {@code count} higher. */
  public void skipProcessIds(int count) {
    tracerThread.runUnchecked(() -> machine.init.skipProcessIds(count));
  }

  /**
   * Keeps the executions of cases of formats 4 and 5: access times are constant, a power loss among
   * several nodes restarts no monotonic clock, and only a program named java is a Java launcher.
   */
  public void useOlderBehavior() {
    machine.usesOlderBehavior = true;
  }

  /** Adds a node without starting it. Nodes are numbered from 1. */
  public Node addNode(NodeOptions options) {
    return new Node(
        supervisor, tracerThread, new GuestNode(machine, machine.nodes.size() + 1), options);
  }

  public Link getLink(Node source, Node destination) {
    return machine.network.getLink(source.getNumber(), destination.getNumber());
  }

  /** Connects to 127.0.0.1:{@code port}. The connection crosses no link. */
  public Connection openConnection(int port) throws ConnectException {
    int generation = generationCount.get();
    return new Connection(machine.network, port, () -> generationCount.get() == generation);
  }

  /** See {@link isofarm.sandbox.network.Network#listExternalPorts}. */
  public List<Integer> listExternalPorts() {
    return machine.network.listExternalPorts();
  }

  public Refusals getRefusals() {
    return machine.refusals;
  }

  /** Called when a node serves a client for the first time after a start or restart. */
  public void recordReadiness(int nodeNumber) {
    machine.refusals.recordReadiness(nodeNumber);
    machine.nodes.stream()
        .filter(node -> node.number == nodeNumber)
        .forEach(GuestNode::recordReadiness);
  }

  public long getNanos() {
    return machine.clock.getTime() - VirtualClock.START_TIME;
  }

  /**
   * Runs the nodes until {@code condition} holds. It is evaluated on the tracer thread: at entry,
   * whenever no thread is runnable, and once per virtual millisecond.
   *
   * @param deadlineNanos Long.MAX_VALUE for none
   * @return false at the deadline; without one, when every thread is blocked forever
   */
  public boolean runUntil(BooleanSupplier condition, long deadlineNanos)
      throws InterruptedException {
    long deadline =
        deadlineNanos > NO_DEADLINE - VirtualClock.START_TIME
            ? NO_DEADLINE
            : VirtualClock.START_TIME + deadlineNanos;
    try {
      return tracerThread.runOperation(() -> supervisor.runUntil(condition, deadline));
    } catch (IOException e) {
      throw new SandboxException("the sandbox failed: " + e, e);
    }
  }

  /** Runs until {@link #isIdle}; returns false at the deadline. */
  public boolean runUntilIdle(long deadlineNanos) throws InterruptedException {
    return runUntil(supervisor::isIdle, deadlineNanos);
  }

  public void runFor(long nanos) throws InterruptedException {
    runUntil(() -> false, getNanos() + nanos);
  }

  /**
   * Whether only a timer or the caller can make a thread run. Every thread is then blocked or
   * paused, and no sync or undelayed packet is in progress.
   */
  public boolean isIdle() {
    return supervisor.isIdle();
  }

  /** Returns Long.MAX_VALUE if there is no timer. */
  public long getNextTimerNanos() {
    long time = machine.clock.getNextTimerTime();
    return time == NO_DEADLINE ? Long.MAX_VALUE : time - VirtualClock.START_TIME;
  }

  /** Runs {@code script} on the tracer thread, which saves two context switches for each run. */
  public <T extends @Nullable Object> T runScript(Script<T> script)
      throws IOException, InterruptedException {
    return tracerThread.runOperation(() -> script.run(this));
  }

  /**
   * Replaces the seed. A choice depends on the seed, the thread or link that it concerns, and the
   * number of that one's choices since this call. So a call before each step keys them by step.
   */
  public void setSeed(long seed) {
    machine.choices.setSeed(seed);
  }

  /**
   * Saves the whole instance, which can continue afterwards, and returns the bytes that this
   * occupies. A sandbox has at most one snapshot.
   *
   * @throws SnapshotException if the instance has state that cannot be saved
   */
  public long takeSnapshot() {
    if (snapshot != null) {
      throw new IllegalStateException("the sandbox has a snapshot already");
    }
    tracerThread.runUnchecked(() -> snapshot = supervisor.takeSnapshot());
    return Objects.requireNonNull(snapshot).getByteCount();
  }

  /**
   * Kills all nodes, so that a sandbox that waits for {@link #restoreSnapshot} holds little but its
   * snapshot.
   */
  public void killNodes() {
    generationCount.incrementAndGet();
    tracerThread.runUnchecked(supervisor::killNodes);
  }

  /**
   * Returns to the state of {@link #takeSnapshot}, on a core that the caller may use. The nodes and
   * disks of that time are valid again, and all connections are closed.
   *
   * @throws SnapshotException if the nodes have made a change that cannot be undone
   */
  public void restoreSnapshot() {
    Snapshot saved = Objects.requireNonNull(snapshot, "the sandbox has no snapshot");
    generationCount.incrementAndGet();
    BitSet allowedCores = supervisor.affinity.readAllowedCores();
    tracerThread.runUnchecked(() -> supervisor.restoreSnapshot(saved, allowedCores));
  }

  public Preemptions getPreemptions() {
    return supervisor.preemptions;
  }

  public Locations getLocations() {
    return supervisor.locations;
  }

  /** Returns a hash of all intercepted calls, their times, and the data of sockets and pipes. */
  public long getTraceHash() {
    return machine.trace.getHash();
  }

  /** Returns the number of intercepted calls and yields, a reproducible measure of a run's cost. */
  public long getEventCount() {
    return machine.trace.getEventCount();
  }

  /** Returns the number of ptrace stops, which dominate the cost of a run. */
  public long getStopCount() {
    return machine.tracer.getStopCount();
  }

  /** Returns the user CPU time of the guests' living processes. */
  public long measureCpuNanos() {
    return machine.processes.getProcesses().stream()
        .flatMap(process -> process.threads.stream().limit(1))
        .mapToLong(thread -> ProcFiles.readProcessCpuNanos(thread.tracee.hostTid))
        .sum();
  }

  /** Returns the memory of the guests' processes, and of the files that they have written. */
  public long measureMemoryBytes() {
    File files = getHostPath(DATA_ROOT).toFile();
    return files.getTotalSpace()
        - files.getFreeSpace()
        + machine.processes.getProcesses().stream()
            .flatMap(process -> process.threads.stream().limit(1))
            .mapToLong(thread -> ProcFiles.readAnonymousBytes(thread.tracee.hostTid))
            .sum();
  }

  /** Returns the given and the learned yield points, sorted. */
  public List<YieldPoint> listYieldPoints() {
    return supervisor.breakpoints.listPoints();
  }

  /**
   * Returns the yield points that this run has added. If there is one, the run has depended on real
   * time, and must be repeated with them to be reproducible.
   */
  public Set<YieldPoint> getLearnedYieldPoints() {
    return supervisor.breakpoints.getLearnedPoints();
  }

  /** Kills all processes and waits for them, which also discards the instance's files. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      tracerThread.stopThread(supervisor::close);
    }
  }
}
