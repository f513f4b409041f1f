package isofarm.shrinker.schedule;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import java.util.List;

/**
 * In format 2, one read after a kill proved a lost or partial commit. Up to format 3, a lost append
 * needed no session order. A replay of such a schedule would now show no anomaly, and so report an
 * unfixed bug as absent. This class appends the steps that the proof needs: a later write, a quiet
 * period, and the cited reads again.
 */
final class LostCommitUpgrade {
  private static final String LOST_APPEND = "lost-append";

  private LostCommitUpgrade() {}

  /** Returns the steps of {@code stored}. Appended ones have the replies of a reproduction. */
  static List<Step> addEvidence(Counterexample stored) {
    if (!(stored.failure() instanceof Anomaly anomaly)
        || !List.of("recovery", LOST_APPEND).contains(anomaly.adyaClass())
        || stored.steps().stream().anyMatch(step -> step.action() instanceof Action.Quiesce)
        || ProofVerifier.verifyProof(stored.steps(), anomaly.weakestViolatedModel(), anomaly)
            .isEmpty()) {
      return stored.steps();
    }
    List<Observation> cited = anomaly.proof().observations();
    if (anomaly.adyaClass().equals(LOST_APPEND)) {
      cited = List.of(cited.get(0), cited.get(cited.size() - 1));
    }
    Transactions transactions = Transactions.splitSteps(stored.steps());
    LossEvidence evidence = new LossEvidence(stored.steps());
    evidence.beginProof(
        findNode(transactions, cited.get(0)),
        findNode(transactions, cited.get(1)),
        LossEvidence.QUIET_MILLIS);
    // The proof has pairs of a write and a read, and the read that lacks its write must be last.
    for (int index = cited.size() - 1; index > 0; index -= 2) {
      var read = transactions.getStatement(cited.get(index));
      evidence.addStep(read.request(), read.reply());
    }
    evidence.addStep(Request.COMMIT, Reply.OK);
    return evidence.getSteps();
  }

  private static int findNode(Transactions transactions, Observation cited) {
    return transactions
        .getFaults()
        .getNode(transactions.getTransaction(cited.transaction()).session());
  }
}
