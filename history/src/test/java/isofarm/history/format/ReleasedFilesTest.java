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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that earlier releases wrote. */
class ReleasedFilesTest {
  private static final Path FIXTURES = Path.of("../testdata");

  @ParameterizedTest
  @CsvSource({
    "format-1/report, 4",
    "format-2/report, 2",
    "format-2/fault-report, 2",
    "format-3/report, 4",
    "format-4/report, 2",
    "format-5/report, 2"
  })
  void casesAndFindingsAgreeWithTheirReport(String name, int caseCount) throws IOException {
    Path directory = FIXTURES.resolve(name);
    JsonNode cases = Json.MAPPER.readTree(directory.resolve("report.json").toFile()).get("cases");

    assertThat(cases).hasSize(caseCount);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "race/case.json",
        "fault-report/cases/c3-624391e7186f.json",
        "fault-report/retained/c3-a9835139d50f.json"
      })
  void caseKeepsItsStepsAndItsProof(String name) throws IOException {
    Path file = FIXTURES.resolve("format-2").resolve(name);
    JsonNode expected = Json.MAPPER.readTree(file.toFile());

    JsonNode actual = Json.MAPPER.readTree(CaseFormat.encodeCase(CaseFormat.readCase(file)));

    expected.forEachEntry(
        (field, value) -> {
          if (!field.equals("format")) {
            assertThat(actual.get(field)).as(field).isEqualTo(value);
          }
        });
  }

  @Test
  void raceFindingIsRead() throws IOException {
    Finding finding =
        FindingFormat.readFinding(FIXTURES.resolve("format-2/race/1-write-skew.finding"));

    assertThat(finding.counterexample().failure().anomaly()).isEqualTo("write-skew");
    assertThat(FindingFormat.decodeFinding(FindingFormat.encodeFinding(finding)))
        .isEqualTo(finding);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1/fuzz", "format-2/race", "format-2/nodes"})
  void historyIsReadWithoutLoss(String name, @TempDir Path directory) throws IOException {
    Path released = FIXTURES.resolve(name).resolve("history.jsonl");
    Path copy = directory.resolve("history.jsonl");

    ScheduleFormat.writeHistory(copy, ScheduleFormat.readHistory(released));

    assertThat(copy).hasSameTextualContentAs(released);
  }
}
