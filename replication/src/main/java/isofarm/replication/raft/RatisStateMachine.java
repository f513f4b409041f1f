package isofarm.replication.raft;

import isofarm.base.DurableFiles;
import isofarm.replication.state.LogCodec;
import isofarm.replication.state.Outcome;
import isofarm.replication.state.ReplicatedState;
import isofarm.replication.storage.AppliedEntryFile;
import isofarm.replication.storage.CommitIndexFile;
import isofarm.replication.storage.DataDirectory;
import isofarm.replication.storage.SnapshotFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects Ratis to the {@link ReplicatedState} and its snapshots.
 *
 * <p>The monitor keeps the state, the applied index and the snapshot directory consistent.
 */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisStateMachine.class);
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(5);
  private static final long RELOAD_TIMEOUT_SECONDS = 60;

  private final ReplicatedState state;
  private final DataDirectory directory;
  private final LogDirectorySync directorySync;
  private final SnapshotStorage snapshots;
  private final CommitIndexFile commitIndexFile;
  private final AppliedEntryFile appliedEntryFile;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Incomplete from the arrival of a leader's snapshot until it is loaded. */
  private volatile CompletableFuture<Void> reload = CompletableFuture.completedFuture(null);

  private volatile boolean hasDiscardedEntries;
  private LogEntryProto appliedMembership = LogEntryProto.getDefaultInstance();
  private @Nullable LogEntryProto notifiedMembership;
  private long nextSnapshotNanos = System.nanoTime();

  RatisStateMachine(ReplicatedState state, DataDirectory directory, LogDirectorySync directorySync)
      throws IOException {
    this.commitIndexFile = new CommitIndexFile(directory);
    this.appliedEntryFile = new AppliedEntryFile(directory);
    this.state = state;
    this.directory = directory;
    this.directorySync = directorySync;
    this.snapshots = new SnapshotStorage(directory.getSnapshotDirectory());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    RatisInternals.replaceVoteFile(
        storage, new VoteFile(storage.getMetadataFile(), this::recordFailure));
    loadLatestSnapshot();
  }

  /**
   * Applies nothing after a failure. An exception would deadlock with a concurrent close of the
   * server (RATIS-2731), so the future reports the failure.
   */
  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    Throwable earlierFailure = failure.get();
    if (earlierFailure != null) {
      return CompletableFuture.failedFuture(earlierFailure);
    }
    LogEntryProto entry = transaction.getLogEntry();
    ByteString batch = entry.getStateMachineLogEntry().getLogData();
    try {
      if (appliedMembership.getConfigurationEntry().getPeersCount() == 1) {
        commitIndexFile.raiseIndex(entry.getIndex());
      }
      appliedEntryFile.raiseEntry(entry.getTerm(), entry.getIndex());
      List<Outcome> outcomes =
          LogCodec.readBatch(batch.newInput()).stream().map(state::applyCommand).toList();
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      bytesSinceSnapshot.addAndGet(batch.size());
      return CompletableFuture.completedFuture(new BatchOutcomes(outcomes));
    } catch (IOException | RuntimeException | Error e) {
      recordFailure(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public synchronized void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto membership) {
    // Ratis also reports the leader's latest, possibly uncommitted membership with a snapshot.
    notifiedMembership =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(membership)
            .build();
  }

  @Override
  public synchronized void notifyTermIndexUpdated(long term, long index) {
    if (notifiedMembership != null && notifiedMembership.getIndex() == index) {
      appliedMembership = notifiedMembership;
    }
    super.notifyTermIndexUpdated(term, index);
  }

  /**
   * Ratis repeats a failed attempt after every entry, so attempts pause after one. A failed server
   * writes no snapshot, because its state may include a part of the next entry.
   */
  @Override
  public synchronized long takeSnapshot() {
    TermIndex lastEntry = getLastAppliedTermIndex();
    if (System.nanoTime() - nextSnapshotNanos < 0
        || !reload.isDone()
        || failure.get() != null
        || lastEntry.getIndex() < RaftLog.LEAST_VALID_LOG_INDEX) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      snapshots.replaceLatest(
          SnapshotFile.writeSnapshot(
              directory.getSnapshotDirectory(), lastEntry, appliedMembership, state::writeState));
    } catch (IOException e) {
      LOGGER.warn("cannot write a snapshot: {}", e.toString());
      nextSnapshotNanos = System.nanoTime() + SNAPSHOT_RETRY_DELAY.toNanos();
      return RaftLog.INVALID_LOG_INDEX;
    }
    bytesSinceSnapshot.set(0);
    return lastEntry.getIndex();
  }

  /** Returns the latest snapshot, after replacing it if it is missing or corrupt. */
  synchronized SnapshotInfo getVerifiedSnapshot() throws IOException {
    SnapshotFile latest = snapshots.getLatestFile();
    boolean intact = latest != null && Files.exists(latest.path()) && latest.isIntact();
    if (!intact && takeSnapshot() == RaftLog.INVALID_LOG_INDEX) {
      throw new IOException("there is no intact snapshot, and none can be written now");
    }
    return Objects.requireNonNull(snapshots.getLatestSnapshot());
  }

  void deleteIncomingSnapshots() throws IOException {
    FileUtils.deleteFully(directory.getIncomingSnapshotDirectory());
  }

  /** Ratis calls this before it publishes a leader's snapshot, which it does not fsync. */
  @Override
  public synchronized void pause() {
    try {
      DurableFiles.syncTree(directory.getIncomingSnapshotDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    hasDiscardedEntries = true;
    reload = new CompletableFuture<>();
  }

  @Override
  public void reinitialize() throws IOException {
    DurableFiles.syncPath(directory.getGroupDirectory());
    loadLatestSnapshot();
    reload.complete(null);
  }

  /** Waits until a leader's snapshot is loaded. Ratis loses a second one that arrives earlier. */
  void awaitReload() {
    reload.copy().orTimeout(RELOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private synchronized void loadLatestSnapshot() throws IOException {
    List<SnapshotFile> files = SnapshotFile.listSnapshots(directory.getSnapshotDirectory());
    if (files.isEmpty()) {
      return;
    }
    SnapshotFile snapshot = files.get(0);
    if (!snapshot.isIntact()) {
      throw new IOException(snapshot.path() + " has a wrong checksum");
    }
    appliedMembership = snapshot.readSnapshot(state::readState);
    setLastAppliedTermIndex(snapshot.lastEntry());
    snapshots.replaceLatest(snapshot);
    bytesSinceSnapshot.set(0);
  }

  /** Ratis calls this before each fsync of the log, and waits for the result. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      directorySync.syncSegments();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    hasDiscardedEntries = true;
    directorySync.invalidateSegments();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    recordFailure(cause);
  }

  void recordFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** Returns the first storage failure. Only a new server recovers from it. */
  Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure.get());
  }

  /** Returns the highest entry that this or an earlier start has applied, and that the disk has. */
  TermIndex findHighestAppliedEntry(RaftLog log) {
    TermIndex applied = getLastAppliedTermIndex();
    TermIndex stored = appliedEntryFile.getEntry();
    return stored.getIndex() > applied.getIndex() && log.contains(stored) ? stored : applied;
  }

  boolean hasDiscardedEntries() {
    return hasDiscardedEntries;
  }

  long getBytesSinceSnapshot() {
    return bytesSinceSnapshot.get();
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return reload.isDone() ? LifeCycle.State.RUNNING : LifeCycle.State.PAUSED;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }
}
