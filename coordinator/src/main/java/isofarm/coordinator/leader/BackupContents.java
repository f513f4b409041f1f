package isofarm.coordinator.leader;

import isofarm.replication.BlobHash;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;

/** What a verified {@link BackupArchive} holds. */
public record BackupContents(int blobCount, List<String> missingHashes) {
  /**
   * Reads every entry of {@code file}. The central directory alone proves nothing, because a
   * truncated archive can end with that of a blob which is itself a ZIP file.
   *
   * @throws ZipException if the archive is truncated or corrupt
   */
  public static BackupContents verifyArchive(Path file) throws IOException {
    List<String> names = new ArrayList<>();
    List<String> missingHashes = List.of();
    int blobCount = 0;
    try (ZipFile centralDirectory = new ZipFile(file.toFile());
        ZipInputStream archive =
            new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        names.add(entry.getName());
        if (entry.getName().equals(BackupArchive.MISSING_BLOBS_ENTRY)) {
          missingHashes = BackupArchive.readMissingHashes(archive);
        } else if (entry.getName().startsWith(BackupArchive.BLOB_PREFIX)) {
          verifyBlob(entry.getName(), archive);
          blobCount++;
        }
      }
      if (!names.contains(BackupArchive.STATE_ENTRY)
          || !names.equals(centralDirectory.stream().map(ZipEntry::getName).toList())) {
        throw new ZipException(
            "the archive ends after " + names.size() + " entries without its central directory");
      }
    } catch (EOFException e) {
      throw (ZipException)
          new ZipException("the archive ends within entry " + names.size()).initCause(e);
    }
    return new BackupContents(blobCount, missingHashes);
  }

  private static void verifyBlob(String name, InputStream content) throws IOException {
    MessageDigest digest = BlobHash.createDigest();
    content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    if (!name.equals(BackupArchive.BLOB_PREFIX + BlobHash.fromDigest(digest.digest()))) {
      throw new ZipException("the content of " + name + " has another SHA-256 hash");
    }
  }
}
