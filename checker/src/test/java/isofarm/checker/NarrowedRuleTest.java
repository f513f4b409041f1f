package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.StepTabulator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each exception of a rule excuses one history, and not a neighbor that lacks its condition. */
class NarrowedRuleTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1:d:d 2:b:LEVEL 2:w:d:1 2:c 3:s:a:f:d:1 3:c 1:w:c:2 1:c 4:r:d:1 4:r:c:2 4:c    | SERIALIZABLE
      1:dr:b:e 2:b:LEVEL 2:w:d:1 2:c 3:s:a:f:d:1 3:c 1:w:c:2 1:c 4:r:d:1 4:r:c:2 4:c | SERIALIZABLE
      1:d:d 2:b:LEVEL 2:w:d:1 2:c 3:r:d:1 3:r:c 3:c 1:w:c:2 1:c 4:r:d:1 4:c          | STRICT_SERIALIZABLE
      9:w:a:1 9:c 2:b:LEVEL 2:w:a:2 1:r:a:1 2:c 3:w:a:3 3:d:b 1:w:c:4 3:c 4:d:c 4:w:b:5 4:c 1:c 5:s:a:z:a:3:b:5:c:4 5:c | SERIALIZABLE
      1:w:x:7 1:u 2:b:LEVEL 2:r:x:7 2:c 3:r:x 3:c                                    | STRICT_SERIALIZABLE
      """)
  void weakerLevelExcusesTheHistory(String history, ConsistencyModel model) {
    List<Step> uniform = Notation.parseSteps(history.replace("b:LEVEL", "level:serializable"));
    List<Anomaly> anomalies = proveAnomalies(uniform, model);
    for (String level : List.of("read-committed", "snapshot-isolation")) {
      assertExcused(Notation.parseSteps(history.replace("LEVEL", level)), model, anomalies);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      the delete counted its row       | 1:d1:d 2:b:read-committed 2:w:d:1 2:c 3:s:a:f:d:1 3:c 1:w:c:2 1:c 4:r:d:1 4:r:c:2 4:c
      the snapshot had the weaker row  | 2:b:read-committed 2:w:d:1 2:w:e:1 2:c 1:r:e:1 1:d:d 1:w:c:2 1:c 4:r:d:1 4:r:c:2 4:c
      the weaker writer began too late | 1:d:d 2:w:d:1 2:c 3:s:a:f:d:1 3:c 1:w:c:2 1:c 4:r:d:1 4:r:c:2 4:c 2:b:read-committed 2:w:d:3 2:c
      the deleter saw a later version  | 9:b:read-committed 9:w:x:0 9:c 9:r:x:0 9:w:x:1 9:w:y:1 9:c 1:r:x:1 2:r:y:1 1:w:y:2 2:d:x 1:c 2:c 9:r:x 9:r:y:2 9:c
      a later witness has the level    | 1:w:x:7 1:u 2:b:read-committed 2:r:x:7 2:c 2:r:x:7 2:c 3:r:x 3:c
      """)
  void weakerLevelDoesNotExcuseTheHistory(String description, String history) {
    proveAnomalies(Notation.parseSteps(history), ConsistencyModel.STRICT_SERIALIZABLE);
  }

  @ParameterizedTest
  @CsvSource({"c, b", "c, d", "u, b"})
  void scanMayWaitForACommitBetweenTwoRows(String commit, String missedKey) {
    String writer = "1:w:c:1 1:w:%s:2 1:%s ".formatted(missedKey, commit);
    List<Step> steps = Notation.parseSteps(writer + "2:s:a:z:c:1 2:c");

    assertExcused(
        steps,
        ConsistencyModel.MONOTONIC_ATOMIC_VIEW,
        proveAnomalies(steps, ConsistencyModel.READ_ATOMIC));
    proveAnomalies(
        Notation.parseSteps(writer + "2:r:c:1 2:s:a:z:c:1 2:c"),
        ConsistencyModel.MONOTONIC_ATOMIC_VIEW);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "2:r:c:1, true"})
  void unknownCommitMayTakeEffectDuringAScanAfterAQuietPeriod(String witness, boolean isInvalid) {
    String history = "1:w:b:1 1:w:c:1 1:u 1:w:m:1 1:c 0:q:10000 " + witness + " 2:s:a:d:c:1 2:c";

    assertThat(
            Checker.checkSteps(Notation.parseSteps(history), ConsistencyModel.READ_COMMITTED)
                .anomalies())
        .hasSize(isInvalid ? 1 : 0);
  }

  private static List<Anomaly> proveAnomalies(List<Step> steps, ConsistencyModel model) {
    List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();
    assertThat(anomalies)
        .isNotEmpty()
        .allSatisfy(each -> assertThat(ProofVerifier.verifyProof(steps, model, each)).isEmpty());
    return anomalies;
  }

  private static void assertExcused(
      List<Step> steps, ConsistencyModel model, List<Anomaly> falseProofs) {
    CheckResult fileResult = Checker.checkHistory(StepTabulator.tabulateSteps(steps), model, 1);
    assertThat(Checker.checkSteps(steps, model).anomalies()).isEmpty();
    assertThat(fileResult.anomalies()).isEmpty();
    assertThat(fileResult.omissions()).isEmpty();
    assertThat(falseProofs)
        .allSatisfy(each -> assertThat(ProofVerifier.verifyProof(steps, model, each)).isPresent());
  }
}
