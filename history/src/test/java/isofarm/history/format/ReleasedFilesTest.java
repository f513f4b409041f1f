package isofarm.history.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the files of testdata/format-1. */
class ReleasedFilesTest {
  private static final Path FIXTURES = Path.of("../testdata/format-1");

  @Test
  void casesAndFindingsAgreeWithTheirReport() throws IOException {
    Path directory = FIXTURES.resolve("report");
    JsonNode cases = Json.MAPPER.readTree(directory.resolve("report.json").toFile()).get("cases");

    assertThat(cases).hasSize(4);
    for (JsonNode expected : cases) {
      Case stored = CaseFormat.readCase(directory.resolve(expected.get("file").asText()));
      Finding finding =
          FindingFormat.readFinding(directory.resolve(expected.get("history_file").asText()));

      assertThat(stored.id()).isEqualTo(expected.get("id").asText());
      assertThat(stored.group()).isEqualTo(expected.get("group").asText());
      assertThat(stored.label()).hasToString(expected.get("label").asText());
      assertThat(stored.origin().seed()).isEqualTo(expected.get("seed").asLong());
      assertThat(stored.counterexample().countOperations())
          .isEqualTo(expected.get("operation_count").asInt());
      assertThat(finding.origin()).isEqualTo(stored.origin());
      assertThat(finding.counterexample().countOperations())
          .isEqualTo(expected.at("/finding_size/operation_count").asInt());
      assertThat(CaseFormat.decodeCase(CaseFormat.encodeCase(stored))).isEqualTo(stored);
    }
  }

  @Test
  void historyIsReadWithoutLoss(@TempDir Path directory) throws IOException {
    Path released = FIXTURES.resolve("fuzz/history.jsonl");
    Path copy = directory.resolve("history.jsonl");

    ScheduleFormat.writeHistory(copy, ScheduleFormat.readHistory(released));

    assertThat(copy).hasSameTextualContentAs(released);
  }
}
