package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Shape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  private static final FindingUpload UPLOAD =
      new FindingUpload(new Shape("lost-update|1", true), new byte[] {1, 2, 3});

  @TempDir Path directory;

  @Test
  void keepsFindingAcrossRestart() throws IOException {
    new Spool(directory).addFinding("c1", UPLOAD);
    Spool reopened = new Spool(directory);
    Spool.Entry entry = reopened.listEntries().get(0);
    assertThat(entry.campaignId()).isEqualTo("c1");
    assertThat(reopened.readUpload(entry).orElseThrow().finding()).isEqualTo(UPLOAD.finding());
    reopened.removeEntry(entry);
    assertThat(new Spool(directory).measureSize()).isZero();
  }

  @Test
  void detectsCorruptFinding() throws IOException {
    Spool spool = new Spool(directory);
    Spool.Entry entry = spool.addFinding("c1", UPLOAD);
    Files.writeString(entry.file(), Files.readString(entry.file()).replace("AQID", "AQIE"));
    assertThat(spool.readUpload(entry)).isEmpty();
  }

  @Test
  void refusesUnknownFormat() throws IOException {
    Path file = new Spool(directory).addFinding("c1", UPLOAD).file();
    Files.writeString(file, Files.readString(file).replace("\"format\":1", "\"format\":2"));
    assertThatThrownBy(() -> new Spool(directory)).hasMessageContaining("has format 2");
  }
}
