package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.SimulatedRun.Workload;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Outcome;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.StepTabulator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OracleTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000);

  @ParameterizedTest
  @EnumSource(Workload.class)
  void reportsOnlyInvalidHistoriesAndProvesEachAnomaly(Workload workload) {
    for (ConsistencyModel model : ConsistencyModel.values()) {
      int invalidCount = 0;
      int missedCount = 0;
      int settledMissCount = 0;
      int passedCount = 0;
      for (int seed = 0; seed < HISTORY_COUNT; seed++) {
        SimulatedRun run = new SimulatedRun(seed, workload);
        List<Anomaly> anomalies = Checker.checkSteps(run.steps, model).anomalies();
        assertThat(Checker.findSatisfiedModels(run.steps, Set.of(model)).isEmpty())
            .as("seed %d violates %s", seed, model)
            .isNotEqualTo(anomalies.isEmpty());
        if (!anomalies.isEmpty()) {
          CheckResult survey =
              Checker.checkHistory(
                  StepTabulator.tabulateSteps(run.steps), ConsistencyModel.READ_COMMITTED, 1);
          assertThat(ConsistencyModel.listStrongest(survey.satisfiedModels()))
              .as("the strongest models that seed %d satisfies", seed)
              .doesNotContain(model);
        }
        if (Oracle.isValid(run, model)) {
          assertThat(anomalies).as("seed %d under %s", seed, model).isEmpty();
          continue;
        }
        invalidCount++;
        missedCount += anomalies.isEmpty() ? 1 : 0;
        if (anomalies.isEmpty()
            && run.transactions.stream().noneMatch(each -> each.outcome == Outcome.UNKNOWN)) {
          settledMissCount++;
        }
        if (anomalies.isEmpty()
            && Checker.checkHistory(StepTabulator.tabulateSteps(run.steps), model, 1)
                .isConclusive()) {
          passedCount++;
        }
        for (Anomaly anomaly : anomalies) {
          int lastIndex = Transactions.splitSteps(run.steps).findLastProofStep(anomaly.proof());
          for (List<Step> steps : List.of(run.steps, run.steps.subList(0, lastIndex + 1))) {
            assertThat(ProofVerifier.verifyProof(steps, model, anomaly))
                .as("seed %d under %s: %s", seed, model, anomaly)
                .isEmpty();
          }
        }
      }
      System.out.printf(
          "%s under %s: %d histories, %d invalid, %d missed (%.1f%%), %d of them without an unknown outcome, %.1f%% passed by check%n",
          workload,
          model,
          HISTORY_COUNT,
          invalidCount,
          missedCount,
          100.0 * missedCount / invalidCount,
          settledMissCount,
          100.0 * passedCount / invalidCount);
      assertThat(missedCount).as("missed under %s", model).isLessThan(invalidCount / 4);
      if (workload == Workload.LIST_APPEND) {
        assertThat(settledMissCount).as("missed with known outcomes under %s", model).isZero();
      }
    }
  }
}
