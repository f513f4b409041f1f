package isofarm.replication.blob;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.ReplicationException;
import isofarm.replication.concurrent.TaskPool;
import isofarm.replication.state.Receipts;
import isofarm.replication.state.ReplicatedState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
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

  /** Completes once a majority of {@code members} has fsynced and pinned all of {@code hashes}. */
  public CompletableFuture<Receipts> replicateBlobs(
      List<BlobHash> hashes, List<Peer> members, long selfNonce) {
    long epoch = state.getEpoch();
    return getPool(selfId)
        .submitTask(() -> storeLocally(hashes, epoch, selfNonce))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(convertFailure(failure)))
        .thenCompose(nonce -> collectReceipts(hashes, members, nonce, epoch));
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
      List<BlobHash> hashes, List<Peer> members, long selfNonce, long epoch) {
    Quorum quorum = new Quorum(members.size(), epoch);
    long queuedNanos = System.nanoTime();
    for (Peer member : members) {
      CompletableFuture<Long> receipt =
          member.id().equals(selfId)
              ? CompletableFuture.completedFuture(selfNonce)
              : getPool(member.id())
                  .submitTask(() -> storeOnPeer(member, hashes, epoch, queuedNanos));
      receipt.whenComplete((nonce, failure) -> quorum.recordReply(member.id(), nonce, failure));
    }
    return quorum.receipts;
  }

  private long storeOnPeer(Peer peer, List<BlobHash> hashes, long epoch, long queuedNanos)
      throws IOException {
    if (System.nanoTime() - queuedNanos > QUEUE_TIMEOUT.toNanos()) {
      throw new IOException("earlier transfers to it took longer than " + QUEUE_TIMEOUT);
    }
    long nonce = protocol.storeBlobs(peer, hashes, epoch);
    if (nonce != state.getNonce(peer.id())) {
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

  /** Counts replies until a majority has succeeded or can no longer succeed. */
  private static final class Quorum {
    private final CompletableFuture<Receipts> receipts = new CompletableFuture<>();
    private final Map<String, Long> noncesById = new TreeMap<>();
    private final Map<String, String> failuresById = new TreeMap<>();
    private final int memberCount;
    private final long epoch;

    Quorum(int memberCount, long epoch) {
      this.memberCount = memberCount;
      this.epoch = epoch;
    }

    synchronized void recordReply(String memberId, Long nonce, @Nullable Throwable failure) {
      int requiredCount = memberCount / 2 + 1;
      if (failure == null) {
        noncesById.put(memberId, nonce);
      } else {
        failuresById.put(memberId, String.valueOf(failure.getMessage()));
      }
      if (noncesById.size() >= requiredCount) {
        receipts.complete(new Receipts(new TreeMap<>(noncesById), requiredCount, epoch));
      } else if (memberCount - failuresById.size() < requiredCount) {
        receipts.completeExceptionally(
            new ReplicationException.Unavailable("no majority stored the blobs: " + failuresById));
      }
    }
  }
}
