package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.coordinator.command.Command;
import isofarm.replication.BlobHash;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** A ZIP archive of one snapshot, {@code state.json}, and of {@code blobs/HASH} for its blobs. */
public final class BackupArchive {
  private static final String STATE_ENTRY = "state.json";
  private static final String BLOB_PREFIX = "blobs/";
  private static final int MAX_STATE_BYTES = 1 << 30;
  private static final int PART_BYTES = 2 << 20;
  private static final int BLOBS_PER_PART = 32;

  private BackupArchive() {}

  /** After a failure the archive lacks its central directory, so that readers refuse it. */
  public static void writeBackup(ReplicatedState state, OutputStream output) throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    Set<BlobHash> blobs = state.getMachine().writeBackup(snapshot);
    ZipOutputStream archive = new ZipOutputStream(new BufferedOutputStream(output));
    archive.putNextEntry(new ZipEntry(STATE_ENTRY));
    snapshot.writeTo(archive);
    archive.closeEntry();
    archive.setLevel(Deflater.NO_COMPRESSION);
    for (BlobHash blob : blobs) {
      archive.putNextEntry(new ZipEntry(BLOB_PREFIX + blob.hex()));
      Files.copy(state.getReplica().fetchBlob(blob), archive);
    }
    archive.close();
  }

  public static void restoreBackup(ReplicatedState state, InputStream input) throws IOException {
    submitPart(state, new Command.RestorePart(0, new byte[0], List.of(), false));
    try (ZipInputStream archive = new ZipInputStream(new BufferedInputStream(input))) {
      ZipEntry first = archive.getNextEntry();
      Inputs.require(
          first != null && first.getName().equals(STATE_ENTRY),
          "the file is not an isofarm backup");
      byte[] snapshot = archive.readNBytes(MAX_STATE_BYTES);
      restoreBlobs(state, archive);
      for (int offset = 0; offset < snapshot.length; offset += PART_BYTES) {
        int end = Math.min(snapshot.length, offset + PART_BYTES);
        byte[] content = Arrays.copyOfRange(snapshot, offset, end);
        submitPart(
            state, new Command.RestorePart(offset, content, List.of(), end == snapshot.length));
      }
    } catch (ZipException | java.io.EOFException e) {
      throw new ApiException(ErrorCode.INVALID, "the backup is corrupt: " + e.getMessage());
    }
  }

  private static void restoreBlobs(ReplicatedState state, ZipInputStream archive)
      throws IOException {
    List<String> hashes = new ArrayList<>();
    boolean hasEntry = true;
    while (hasEntry) {
      hasEntry = archive.getNextEntry() != null;
      if (hasEntry) {
        hashes.add(state.getReplica().stageBlob(archive).hex());
      }
      if (!hasEntry || hashes.size() == BLOBS_PER_PART) {
        submitPart(state, new Command.RestorePart(0, new byte[0], List.copyOf(hashes), false));
        hashes.clear();
      }
    }
  }

  private static void submitPart(ReplicatedState state, Command.RestorePart part) {
    state.submitCommand(part, part.blobs(), Boolean.class).join();
  }
}
