package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.coordinator.command.Command;
import isofarm.replication.BlobHash;
import isofarm.replication.ReplicationException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A ZIP archive of one snapshot, {@code state.json}, and of {@code blobs/HASH} for its blobs. An
 * incomplete archive lists the hashes that it lacks in {@code missing-blobs.txt}.
 */
public final class BackupArchive {
  static final String STATE_ENTRY = "state.json";
  static final String BLOB_PREFIX = "blobs/";
  static final String MISSING_BLOBS_ENTRY = "missing-blobs.txt";
  private static final int MAX_STATE_BYTES = 1 << 30;
  private static final int MAX_MISSING_LIST_BYTES = 64 << 20;
  private static final int PART_BYTES = 2 << 20;
  private static final int BLOBS_PER_PART = 32;

  /** A third of the time for which a client waits for the next byte. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(10);

  private BackupArchive() {}

  /**
   * After a failure the archive lacks its central directory, so that {@link BackupContents} refuses
   * it.
   *
   * @param allowsMissingBlobs whether a blob that no reachable replica has is listed instead of
   *     failing the backup
   */
  public static void writeBackup(
      ReplicatedState state, OutputStream output, boolean allowsMissingBlobs) throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    Set<BlobHash> blobs = state.getMachine().writeBackup(snapshot);
    Closeable retention = state.getReplica().retainBlobs(blobs);
    KeepAliveOutput reply = new KeepAliveOutput(output, KEEP_ALIVE_INTERVAL);
    try (retention) {
      ZipOutputStream archive = new ZipOutputStream(reply);
      archive.putNextEntry(new ZipEntry(STATE_ENTRY));
      snapshot.writeTo(archive);
      archive.closeEntry();
      archive.setLevel(Deflater.NO_COMPRESSION);
      writeBlobs(state, blobs, archive, reply, allowsMissingBlobs);
      archive.close();
    } finally {
      reply.stopOperations();
    }
  }

  private static void writeBlobs(
      ReplicatedState state,
      Set<BlobHash> blobs,
      ZipOutputStream archive,
      KeepAliveOutput reply,
      boolean allowsMissingBlobs)
      throws IOException {
    StringBuilder missingHashes = new StringBuilder();
    for (BlobHash blob : blobs) {
      try {
        Path file = reply.awaitOperation(() -> state.getReplica().fetchBlob(blob));
        archive.putNextEntry(new ZipEntry(BLOB_PREFIX + blob.hex()));
        Files.copy(file, archive);
      } catch (ReplicationException.BlobNotFound e) {
        if (!allowsMissingBlobs) {
          throw e;
        }
        missingHashes.append(blob.hex()).append('\n');
      }
    }
    if (!missingHashes.isEmpty()) {
      archive.putNextEntry(new ZipEntry(MISSING_BLOBS_ENTRY));
      archive.write(missingHashes.toString().getBytes(UTF_8));
    }
  }

  static List<String> readMissingHashes(InputStream entry) throws IOException {
    List<String> hashes =
        new String(entry.readNBytes(MAX_MISSING_LIST_BYTES), UTF_8).lines().toList();
    if (!hashes.stream().allMatch(BlobHash::isValidHex)) {
      throw new ZipException(MISSING_BLOBS_ENTRY + " has a line that is no SHA-256 hash");
    }
    return hashes;
  }

  /** Repeating a successful restore with its {@code restoreId} changes nothing, and succeeds. */
  public static void restoreBackup(
      ReplicatedState state, InputStream input, @Nullable String restoreId) throws IOException {
    if (restoreId != null) {
      Inputs.requireName("restore_id", restoreId, Inputs.MAX_NAME_LENGTH);
    }
    submitPart(state, new Command.RestorePart(0, new byte[0], List.of(), false, restoreId));
    try (ZipInputStream archive = new ZipInputStream(new BufferedInputStream(input))) {
      ZipEntry first = archive.getNextEntry();
      Inputs.require(
          first != null && first.getName().equals(STATE_ENTRY),
          "the file is not an isofarm backup");
      byte[] snapshot = archive.readNBytes(MAX_STATE_BYTES);
      restoreBlobs(state, archive, restoreId);
      for (int offset = 0; offset < snapshot.length; offset += PART_BYTES) {
        int end = Math.min(snapshot.length, offset + PART_BYTES);
        byte[] content = Arrays.copyOfRange(snapshot, offset, end);
        submitPart(
            state,
            new Command.RestorePart(offset, content, List.of(), end == snapshot.length, restoreId));
      }
    } catch (ZipException | java.io.EOFException e) {
      throw new ApiException(ErrorCode.INVALID, "the backup is corrupt: " + e.getMessage());
    }
  }

  private static void restoreBlobs(
      ReplicatedState state, ZipInputStream archive, @Nullable String restoreId)
      throws IOException {
    List<String> hashes = new ArrayList<>();
    // The pin of a staged blob can expire while the rest of its part is uploaded.
    List<Closeable> retentions = new ArrayList<>();
    try {
      boolean hasEntry = true;
      while (hasEntry) {
        ZipEntry entry = archive.getNextEntry();
        hasEntry = entry != null;
        if (entry != null && entry.getName().equals(MISSING_BLOBS_ENTRY)) {
          restoreMissingBlobs(state, readMissingHashes(archive), restoreId);
        } else if (hasEntry) {
          BlobHash hash = state.getReplica().stageBlob(archive);
          retentions.add(state.getReplica().retainBlobs(Set.of(hash)));
          hashes.add(hash.hex());
        }
        if (!hasEntry || hashes.size() == BLOBS_PER_PART) {
          submitPart(
              state,
              new Command.RestorePart(0, new byte[0], List.copyOf(hashes), false, restoreId));
          hashes.clear();
          releaseBlobs(retentions);
        }
      }
    } finally {
      releaseBlobs(retentions);
    }
  }

  private static void releaseBlobs(List<Closeable> retentions) throws IOException {
    for (Closeable retention : retentions) {
      retention.close();
    }
    retentions.clear();
  }

  /** The restored state references these blobs without having them, as the source did. */
  private static void restoreMissingBlobs(
      ReplicatedState state, List<String> hashes, @Nullable String restoreId) {
    for (int start = 0; start < hashes.size(); start += BLOBS_PER_PART) {
      List<String> part = hashes.subList(start, Math.min(hashes.size(), start + BLOBS_PER_PART));
      state
          .submitCommand(
              new Command.RestorePart(0, new byte[0], part, false, restoreId), Boolean.class)
          .join();
    }
  }

  private static void submitPart(ReplicatedState state, Command.RestorePart part) {
    state.submitCommand(part, part.blobs(), Boolean.class).join();
  }
}
