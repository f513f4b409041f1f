package isofarm.replication.blob;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains an intact local copy of a blob, from a peer if necessary. */
public final class BlobFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(BlobFetcher.class);

  private final BlobFiles files;
  private final BlobProtocol protocol;
  private final Supplier<List<Peer>> otherMembers;

  /** Peers are asked in this order, so a stalled one costs one timeout, not one per blob. */
  private final Map<Peer, Long> lastFailureNanos = new ConcurrentHashMap<>();

  /** The result of asking the peers for a blob. */
  enum Result {
    FETCHED,
    /** Every peer replied that it has no intact copy. */
    ABSENT,
    /** Some peer may have a copy, but none was obtained. */
    FAILED
  }

  public BlobFetcher(BlobFiles files, BlobProtocol protocol, Supplier<List<Peer>> otherMembers) {
    this.files = files;
    this.protocol = protocol;
    this.otherMembers = otherMembers;
  }

  /** Returns the verified local file of the blob. */
  public Path fetchBlob(BlobHash hash) throws ReplicationException {
    return fetchBlob(hash, otherMembers.get());
  }

  /** As {@link #fetchBlob(BlobHash)}, but asks only {@code sources}. */
  public Path fetchBlob(BlobHash hash, List<Peer> sources) throws ReplicationException {
    Result result = files.verifyBlob(hash) ? Result.FETCHED : copyFromPeers(hash, sources);
    if (result != Result.FETCHED) {
      throw new ReplicationException.BlobNotFound(hash, result == Result.ABSENT);
    }
    return files.getPath(hash);
  }

  Result copyFromPeers(BlobHash hash) throws ReplicationException.DiskFull {
    return copyFromPeers(hash, otherMembers.get());
  }

  private Result copyFromPeers(BlobHash hash, List<Peer> sources)
      throws ReplicationException.DiskFull {
    Map<Peer, Long> failures = Map.copyOf(lastFailureNanos);
    List<Peer> peers = new ArrayList<>(sources);
    peers.sort(Comparator.comparingLong(peer -> failures.getOrDefault(peer, Long.MIN_VALUE)));
    Result result = Result.ABSENT;
    for (Peer peer : peers) {
      try {
        if (protocol.readBlob(peer, hash)) {
          return Result.FETCHED;
        }
      } catch (ReplicationException.DiskFull e) {
        throw e;
      } catch (IOException e) {
        LOG.debug("cannot read blob {} from {}", hash, peer.id(), e);
        lastFailureNanos.put(peer, System.nanoTime());
        result = Result.FAILED;
      }
    }
    return result;
  }
}
