package isofarm.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.render.ProofSvg;
import isofarm.checker.render.ProofText;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.StepTabulator;
import java.io.ByteArrayInputStream;
import java.util.EnumSet;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class ExampleTest {
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "examples.txt", delimiter = '|')
  void findsExactlyTheExpectedSignatures(
      String title, String history, String weakestModel, String signatures) throws Exception {
    List<Step> steps = Notation.parseSteps(history);
    CheckResult result = Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE);

    assertThat(String.join(" ", result.signatureCounts().keySet()))
        .as(title)
        .isEqualTo(signatures == null ? "" : signatures);
    for (Anomaly anomaly : result.anomalies()) {
      assertThat(ProofVerifier.verifyProof(steps, anomaly.weakestViolatedModel(), anomaly))
          .isEmpty();
      assertThat(Checker.checkSteps(steps, anomaly.weakestViolatedModel()).signatureCounts())
          .containsKey(anomaly.signature());
      byte[] svg = ProofSvg.renderProof(anomaly, id -> "<T" + id).getBytes(UTF_8);
      DocumentBuilderFactory.newInstance()
          .newDocumentBuilder()
          .parse(new ByteArrayInputStream(svg));
    }
    if (!result.anomalies().isEmpty()) {
      assertThat(result.anomalies().get(0).weakestViolatedModel()).hasToString(weakestModel);
    }
  }

  @Test
  void explainsEachEdgeWithTheObservedValues() {
    List<Step> steps = Notation.parseSteps("1:r:x 2:w:x:1 2:w:y:2 2:c 1:r:y:2 1:c");
    Anomaly anomaly = Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE).anomalies().get(0);

    assertThat(ProofText.describeProof(anomaly, id -> "T" + id))
        .containsExactly(
            "T2 precedes T0 (wr): T2 wrote y = \"2\", and T0 read y = \"2\".",
            "T0 precedes T2 (rw): T0 read x = nil, and so did not see that T2 wrote x = \"1\".",
            "So T2 precedes itself: read-skew (G-single-item), which snapshot-isolation and"
                + " every stronger model forbid.");
  }

  @Test
  void explainsEachDerivation() {
    List<Step> steps = Notation.parseSteps("1:w:x:1 1:c 1:w:x:2 1:c 1:r:x:1 1:c");
    Anomaly anomaly =
        Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies().get(0);
    assertThat(ProofText.describeProof(anomaly, id -> "T" + id))
        .containsExactly(
            "T6 precedes T3 (rw): T6 read x = \"1\", and so did not see that T3 wrote x = \"2\","
                + " which is later by version order 1.",
            "T3 precedes T6 (process): T3 ran before T6 in the same session.",
            "In version order 1, T0 wrote x = \"1\" before T3 wrote x = \"2\", because T0 precedes T3.",
            "For version order 1, T0 precedes T3 (process): T0 ran before T3 in the same session.",
            "So T6 precedes itself: stale-read-process (G-single-item-process), which"
                + " strong-session-snapshot-isolation and every stronger model forbid.");
    assertThat(anomaly.proof().listTransactions()).containsExactly(0L, 3L, 6L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1:w:x:1 1:c 2:w:x:2 2:c 3:w:x:1 3:c 4:r:x:1 4:c | true",
        "1:w:x:1 1:c 2:w:x:1 2:c 3:w:x:2 3:c 4:r:x:1 4:c | false",
        "1:w:x:1 1:c 2:a:x:2 2:c 3:r:x:12, 3:c | true",
        "1:w:x:1 1:c 2:a:x:2 2:c 3:r:x:72, 3:c | false"
      })
  void passesAmbiguousReadsOnlyIfAnOrderExplainsThem(String history, boolean isValid) {
    CheckResult result =
        Checker.checkHistory(
            StepTabulator.tabulateSteps(Notation.parseSteps(history)),
            ConsistencyModel.STRICT_SERIALIZABLE,
            1);
    assertThat(result.anomalies().isEmpty() && result.isConclusive()).isEqualTo(isValid);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1:w:x:1 1:c 2:r:x:1 2:c | [strict-serializable]",
        "1:w:x:1 1:c 2:w:x:2 2:c 3:r:x:1 3:c | [strong-session-serializable]",
        "1:w:x:1 1:c 1:r:x 1:c | [serializable]",
        "1:r:x 2:r:y 1:w:y:1 2:w:x:2 1:c 2:c | [strong-snapshot-isolation]",
        "1:s:a:z 2:s:a:z 1:w:k:1 2:w:m:2 1:c 2:c | [repeatable-read, strong-snapshot-isolation]",
        "1:r:x:7 1:c | []",
        "1:a:x:1 1:a:y:1 1:c 2:r:x:1, 2:r:y 2:c | [read-committed]",
        "1:a:x:1 1:a:y:1 1:c 2:s:a:z:y:1, 2:c | [monotonic-atomic-view, repeatable-read]",
        "1:a:x:1 1:a:y:1 1:c 2:r:y:1, 2:s:a:z:y:1, 2:c | [repeatable-read]",
        "1:a:x:1 1:a:y:1 1:c 2:r:y 2:r:x:1, 2:c | [monotonic-atomic-view]",
        "1:w:x:1 1:w:y:1 1:c 2:w:x:2 2:w:y:2 2:c 3:r:x:2 3:r:y:1 3:c | [monotonic-atomic-view]",
        "1:w:x:1 1:w:y:1 1:u 0:kill:1 0:start:1 2:r:x:1 2:r:y 2:c | [read-committed]",
        "1:w:x:1 1:w:y:1 1:c 2:r:x:1 3:w:y:2 2:l:y 3:c 2:c | [read-atomic]",
        "1:r:x 2:r:x 1:w:x:1 2:w:x:2 1:c 2:c | [read-atomic]"
      })
  void findsTheStrongestSatisfiedModels(String history, String expected) {
    assertThat(
            ConsistencyModel.listStrongest(
                Checker.findSatisfiedModels(
                    Notation.parseSteps(history), EnumSet.allOf(ConsistencyModel.class))))
        .hasToString(expected);
  }
}
