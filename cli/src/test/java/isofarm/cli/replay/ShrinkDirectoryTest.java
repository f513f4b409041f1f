package isofarm.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.history.finding.Case;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkDirectoryTest {
  private static final Path CASES = Path.of("../testdata/format-1/log-only/expected/cases");

  @Test
  void listsTheRetainedScheduleForRetest(@TempDir Path outputDirectory) throws IOException {
    Case published =
        Json.MAPPER.readValue(CASES.resolve("c1-02ecad0a12aa.json").toFile(), Case.class);
    Case retained =
        Json.MAPPER.readValue(CASES.resolve("c1-62e33b776d42.json").toFile(), Case.class);
    ShrinkDirectory directory = new ShrinkDirectory(outputDirectory, published.id());

    directory.publishCase(published, retained, "nightly");
    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .extracting(Case::id)
        .containsExactly(published.id(), retained.id());

    directory.publishCase(published, null, "nightly");
    assertThat(ReportCases.readDirectory(outputDirectory).cases())
        .extracting(Case::id)
        .containsExactly(published.id());
  }
}
