package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckIT {
  private static final Path EXAMPLE = IsofarmProcess.ROOT.resolve("examples/jepsen-history.edn");

  @Test
  @Tag("smoke")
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      [:w 1 1];[:w 1 2];[:r 1 1]             | serializable                            | 0 | anomaly: serializable
      [:w 1 1];[:w 1 2];[:r 1 1]             | strong-serializable                     | 1 | version order 1
      [:w 1 1];[:r 1 nil]                    | serializable, strong-snapshot-isolation | 1 | stale-read
      [:w 1 1] [:w 1 2];[:r 1 1]             | read-uncommitted                        | 0 | No anomaly
      [:w 1 1] [:w 1 2];[:r 1 1]             | [:read-uncommitted :read-committed]     | 1 | G1b
      [:append 1 1];[:r 1 [1 1]]             | read-uncommitted                        | 1 | duplicate
      [:append 1 1];[:r 1 [1 1]]             | read-uncommitted                        | 1 | violated model is read-uncommitted
      [:w 1 1];[:r 1 nil]                    | strong-session-read-committed           | 0 | No anomaly
      [:r 1 1];[:w 1 1]                      | strong-session-read-committed           | 1 | violated model is strong-session-read-committed
      [:r 1 1];[:w 1 1]                      | strong-session-read-uncommitted         | 0 | No anomaly
      [:append 1 1];[:append 1 2];[:r 1 [2 1]] | strong-session-PL-1                   | 1 | violated model is strong-session-read-uncommitted
      [:append 1 1] [:w 1 2];[:r 2 nil]      | serializable                            | 3 | is not checked
      [:r 1 nil];[:cas 1 [1 2]]              | serializable                            | 3 | are ignored
      """)
  void givesTheVerdictOfEachModel(
      String transactions, String model, int exitCode, String text, @TempDir Path directory)
      throws Exception {
    Files.write(
        directory.resolve("h.edn"),
        Stream.of(transactions.split(";", -1))
            .map("{:type :ok :process 0 :f :run :value [%s]}"::formatted)
            .toList());

    Result result = runIsofarm(directory, "check", "h.edn", "--model", model);

    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(result.stdout()).contains(text);
  }
}
