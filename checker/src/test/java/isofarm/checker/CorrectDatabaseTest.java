package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks histories that are too long for the oracle and are valid by construction. */
class CorrectDatabaseTest {
  private static final int RUN_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000);

  @ParameterizedTest
  @CsvSource({
    "READ_COMMITTED, READ_COMMITTED",
    "SNAPSHOT_ISOLATION, STRONG_SNAPSHOT_ISOLATION",
    "SERIALIZABLE, STRICT_SERIALIZABLE"
  })
  void reportsNothingUnderThePromisedModel(IsolationLevel level, ConsistencyModel model) {
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      List<Step> steps = new CorrectDatabaseRun(seed, level).steps;
      assertThat(Checker.checkSteps(steps, model).anomalies()).as("seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "READ_COMMITTED, REPEATABLE_READ",
    "READ_COMMITTED, SNAPSHOT_ISOLATION",
    "READ_COMMITTED, STRICT_SERIALIZABLE",
    "SNAPSHOT_ISOLATION, STRICT_SERIALIZABLE"
  })
  void provesEachAnomalyUnderAStrongerModel(IsolationLevel level, ConsistencyModel model) {
    int proofCount = 0;
    for (int seed = 0; seed < RUN_COUNT / 4; seed++) {
      List<Step> steps = new CorrectDatabaseRun(seed, level).steps;
      ProofVerifier verifier = ProofVerifier.forSteps(steps);
      for (Anomaly anomaly : Checker.checkSteps(steps, model).anomalies()) {
        assertThat(verifier.verifyProof(model, anomaly)).as("seed %d: %s", seed, anomaly).isEmpty();
        proofCount++;
      }
    }
    assertThat(proofCount).isGreaterThan(50);
  }
}
