package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.SimulatedRun.Workload;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the proofs that only the check of a file gives with the oracle. */
class FileOracleTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 3000);

  private static void verifyProofs(
      SimulatedRun run, History history, CheckResult result, String name) {
    for (Anomaly anomaly : result.anomalies()) {
      for (ProofVerifier verifier :
          List.of(ProofVerifier.forSteps(run.steps), ProofVerifier.forHistory(history))) {
        assertThat(verifier.verifyProof(anomaly.weakestViolatedModel(), anomaly))
            .as("%s: %s", name, anomaly)
            .isEmpty();
      }
    }
  }

  private static SimulatedRun simulateRun(int seed) {
    return new SimulatedRun(seed, Workload.values()[seed % Workload.values().length]);
  }

  @Test
  void caseAnalysisReportsOnlyHistoriesThatAreInvalidWithEveryOutcome() {
    int provedCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      SimulatedRun run = simulateRun(seed);
      if (run.transactions.stream().noneMatch(each -> each.outcome == Outcome.UNKNOWN)) {
        continue;
      }
      for (ConsistencyModel model : ConsistencyModel.values()) {
        History history = StepTabulator.tabulateSteps(run.steps);
        CheckResult result = Checker.checkHistory(history, model, 1);
        String name = "seed %d under %s".formatted(seed, model);
        for (Anomaly anomaly : result.anomalies()) {
          if (!anomaly.proof().abortCases().isEmpty()) {
            provedCount++;
            assertThat(model.implies(anomaly.weakestViolatedModel())).as(name).isTrue();
            assertThat(Oracle.isValid(run, anomaly.weakestViolatedModel()))
                .as("%s: %s", name, anomaly)
                .isFalse();
            rejectIncompleteCases(history, anomaly, name);
          }
        }
        verifyProofs(run, history, result, name);
      }
    }
    System.out.printf("%d proofs with a case analysis%n", provedCount);
    assertThat(provedCount).isPositive();
  }

  /** A cycle through an unknown transaction proves nothing without a proof for its abort. */
  private static void rejectIncompleteCases(History history, Anomaly anomaly, String name) {
    AbortCase first = anomaly.proof().abortCases().get(0);
    if (anomaly.proof().cycle().stream().anyMatch(edge -> edge.from() == first.transaction())) {
      Anomaly withoutCases = anomaly.withProof(anomaly.proof().withAbortCases(List.of()));
      Anomaly withWrongCase =
          anomaly.withProof(
              anomaly
                  .proof()
                  .withAbortCases(List.of(new AbortCase(first.transaction(), withoutCases))));
      for (Anomaly incomplete : List.of(withoutCases, withWrongCase)) {
        assertThat(
                ProofVerifier.forHistory(history)
                    .verifyProof(anomaly.weakestViolatedModel(), incomplete))
            .as(name)
            .isPresent();
      }
    }
  }

  @Test
  void orderedReadCommittedAgreesWithTheOracle() {
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      SimulatedRun run = simulateRun(seed);
      for (ConsistencyModel order :
          List.of(
              ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION,
              ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)) {
        History history = StepTabulator.tabulateSteps(run.steps);
        CheckResult result = OrderedReadCommitted.checkHistory(history, order, 1);
        String name = "seed %d with the order of %s".formatted(seed, order);
        if (Oracle.isValid(run, ConsistencyModel.READ_COMMITTED, order)) {
          assertThat(result.anomalies()).as(name).isEmpty();
        } else if (Oracle.isValid(run, ConsistencyModel.READ_COMMITTED)) {
          assertThat(result.anomalies().isEmpty() && result.isConclusive()).as(name).isFalse();
        }
        verifyProofs(run, history, result, name);
      }
    }
  }
}
