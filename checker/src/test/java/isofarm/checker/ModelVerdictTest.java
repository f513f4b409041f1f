package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.StepTabulator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Checks small histories under every model, as a run and as a file. */
class ModelVerdictTest {
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "verdicts.txt", delimiter = '|')
  void provesAnAnomalyExactlyUnderTheViolatedModels(
      String title, String text, String strongestModels) {
    List<Step> steps = Notation.parseSteps(text);
    Set<ConsistencyModel> satisfied = EnumSet.noneOf(ConsistencyModel.class);
    for (ConsistencyModel model : ConsistencyModel.values()) {
      CheckResult result = Checker.checkHistory(StepTabulator.tabulateSteps(steps), model, 3);
      assertThat(Checker.checkSteps(steps, model).anomalies().isEmpty())
          .as("%s as a run under %s", title, model)
          .isEqualTo(result.anomalies().isEmpty());
      for (Anomaly anomaly : result.anomalies()) {
        for (ConsistencyModel each : List.of(model, anomaly.weakestViolatedModel())) {
          assertThat(ProofVerifier.verifyProof(steps, each, anomaly))
              .as("%s: %s", title, anomaly)
              .isEmpty();
        }
      }
      if (result.anomalies().isEmpty()) {
        satisfied.add(model);
      }
    }
    Set<ConsistencyModel> expected = EnumSet.allOf(ConsistencyModel.class);
    expected.removeIf(
        model ->
            Stream.of(strongestModels.split(" ", -1))
                .map(ConsistencyModel::parseName)
                .noneMatch(each -> each.implies(model)));
    assertThat(satisfied).as(title).isEqualTo(expected);
    for (Anomaly anomaly :
        Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies()) {
      for (ConsistencyModel model : satisfied) {
        assertThat(ProofVerifier.verifyProof(steps, model, anomaly))
            .as("%s: the rejection under %s", title, model)
            .isPresent();
      }
    }
  }

  @Test
  void verifierRejectsAnEdgeToADeleteThatMayHaveFoundNoRow() {
    String text =
        "1:w:x:1 1:c 2:r:x:1 1:d:x 1:c 2:%s:x 1:w:x:2 1:w:y:2 1:c 2:r:y:2 2:w:z:3 2:c 1:r:z:3 1:r:x:2 1:c";
    ConsistencyModel model = ConsistencyModel.MONOTONIC_ATOMIC_VIEW;
    List<Step> counted = Notation.parseSteps(text.replace("%s", "d1"));
    Anomaly anomaly = Checker.checkSteps(counted, model).anomalies().get(0);

    assertThat(ProofVerifier.verifyProof(counted, model, anomaly)).isEmpty();
    assertThat(
            ProofVerifier.verifyProof(Notation.parseSteps(text.replace("%s", "d")), model, anomaly))
        .isPresent();
  }

  @Test
  void deleteThatCountsARolledBackRowHasAVerifiedProof() {
    List<Step> steps = Notation.parseSteps("1:w:x:1 2:d1:x 1:x 2:c");
    ConsistencyModel model = ConsistencyModel.SERIALIZABLE;

    assertThat(Checker.checkSteps(steps, model).anomalies())
        .isNotEmpty()
        .allSatisfy(
            anomaly -> assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).isEmpty());
  }
}
