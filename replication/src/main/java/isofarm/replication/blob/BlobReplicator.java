package isofarm.replication.blob;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.ReplicationException;
import isofarm.replication.concurrent.TaskPool;
import isofarm.replication.state.Receipts;
import isofarm.replication.state.ReplicatedState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** On the leader, copies blobs to all members and collects the receipts of the first majority. */
public final class BlobReplicator implements AutoCloseable {
  private static final int THREADS_PER_MEMBER = 16;
  private static final int QUEUE_CAPACITY = 1024;
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

  private final String selfId;
  private final BlobFiles files;
  private final BlobFetcher fetcher;
  private final BlobProtocol protocol;
  private final ReplicatedState state;

  /** One pool per member, so that a stalled member delays no other. */
  private final Map<String, TaskPool> poolsById = new ConcurrentHashMap<>();

  public BlobReplicator(
      String selfId,
      BlobFiles files,
      BlobFetcher fetcher,
      BlobProtocol protocol,
      ReplicatedState state) {
    this.selfId = selfId;
    this.files = files;
    this.fetcher = fetcher;
    this.protocol = protocol;
    this.state = state;
  }

  /** Completes once a majority of each membership has fsynced and pinned all of {@code hashes}. */
  public CompletableFuture<Receipts> replicateBlobs(
      List<BlobHash> hashes, Memberships memberships, long selfNonce) {
    long epoch = state.getEpoch();
    return getPool(selfId)
        .submitTask(() -> storeLocally(hashes, epoch, selfNonce))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure)))
        .thenCompose(nonce -> collectReceipts(hashes, memberships, nonce, epoch));
  }

  private long storeLocally(List<BlobHash> hashes, long epoch, long selfNonce) throws IOException {
    for (BlobHash hash : hashes) {
      files.pinBlob(hash, epoch);
      fetcher.fetchBlob(hash);
    }
    files.syncDirectory();
    return selfNonce;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes on both result and failure.
  private CompletableFuture<Receipts> collectReceipts(
      List<BlobHash> hashes, Memberships memberships, long selfNonce, long epoch) {
    Quorum quorum = new Quorum(memberships, epoch);
    long queuedNanos = System.nanoTime();
    for (Peer member : memberships.listPeers()) {
      CompletableFuture<Long> receipt =
          member.id().equals(selfId)
              ? CompletableFuture.completedFuture(selfNonce)
              : getPool(member.id())
                  .submitTask(() -> storeOnPeer(member, memberships, hashes, epoch, queuedNanos));
      receipt.whenComplete((nonce, failure) -> quorum.recordReply(member, nonce, failure));
    }
    return quorum.receipts;
  }

  private long storeOnPeer(
      Peer peer, Memberships memberships, List<BlobHash> hashes, long epoch, long queuedNanos)
      throws IOException {
    if (System.nanoTime() - queuedNanos > QUEUE_TIMEOUT.toNanos()) {
      throw new IOException("earlier transfers to it took longer than " + QUEUE_TIMEOUT);
    }
    long nonce = protocol.storeBlobs(peer, hashes, epoch);
    // A future member registers its nonce only when Raft adds it.
    if (memberships.isCurrentMember(peer) && nonce != state.getNonce(peer.id())) {
      throw new IOException("it has restarted and not yet registered its nonce");
    }
    return nonce;
  }

  private TaskPool getPool(String memberId) {
    return poolsById.computeIfAbsent(
        memberId, id -> new TaskPool("blob-sender-" + id, THREADS_PER_MEMBER, QUEUE_CAPACITY));
  }

  private static ReplicationException convertFailure(Throwable failure) {
    if (failure instanceof ReplicationException known) {
      return known;
    }
    String problem = failure instanceof RejectedExecutionException ? "queue" : "prepare";
    return new ReplicationException.Unavailable(
        "cannot " + problem + " the blobs: " + failure.getMessage(), failure);
  }

  @Override
  public void close() {
    poolsById.values().forEach(TaskPool::close);
  }

  /** Counts replies until every membership has a majority, or one can no longer have it. */
  private static final class Quorum {
    private final CompletableFuture<Receipts> receipts = new CompletableFuture<>();
    private final Set<Peer> holders = new HashSet<>();
    private final Map<String, Long> noncesById = new TreeMap<>();
    private final Map<String, String> failuresById = new TreeMap<>();
    private final Memberships memberships;
    private final long epoch;
    private boolean hasFullDisk;

    Quorum(Memberships memberships, long epoch) {
      this.memberships = memberships;
      this.epoch = epoch;
    }

    synchronized void recordReply(Peer member, Long nonce, @Nullable Throwable failure) {
      if (failure == null) {
        holders.add(member);
        if (memberships.isCurrentMember(member)) {
          noncesById.put(member.id(), nonce);
        }
      } else {
        failuresById.put(member.id(), String.valueOf(failure.getMessage()));
        hasFullDisk |= failure instanceof ReplicationException.DiskFull;
      }
      if (hasMajorities(holders::contains)) {
        receipts.complete(new Receipts(new TreeMap<>(noncesById), noncesById.size(), epoch));
      } else if (!hasMajorities(peer -> !failuresById.containsKey(peer.id()))) {
        String message = "no majority stored the blobs: " + failuresById;
        receipts.completeExceptionally(
            hasFullDisk
                ? new ReplicationException.DiskFull(message, null)
                : new ReplicationException.Unavailable(message));
      }
    }

    private boolean hasMajorities(Predicate<Peer> predicate) {
      return memberships.listAll().stream()
          .allMatch(members -> 2 * members.stream().filter(predicate).count() > members.size());
    }
  }
}
