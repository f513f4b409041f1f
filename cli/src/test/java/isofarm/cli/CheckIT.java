package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckIT {
  private static final Path EXAMPLE = IsofarmProcess.ROOT.resolve("examples/jepsen-history.edn");

  @Test
  void printsJsonAndWritesEachProof(@TempDir Path directory) throws Exception {
    Result result =
        runIsofarm(
            directory, "check", EXAMPLE, "--model", "serializable", "--json", "--out", "proofs");
    JsonNode json = result.parseJson();

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(json.path("valid").toString()).isEqualTo("false");
    assertThat(json.path("transaction_count").intValue()).isEqualTo(6);
    assertThat(json.path("operation_count").intValue()).isEqualTo(10);
    assertThat(json.path("weakest_violated_model").asText()).isEqualTo("read-committed");
    assertThat(json.path("anomalies").findValuesAsText("class"))
        .containsExactly("G-single-item", "G2-item", "G1a");
    for (String extension : new String[] {"txt", "json", "svg"}) {
      assertThat(directory.resolve("proofs/write-skew-1." + extension)).isNotEmptyFile();
    }
  }

  @Test
  void allowsWriteSkewUnderSnapshotIsolation(@TempDir Path directory) throws Exception {
    Path file = Files.write(directory.resolve("h.edn"), Files.readAllLines(EXAMPLE).subList(0, 6));

    assertThat(runIsofarm(directory, "check", file, "--model", "snapshot-isolation").exitCode())
        .isZero();
    assertThat(runIsofarm(directory, "check", file, "--model", "serializable").stdout())
        .contains("write-skew (G2-item)");
  }

  @Test
  void exitsWithThreeIfNothingCanBeChecked(@TempDir Path directory) throws Exception {
    Path file = Files.write(directory.resolve("h.edn"), Files.readAllLines(EXAMPLE).subList(0, 4));
    Result result = runIsofarm(directory, "check", file, "--model", "serializable");

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.stdout()).startsWith("Inconclusive");
  }

  @Test
  void namesTheFileLineAndCauseOfTruncation(@TempDir Path directory) throws Exception {
    String text = Files.readString(EXAMPLE);
    Files.writeString(directory.resolve("cut.edn"), text.substring(0, text.length() - 4));
    Result result = runIsofarm(directory, "check", "cut.edn", "--model", "serializable");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("cut.edn: line 14: expected ']'");
  }
}
