package isofarm.coordinator.leader;

import com.fasterxml.jackson.core.JsonProcessingException;
import isofarm.api.ApiException;
import isofarm.api.ApiLimits;
import isofarm.api.ErrorCode;
import isofarm.api.status.Member;
import isofarm.base.Json;
import isofarm.base.TimeSource;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.CommandResult;
import isofarm.coordinator.command.LogEntry;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.state.SchedulingPolicy;
import isofarm.coordinator.state.StateMachine;
import isofarm.coordinator.state.StateView;
import isofarm.replication.BlobHash;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaStatus;
import isofarm.replication.ReplicationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Typed access to the state machine through its replica. */
public final class ReplicatedState {
  /** A leader that has committed no tick for this long may have been deposed. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  /** A pause of the leader adds at most this to the cluster clock, so that no worker expires. */
  private static final long MAX_STEP_MILLIS = 5_000;

  private final TimeSource clock;
  private final Timeouts timeouts;
  private final Executor scheduler;
  private long lastStepMillis;
  private final Replica replica;
  private final StateMachine machine;
  private final ClusterConfig config;
  private volatile Confirmation confirmation = new Confirmation(-1, 0);

  private final RollbackDetector rollbacks = new RollbackDetector(this);
  private volatile String membersHeader = "";

  private record Confirmation(long term, long nanos) {}

  /** {@code scheduler} must run its tasks one at a time, in the order of their submission. */
  public ReplicatedState(
      Replica replica,
      StateMachine machine,
      ClusterConfig config,
      TimeSource clock,
      Timeouts timeouts,
      Executor scheduler) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.timeouts = timeouts;
    this.replica = replica;
    this.machine = machine;
    this.config = config;
  }

  public Replica getReplica() {
    return replica;
  }

  public RollbackDetector getRollbacks() {
    return rollbacks;
  }

  TimeSource getClock() {
    return clock;
  }

  /** Returns the scheduler thread, which makes all decisions. Its tasks must not block. */
  Executor getScheduler() {
    return scheduler;
  }

  Timeouts getTimeouts() {
    return timeouts;
  }

  /** Returns the bounded time since the previous call. */
  synchronized long takeElapsedMillis() {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(clock.getNanos());
    long stepMillis = nowMillis - lastStepMillis;
    lastStepMillis = nowMillis;
    return Math.min(stepMillis, Math.min(MAX_STEP_MILLIS, timeouts.lease().toMillis() / 4));
  }

  <T> T readScheduling(Function<SchedulingPolicy, T> query) {
    return readLocal(view -> query.apply(view.getScheduling(timeouts)));
  }

  /** Commits {@code commands}, which have no result. */
  CompletableFuture<Void> submitCommands(List<Command> commands) {
    return CompletableFuture.allOf(
        commands.stream()
            .map(command -> submitCommand(command, Object.class))
            .toArray(CompletableFuture<?>[]::new));
  }

  StateMachine getMachine() {
    return machine;
  }

  /** Returns the local file of a blob, after repairing it from a peer if necessary. */
  public Path fetchBlob(String hash) throws IOException {
    try {
      return replica.fetchBlob(new BlobHash(hash));
    } catch (ReplicationException.BlobNotFound e) {
      if (e.isLost()) {
        // A retryable error would block the slot that needs the blob, and mark its worker offline.
        throw ApiException.forLostBlob(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  String stageBytes(byte[] content) throws IOException {
    return replica.stageBlob(new ByteArrayInputStream(content)).hex();
  }

  /** Reads this replica's state, which can be stale. */
  public <T> T readLocal(Function<StateView, T> query) {
    return machine.readState(query);
  }

  /** Waits until the local state includes every command that was acknowledged before this call. */
  public void awaitReadBarrier() {
    replica.submitReadBarrier().join();
  }

  public <T> CompletableFuture<T> submitCommand(Command command, Class<T> resultType) {
    return submitCommand(command, List.of(), resultType);
  }

  /**
   * Commits {@code command} after making {@code blobs} durable on a majority. The future completes
   * on the scheduler thread, so that no dependent stage delays the thread that applies the log.
   */
  <T> CompletableFuture<T> submitCommand(Command command, List<String> blobs, Class<T> resultType) {
    // Replicating blobs can take any time, which would delay the step.
    long elapsedMillis = blobs.isEmpty() ? takeElapsedMillis() : 0;
    byte[] entry;
    try {
      entry =
          Json.MAPPER.writeValueAsBytes(
              new LogEntry(LogEntry.FORMAT, clock.getWallTime(), elapsedMillis, command));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    ApiLimits.requireWithinLimit(entry.length, Replica.MAX_COMMAND_BYTES);
    CompletableFuture<byte[]> result =
        blobs.isEmpty()
            ? replica.submitCommand(entry)
            : replica.submitCommand(entry, blobs.stream().distinct().map(BlobHash::new).toList());
    return result
        .whenCompleteAsync((unusedBytes, unusedFailure) -> {}, scheduler)
        .thenApply(bytes -> parseResult(bytes, resultType));
  }

  /** Records that a command submitted at {@code nanos} in {@code term} was committed. */
  void confirmLeadership(long term, long nanos) {
    rollbacks.recordLeadership(term);
    confirmation = new Confirmation(term, nanos);
  }

  /** Throws unless the recovery gate is open. */
  public ReplicaStatus requireOpen() {
    ReplicaStatus status = replica.getStatus();
    if (!status.isOpen()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "replica " + status.id() + " is closed: " + status.waitingFor());
    }
    return status;
  }

  /**
   * Throws unless this replica leads and has applied every command of earlier terms, and returns
   * its term.
   */
  public long requireLeader() {
    ReplicaStatus status = requireOpen();
    Confirmation last = confirmation;
    if (!status.isOpenLeader()
        || last.term() != status.term()
        || clock.getNanos() - last.nanos() > CONFIRMATION_TIMEOUT.toNanos()) {
      throw new ApiException(
          ErrorCode.NOT_LEADER, "replica " + status.id() + " is not the leader of a majority");
    }
    return status.term();
  }

  /** Throws unless this replica has led without interruption since {@code term}. */
  public void confirmTerm(long term) {
    awaitReadBarrier();
    ReplicaStatus status = requireOpen();
    if (!status.isOpenLeader() || status.term() != term) {
      throw new ApiException(
          ErrorCode.NOT_LEADER, "replica " + status.id() + " no longer leads term " + term);
    }
  }

  /** Returns the value of {@link isofarm.api.CoordinatorClient#MEMBERS_HEADER}, without a lock. */
  public String getMembersHeader() {
    return membersHeader;
  }

  void updateMembersHeader() {
    ReplicaStatus status = replica.getStatus();
    Map<String, URI> endpoints = listEndpoints(status);
    membersHeader =
        status.members().stream()
            .flatMap(peer -> Stream.ofNullable(endpoints.get(peer.id())))
            .map(URI::toString)
            .collect(Collectors.joining(","));
  }

  /** Returns the endpoint of the leader that this replica knows. */
  public @Nullable URI findLeader() {
    ReplicaStatus status = replica.getStatus();
    return status.leaderId() == null ? null : listEndpoints(status).get(status.leaderId());
  }

  /** Returns the members' endpoints. A membership change overrides an outdated configuration. */
  Map<String, URI> listEndpoints(ReplicaStatus status) {
    Map<String, URI> endpoints = new TreeMap<>(readLocal(StateView::listEndpoints));
    for (Member member : config.members()) {
      if (status.members().contains(ClusterConfig.convertToPeer(member))
          || !endpoints.containsKey(member.id())) {
        endpoints.put(member.id(), config.formatEndpoint(member));
      }
    }
    return endpoints;
  }

  private static <T> T parseResult(byte[] bytes, Class<T> resultType) {
    try {
      CommandResult<T> result =
          Json.MAPPER.readValue(
              bytes,
              Json.MAPPER
                  .getTypeFactory()
                  .constructParametricType(CommandResult.class, resultType));
      return result.getOrThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
