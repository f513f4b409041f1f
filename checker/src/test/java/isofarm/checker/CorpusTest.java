package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.HistoryFiles;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares verdicts with Elle's on a corpus beside the repository. Every history that Elle rejects
 * must be rejected with each of Elle's cycle classes, and any further anomaly needs a verified
 * proof.
 */
class CorpusTest {
  private static final Path SHARED = Path.of(System.getProperty("isofarm.shared", "../../shared"));

  /** These describe Elle's search and name no anomaly. */
  private static final Set<String> ELLE_STATUS_TYPES =
      Set.of(
          "empty-transaction-graph",
          "cycle-search-timeout",
          "strong-snapshot-isolation-cycle-exists");

  @BeforeEach
  void requireCorpus() {
    assumeTrue(Files.isDirectory(SHARED.resolve("corpus")), "no corpus in " + SHARED);
  }

  @Test
  void agreesOnRecordedHistories() throws IOException {
    for (JsonNode row : readRows("expected.json")) {
      String name = row.path("file").asText();
      compareVerdicts(name, HistoryFiles.readHistory(SHARED.resolve("corpus").resolve(name)), row);
    }
  }

  @Test
  void agreesOnGeneratedHistories(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("history");
    for (JsonNode row : readRows("generated.json")) {
      String arguments = row.path("arguments").asText();
      List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
      command.addAll(0, List.of("python3", SHARED.resolve("tools/generate_history.py").toString()));
      assertThat(new ProcessBuilder(command).redirectOutput(file.toFile()).start().waitFor())
          .isZero();
      compareVerdicts(arguments, HistoryFiles.readHistory(file), row);
    }
  }

  private static JsonNode readRows(String name) throws IOException {
    return Json.MAPPER.readTree(SHARED.resolve("corpus").resolve(name).toFile()).path("histories");
  }

  private static void compareVerdicts(String name, History history, JsonNode row) {
    assertThat(history.detectWorkload()).as(name).isEqualTo(row.path("workload").asText());
    ProofVerifier verifier = ProofVerifier.forHistory(history);
    JsonNode verdicts = row.path(row.has("verdicts_wfr_keys") ? "verdicts_wfr_keys" : "verdicts");
    for (Map.Entry<String, JsonNode> verdict : verdicts.properties()) {
      ConsistencyModel model = ConsistencyModel.parseName(verdict.getKey());
      Set<String> types = new TreeSet<>();
      for (Anomaly anomaly : Checker.checkHistory(history, model, 3).anomalies()) {
        assertThat(verifier.verifyProof(model, anomaly)).as("%s: %s", name, anomaly).isEmpty();
        types.add(anomaly.adyaClass());
        types.add(anomaly.anomaly());
      }
      Set<String> elleOnly = new TreeSet<>();
      verdict.getValue().path("anomaly_types").forEach(type -> elleOnly.add(type.asText()));
      elleOnly.removeAll(types);
      String elleValid = verdict.getValue().path("valid").asText();
      System.out.printf(
          "%s | %s | Elle %s, isofarm %s | only Elle %s%n",
          name, model, elleValid, types.isEmpty(), elleOnly);
      assertThat(elleOnly).as("%s under %s", name, model).isSubsetOf(ELLE_STATUS_TYPES);
      assertThat(elleValid.equals("false") && types.isEmpty())
          .as("%s under %s is missed", name, model)
          .isFalse();
    }
  }
}
