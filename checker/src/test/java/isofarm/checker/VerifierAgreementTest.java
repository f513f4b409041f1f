package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.StepTabulator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Compares the checker with the verifier on histories that need not follow the protocol: replies
 * are late, wrong or errors, and steps are missing.
 */
class VerifierAgreementTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000);
  private static final int MAXIMUM_STEP_COUNT = 512;
  private static final List<Reply> REPLIES =
      List.of(
          Reply.OK,
          Reply.NIL,
          Reply.CLOSED,
          new Reply.Failure("ABORTED conflict"),
          new Reply.Failure("ERR failed"),
          new Reply.Status("YIELD point"),
          new Reply.Value(""),
          new Reply.Value("1,"),
          new Reply.Value("3"),
          new Reply.Rows(List.of()),
          new Reply.Rows(List.of("register2", "1", "register1", "2", "register2", "3")));

  @Test
  void verifiesEachProofOnItsHistoryAndOnItsPrefix() {
    int proofCount = 0;
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      List<Step> steps = mutateSteps(seed);
      ConsistencyModel model = ConsistencyModel.values()[seed % ConsistencyModel.values().length];
      Transactions transactions = Transactions.splitSteps(steps);
      ProofVerifier tableVerifier = ProofVerifier.forHistory(StepTabulator.tabulateSteps(steps));
      ProofVerifier stepVerifier = ProofVerifier.forSteps(steps);
      for (Anomaly anomaly : Checker.checkSteps(steps, model).anomalies()) {
        List<Step> prefix = steps.subList(0, transactions.findLastProofStep(anomaly.proof()) + 1);
        assertThat(
                List.of(
                    tableVerifier.verifyProof(model, anomaly),
                    stepVerifier.verifyProof(model, anomaly),
                    ProofVerifier.verifyProof(prefix, model, anomaly)))
            .as("seed %d: %s", seed, anomaly)
            .allMatch(Optional::isEmpty);
        proofCount++;
      }
    }
    System.out.println(proofCount + " proofs verified");
    assertThat(proofCount).isGreaterThan(HISTORY_COUNT / 2);
  }

  static List<Step> mutateSteps(int seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    List<Step> steps =
        new CorrectDatabaseRun(
                seed,
                random.nextBoolean()
                    ? IsolationLevel.READ_COMMITTED
                    : IsolationLevel.SNAPSHOT_ISOLATION)
            .steps;
    steps.subList(Math.min(MAXIMUM_STEP_COUNT, steps.size()), steps.size()).clear();
    for (int count = random.nextInt(1 + steps.size() / 4); count > 0; count--) {
      int index = random.nextInt(steps.size());
      Step step = steps.get(index);
      Reply reply = step.reply();
      int delay = step.delay();
      switch (random.nextInt(6)) {
        case 0 -> {
          steps.remove(index);
          continue;
        }
        case 1 -> reply = REPLIES.get(random.nextInt(REPLIES.size()));
        case 2, 3 -> {
          List<Step> equalRequests =
              steps.stream().filter(other -> other.action().equals(step.action())).toList();
          reply = equalRequests.get(random.nextInt(equalRequests.size())).reply();
        }
        default -> delay = random.nextInt(20);
      }
      steps.set(index, new Step(step.session(), step.action(), reply, delay));
    }
    return steps;
  }
}
