package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.replication.BlobHash;
import isofarm.transfer.BundleDelta;
import isofarm.transfer.ChunkIndex;
import isofarm.transfer.ChunkRange;
import isofarm.transfer.StoredArchive;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Reads this replica's copies of bundles. An archive is verified and indexed once, however many
 * requests wait for it; after that, each chunk is verified as it is read. Thread-safe.
 */
public final class BundleStore {
  private static final int MAX_INDEX_COUNT = 64;

  private final ReplicatedState state;
  private final Map<String, CompletableFuture<StoredArchive>> archives =
      new LinkedHashMap<>(16, 0.75f, true);

  public BundleStore(ReplicatedState state) {
    this.state = state;
  }

  /** Throws a retryable error if the archive is not indexed within {@code timeout}. */
  public StoredArchive openArchive(String hash, Duration timeout) throws InterruptedException {
    CompletableFuture<StoredArchive> archive = startIndexing(hash);
    try {
      return archive.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new ApiException(ErrorCode.OVERLOADED, "bundle " + hash + " is being verified");
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  /** After a read error or a corrupt chunk, the next {@link #openArchive} repairs the archive. */
  public void writeRange(String hash, StoredArchive archive, ChunkRange range, OutputStream output)
      throws IOException {
    MessageDigest digest = BlobHash.createDigest();
    for (int chunk = range.start(); chunk < range.end(); chunk++) {
      output.write(readChunk(hash, archive, chunk, digest));
    }
  }

  /** Returns the archive that {@code delta} describes; see {@link #openArchive} for the timeout. */
  public InputStream applyDelta(String baseHash, InputStream delta, Duration timeout)
      throws InterruptedException {
    StoredArchive base = openArchive(baseHash, timeout);
    MessageDigest digest = BlobHash.createDigest();
    return BundleDelta.applyDelta(
        delta, base.index(), chunk -> readChunk(baseHash, base, chunk, digest));
  }

  private byte[] readChunk(String hash, StoredArchive archive, int chunk, MessageDigest digest)
      throws IOException {
    try (FileChannel channel = FileChannel.open(archive.file())) {
      byte[] content = archive.index().readChunk(chunk, channel);
      if (!archive.index().verifyChunk(chunk, content, digest)) {
        throw new IOException("chunk " + chunk + " of bundle " + hash + " is corrupt");
      }
      return content;
    } catch (IOException e) {
      forgetIndexedArchive(hash);
      throw e;
    }
  }

  private synchronized CompletableFuture<StoredArchive> startIndexing(String hash) {
    archives.values().removeIf(CompletableFuture::isCompletedExceptionally);
    CompletableFuture<StoredArchive> archive =
        archives.computeIfAbsent(
            hash,
            unused ->
                CompletableFuture.supplyAsync(() -> indexArchive(hash), BundleStore::startThread));
    if (archives.size() > MAX_INDEX_COUNT) {
      archives.remove(archives.keySet().iterator().next());
    }
    return archive;
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "bundle-index");
    thread.setDaemon(true);
    thread.start();
  }

  private StoredArchive indexArchive(String hash) {
    try {
      Path file = state.fetchBlob(hash);
      return new StoredArchive(file, ChunkIndex.computeIndex(file, BlobHash.createDigest()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void forgetIndexedArchive(String hash) {
    archives.computeIfPresent(hash, (unused, archive) -> archive.isDone() ? null : archive);
  }
}
