package isofarm.shrinker.schedule;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;

/**
 * In format 2, one read after a kill proved a lost or partial commit. Up to format 3, a lost append
 * needed no session order. A replay of such a schedule would now show no anomaly, and so report an
 * unfixed bug as absent. This class appends the steps that the proof needs: a later write, a quiet
 * period, and the cited reads again.
 */
final class LostCommitUpgrade {
  /** The quiet period of a campaign with the default {@code statement_timeout}. */
  private static final int QUIET_MILLIS = 2_000;

  private static final String MARKER_KEY = "~audit";
  private static final String LOST_APPEND = "lost-append";

  private final List<Step> steps;
  private final Transactions transactions;
  private int session;

  private LostCommitUpgrade(List<Step> recorded) {
    steps = new ArrayList<>(recorded);
    transactions = Transactions.splitSteps(recorded);
    session = recorded.stream().mapToInt(Step::session).max().orElse(0);
  }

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
    LostCommitUpgrade upgrade = new LostCommitUpgrade(stored.steps());
    upgrade.beginOnNodeOf(cited.get(0));
    upgrade.addStep(new Request(Verb.PUT, MARKER_KEY, "1"), Reply.OK);
    upgrade.addStep(Request.COMMIT, Reply.OK);
    upgrade.steps.add(new Step(0, new Action.Quiesce(QUIET_MILLIS), Reply.OK, 0));
    upgrade.beginOnNodeOf(cited.get(1));
    upgrade.addStep(new Request(Verb.GET, MARKER_KEY, ""), new Reply.Value("1"));
    // The proof has pairs of a write and a read, and the read that lacks its write must be last.
    for (int index = cited.size() - 1; index > 0; index -= 2) {
      var read = upgrade.transactions.getStatement(cited.get(index));
      upgrade.addStep(read.request(), read.reply());
    }
    upgrade.addStep(Request.COMMIT, Reply.OK);
    return upgrade.steps;
  }

  private void beginOnNodeOf(Observation cited) {
    int node =
        transactions
            .getFaults()
            .getNode(transactions.getTransaction(cited.transaction()).session());
    session++;
    addStep(new Action.Connect(node), Reply.OK);
    addStep(TransactionMode.findDefaultBegin(steps).orElseThrow(), Reply.OK);
  }

  private void addStep(Action action, Reply reply) {
    steps.add(new Step(session, action, reply, 0));
  }
}
