package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.finding.FindingUpload;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.format.FindingFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpoolTest {
  private static final FindingUpload UPLOAD =
      new FindingUpload(
          new Fingerprint("lost-update", List.of("a")), new byte[] {1, 2, 3}, "host", "", null);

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

  @ParameterizedTest
  @CsvSource({
    "format-1, c3, 4, late-read|read-skew",
    "format-2, c4, 3, 'non-repeatable-read'",
    "format-3, c5, 3, phantom",
    "format-4, c12.0441dbfc31fb63cf, 6, read-skew"
  })
  void opensReleasedSpool(String name, String campaignId, int entryCount, String expectedKey)
      throws IOException {
    FileUtils.copyDirectory(new File("../testdata/" + name + "/spool"), directory.toFile());
    Spool spool = new Spool(directory);

    assertThat(spool.listEntries(campaignId))
        .hasSize(entryCount)
        .extracting(entry -> entry.fingerprint().key())
        .contains(expectedKey);
    for (Spool.Entry entry : spool.listEntries()) {
      Finding finding =
          FindingFormat.decodeFinding(spool.readUpload(entry).orElseThrow().finding());
      assertThat(finding.counterexample().countOperations()).isPositive();
    }
  }

  @Test
  void detectsCorruptFinding() throws IOException {
    Spool spool = new Spool(directory);
    spool.addFinding("c1", UPLOAD);
    Spool.Entry entry = spool.listEntries().get(0);
    Files.writeString(entry.file(), Files.readString(entry.file()).replace("AQID", "AQIE"));
    assertThat(spool.readUpload(entry)).isEmpty();
  }

  @Test
  void refusesUnknownFormat() throws IOException {
    Spool spool = new Spool(directory);
    spool.addFinding("c1", UPLOAD);
    Path file = spool.listEntries().get(0).file();
    Files.writeString(file, Files.readString(file).replace("\"format\":3", "\"format\":4"));
    assertThatThrownBy(() -> new Spool(directory)).hasMessageContaining("has format 4");
  }
}
