package isofarm.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.render.ProofSvg;
import isofarm.checker.render.ProofText;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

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
  void namesKeysThatCannotBeChecked() {
    List<Step> steps =
        Notation.parseSteps("1:w:x:1 1:w:x:1 1:a:y:1,2 1:a:z:1 1:w:z:2 1:r:x:9 1:r:y 1:r:z 1:c");
    CheckResult result = Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE);

    assertThat(result.anomalies()).isEmpty();
    assertThat(result.isCheckable()).isFalse();
    assertThat(result.warnings())
        .containsExactly(
            "key 'x' is not checked: the value '1' is written more than once",
            "key 'y' is not checked: the APPEND suffix '1,2,' is not one element ending in ','",
            "key 'z' is not checked: it is used both as a list and as a register");
  }
}
