package isofarm.replication.blob;

import isofarm.replication.BlobHash;
import isofarm.replication.ReplicationException;
import isofarm.replication.concurrent.TaskPool;
import isofarm.replication.state.ReplicatedState.BlobReferences;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes the local blobs equal to the referenced ones: fetches the missing, deletes the rest. */
public final class BlobRepair implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  private final BlobFiles files;
  private final BlobFetcher fetcher;
  private final BlobProtocol protocol;
  private final TaskPool pool = new TaskPool("blob-repair-fetch", THREAD_COUNT, THREAD_COUNT);
  private final AtomicInteger missingCount = new AtomicInteger();

  public BlobRepair(BlobFiles files, BlobFetcher fetcher, BlobProtocol protocol) {
    this.files = files;
    this.fetcher = fetcher;
    this.protocol = protocol;
  }

  /**
   * Runs one pass, and returns whether each referenced blob is now local or on no replica at all.
   *
   * @param references the state at or after the registration of this start's nonce; before that,
   *     receipts of an earlier start, whose pins are forgotten, can still commit
   */
  public boolean repairBlobs(BlobReferences references) throws IOException, InterruptedException {
    files.collectGarbage(references);
    Queue<BlobHash> missing =
        new ConcurrentLinkedQueue<>(
            references.hashes().stream().filter(hash -> !files.containsBlob(hash)).toList());
    missingCount.set(missing.size());
    List<CompletableFuture<Boolean>> fetches = new ArrayList<>();
    for (int index = Math.min(THREAD_COUNT, missing.size()); index > 0; index--) {
      fetches.add(pool.submitTask(() -> fetchAll(missing)));
    }
    boolean complete = true;
    try {
      for (CompletableFuture<Boolean> fetch : fetches) {
        complete &= fetch.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot fetch blobs", e);
    }
    return complete;
  }

  private boolean fetchAll(Queue<BlobHash> missing) {
    boolean complete = true;
    try {
      for (BlobHash hash; (hash = missing.poll()) != null; ) {
        if (Thread.currentThread().isInterrupted() || !files.hasSpace(0)) {
          return false;
        }
        BlobFetcher.Result result = fetchOne(hash);
        if (result == BlobFetcher.Result.FETCHED) {
          missingCount.decrementAndGet();
        }
        complete &= result != BlobFetcher.Result.FAILED;
      }
    } catch (ReplicationException.DiskFull e) {
      return false;
    }
    return complete;
  }

  private BlobFetcher.Result fetchOne(BlobHash hash) throws ReplicationException.DiskFull {
    if (files.containsBlob(hash)) {
      return BlobFetcher.Result.FETCHED;
    }
    return protocol.isArriving(hash) ? BlobFetcher.Result.FAILED : fetcher.copyFromPeers(hash);
  }

  /** Returns the number of referenced blobs that were missing at the latest pass and still are. */
  public int getMissingCount() {
    return missingCount.get();
  }

  /** Verifies every stored blob. The next pass replaces the corrupt ones. */
  public void scrubBlobs() throws InterruptedException {
    for (BlobHash hash : files.listBlobs()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      files.verifyBlob(hash);
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
