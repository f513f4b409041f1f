package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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

  @ParameterizedTest
  @EnumSource(UnusualEngineRun.Engine.class)
  void reportsNothingOnAnUnusualEngine(UnusualEngineRun.Engine engine) {
    int inconclusiveCount = 0;
    for (int seed = 0; seed < RUN_COUNT / 2; seed++) {
      History history = StepTabulator.tabulateSteps(new UnusualEngineRun(seed, engine).steps);
      for (ConsistencyModel model : ConsistencyModel.values()) {
        if (engine.model.implies(model)) {
          assertThat(Checker.checkRun(history, model).anomalies())
              .as("seed %d under %s", seed, model)
              .isEmpty();
        }
      }
      inconclusiveCount += countOmissions(history, engine.model, seed);
    }
    // Most of these have an append with an unknown outcome to a key that is no list.
    assertThat(inconclusiveCount).isLessThan(RUN_COUNT / 2 / 5);
  }

  @ParameterizedTest
  @CsvSource({
    "READ_COMMITTED, MONOTONIC_ATOMIC_VIEW",
    "SNAPSHOT_ISOLATION, STRONG_SNAPSHOT_ISOLATION",
    "SERIALIZABLE, STRICT_SERIALIZABLE"
  })
  void checkOfAFileFindsNoInvalidPart(IsolationLevel level, ConsistencyModel model) {
    int inconclusiveCount = 0;
    for (int seed = 0; seed < RUN_COUNT / 4; seed++) {
      inconclusiveCount +=
          countOmissions(
              StepTabulator.tabulateSteps(new CorrectDatabaseRun(seed, level).steps), model, seed);
    }
    assertThat(inconclusiveCount).isLessThan(RUN_COUNT / 4 / 5);
  }

  @ParameterizedTest
  @EnumSource(UnusualEngineRun.Engine.class)
  void reportsNothingOnAnUnusualEngineWithAllOperations(UnusualEngineRun.Engine engine) {
    for (int seed = 0; seed < RUN_COUNT / 2; seed++) {
      History history = StepTabulator.tabulateSteps(new UnusualEngineRun(seed, engine, true).steps);
      for (ConsistencyModel model : ConsistencyModel.values()) {
        if (engine.model.implies(model)) {
          assertThat(Checker.checkRun(history, model).anomalies())
              .as("seed %d under %s", seed, model)
              .isEmpty();
        }
      }
      assertThat(Checker.checkHistory(history, engine.model, 1).anomalies())
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  private static int countOmissions(History history, ConsistencyModel model, int seed) {
    CheckResult result = Checker.checkHistory(history, model, 1);
    assertThat(result.anomalies()).as("seed %d", seed).isEmpty();
    assertThat(result.omissions())
        .as("seed %d under %s", seed, model)
        .allMatch(omission -> omission.startsWith("reads do not identify"));
    return result.omissions().size();
  }
}
