package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.TargetSpec;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.sandbox.core.CoreFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of one instance, native or sandboxed, and the state that each is expected to be in. */
public interface Deployment extends FaultController, AutoCloseable {
  /** Precedes the output of each restart in the log. */
  String RESTART_NOTE = "[restarted by isofarm]";

  TargetSpec getSpec();

  TargetClock getClock();

  ExcuseCounter getExcuses();

  /**
   * Returns the seed that, with the clients' requests, fixes the execution; none if it is native.
   */
  default OptionalInt getSeed() {
    return OptionalInt.empty();
  }

  /** Returns the spin loops that a sandbox knows, which a repetition of its seed needs. */
  default List<String> listYieldPoints() {
    return List.of();
  }

  /** Makes a sandbox derive its next choices from its seed and {@code key}. */
  default void setChoiceKey(long key) {}

  /**
   * Lets a running node make the outputs that {@code kill} counts, and then ends its processes. Its
   * state stays {@code RUNNING} until it is changed. Only the sandbox can do that.
   */
  default void deferKill(Action.Kill kill) {
    throw new InvalidInputException("the field 'after_output_count' needs the sandbox");
  }

  /** Returns whether {@code node} has had a {@link #deferKill} since its state was last KILLED. */
  default boolean hasDeferredKill(int node) {
    return false;
  }

  /**
   * Returns whether {@code node} {@link #hasDeferredKill}, and has made the outputs that it counts.
   */
  default boolean hasReachedKill(int node) {
    return false;
  }

  /** Returns the hash of the execution so far, or null if its seed does not reproduce it. */
  default @Nullable String getTraceHash() {
    return null;
  }

  /** Returns null if the deployment is native. */
  default @Nullable Preemptor getPreemptor() {
    return null;
  }

  /**
   * Returns the result of {@code connector} once {@code node} is ready after its first start.
   *
   * @throws InconclusiveException if a node exits or {@code start_timeout} passes
   */
  <T> T connectNode(int node, ServerConnector<T> connector) throws InterruptedException;

  /**
   * Called once all nodes are ready for the first time.
   *
   * @throws isofarm.base.InvalidInputException if a fault does not apply to this target
   */
  void finishStart();

  /**
   * Returns the result of {@code connector} once {@code node} is ready after a restart, or null
   * after {@code timeout}.
   *
   * @throws TargetFailureException if the node exits
   */
  <T> @Nullable T reconnectNode(int node, ServerConnector<T> connector, Duration timeout)
      throws InterruptedException;

  /**
   * Returns whether the host lacked space for the nodes' files. An injected error does not count.
   */
  boolean hadFullDisk();

  /** Returns the time since the latest start of {@code node}. */
  Duration getUptime(int node);

  /**
   * Returns whether no thread of a node can run and no message is in flight, so that only a timer
   * or a client can cause progress.
   */
  boolean isIdle();

  /**
   * Waits up to {@code timeoutNanos} for input on any transport, and may return without it.
   *
   * @param elapsedNanos how long the caller has waited already
   */
  void awaitClientInput(long elapsedNanos, long timeoutNanos) throws InterruptedException;

  /** Throws {@link TargetFailureException} if a node has exited although it was not killed. */
  void checkProcesses() throws InterruptedException;

  /** Like {@link #checkProcesses}, but first gives a node that is crashing the time to exit. */
  void awaitPendingExits() throws InterruptedException;

  /** Throws if isofarm's own interception has failed, so that the target is not blamed. */
  void checkInterception();

  /**
   * Throws {@link InconclusiveException} if the interception can explain a failure of the target.
   */
  void checkInterruptions();

  /** See {@link StartSeed#skipsProbes}. */
  default boolean skipsProbes() {
    return false;
  }

  /** Returns whether each node of a cluster has yet to commit the probe that ends its start. */
  default boolean needsProbes() {
    return true;
  }

  /** Returns whether the nodes come from a snapshot. */
  default boolean isRestored() {
    return false;
  }

  /**
   * Called after an exact replay. All replays with one {@code replayKey} must have one trace,
   * restored or not.
   */
  default void recordReplay(long replayKey) {}

  /**
   * Returns whether the nodes have been saved or restored, either of which could change their
   * behavior.
   */
  default boolean hasSnapshot() {
    return false;
  }

  /** Called after a failure that a real start does not have. The snapshot is not used again. */
  default void rejectSnapshot() {}

  default RefusedFeatures getRefusedFeatures() {
    return RefusedFeatures.NONE;
  }

  /** Lists the host's identifiers of the live processes. A kill starts from the latest listing. */
  List<Long> listProcessIds();

  long measureMemoryBytes();

  /**
   * Writes a core file of each live process in {@code directory}. The processes then continue.
   * Natively, that needs {@link Targets#openTargetForCores}.
   */
  List<CoreFile> writeCores(Path directory) throws IOException, InterruptedException;

  /** Returns whether {@code node} has ended by itself. */
  boolean hasExited(int node);

  /** Returns whether any process has died of a memory fault, which only a sandbox sees. */
  default boolean hasMemoryFault() {
    return false;
  }

  /**
   * Lets time pass, and returns whether a node's command outlives the memory fault of one of its
   * processes. A native run does not notice such a fault.
   */
  default boolean survivesMemoryFault() throws InterruptedException {
    return false;
  }

  /** Returns the host's path of {@code {data_dir}}. */
  Path getDataDirectory(int node);

  /** Makes {@code note} precede what each node logs from now on, until the next call. */
  void markLogs(String note);

  /** Returns {@link UnaryOperator#identity} if the target has no secret. */
  UnaryOperator<String> getSecretMask();

  /** Waits until {@link #getSanitizerReports} covers what the nodes have begun to print. */
  void awaitOutput() throws InterruptedException;

  /** Returns the distinct reports of all starts of {@code node}. Called after each statement. */
  List<TargetFailure.Crash> getSanitizerReports(int node);

  /** Returns the end of the standard output and standard error of {@code node}. */
  String readNodeLog(int node);

  /**
   * Returns indented lines for an error message: the command line and the last lines of the log.
   */
  String describeCommandAndLog(int node);

  /**
   * Returns each node's log, under its number in steps that {@code nodeMapping} maps to this
   * deployment.
   */
  default String readLog(IntUnaryOperator nodeMapping) {
    if (getNodeCount() == 1) {
      return readNodeLog(1);
    }
    StringBuilder text = new StringBuilder();
    for (int node = 1; node <= getNodeCount(); node++) {
      int actualNode = nodeMapping.applyAsInt(node);
      text.append("[node ")
          .append(node)
          .append(actualNode == node ? "" : ", started with {node} = " + actualNode)
          .append("]\n")
          .append(readNodeLog(actualNode))
          .append('\n');
    }
    return text.toString();
  }

  default String readLog() {
    return readLog(IntUnaryOperator.identity());
  }

  /** Returns lines that follow an error message. The cause is often in another node's log. */
  default String describeCommandsAndLogs() {
    return IntStream.rangeClosed(1, getNodeCount())
        .mapToObj(
            node ->
                (getNodeCount() == 1 ? "" : "\nnode " + node + ":") + describeCommandAndLog(node))
        .collect(Collectors.joining());
  }

  /** Stops all nodes and removes their directories. */
  @Override
  void close();
}
