package isofarm.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.BlobHash;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupContentsTest {
  @TempDir Path root;

  @Test
  void everyTruncationIsRefusedAlthoughABlobIsAZipFile() throws IOException {
    byte[] pack = createArchive(Map.of("state.json", new byte[10]));
    byte[] backup =
        createArchive(
            Map.of("state.json", new byte[10], "blobs/" + BlobHash.computeHash(pack), pack));
    Path file = Files.write(root.resolve("farm.zip"), backup);
    assertThat(BackupContents.verifyArchive(file)).isEqualTo(new BackupContents(1, List.of()));

    for (int length = 0; length < backup.length; length++) {
      Files.write(file, Arrays.copyOf(backup, length));
      assertThatThrownBy(() -> BackupContents.verifyArchive(file), "length %d", length)
          .isInstanceOf(ZipException.class);
    }
  }

  private static byte[] createArchive(Map<String, byte[]> entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(bytes)) {
      archive.setLevel(Deflater.NO_COMPRESSION);
      for (String name : new TreeSet<>(entries.keySet()).descendingSet()) {
        archive.putNextEntry(new ZipEntry(name));
        archive.write(entries.get(name));
      }
    }
    return bytes.toByteArray();
  }
}
