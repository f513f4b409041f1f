package isofarm.history.step;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionsTest {
  private static final Step KILL = new Step(0, new Action.Kill(2), Reply.OK, 0);
  private static final Step DISCONNECT = new Step(1, new Action.Disconnect(), Reply.OK, 0);
  private static final Step UNANSWERED_COMMIT = new Step(1, Request.COMMIT, Reply.CLOSED, 0);

  @Test
  void lostConnectionAbortsAnOpenTransaction() {
    assertThat(findOutcome(DISCONNECT)).isEqualTo(Outcome.ABORTED);
    assertThat(findOutcome(KILL)).isEqualTo(Outcome.ABORTED);
    assertThat(findOutcome(KILL, UNANSWERED_COMMIT)).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void commitThatMayHaveArrivedIsUnknown() {
    Step pausedCommit = new Step(1, Request.COMMIT, new Reply.Status("YIELD point"), 0);
    Step otherKill = new Step(0, new Action.Kill(1), Reply.OK, 0);

    assertThat(findOutcome(UNANSWERED_COMMIT, KILL)).isEqualTo(Outcome.UNKNOWN);
    assertThat(findOutcome(pausedCommit, DISCONNECT)).isEqualTo(Outcome.UNKNOWN);
    assertThat(findOutcome(otherKill, UNANSWERED_COMMIT)).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void deferredKillEndsConnectionsOnlyAtTheStart() {
    Step kill = new Step(0, new Action.Kill(2, false, 3), Reply.OK, 0);
    Step start = new Step(0, new Action.Start(2), Reply.OK, 0);
    Step pausedCommit = new Step(1, Request.COMMIT, new Reply.Status("YIELD point"), 0);

    assertThat(findOutcome(kill, UNANSWERED_COMMIT)).isEqualTo(Outcome.UNKNOWN);
    assertThat(findOutcome(pausedCommit, kill, new Step(1, Request.RESUME, Reply.OK, 0)))
        .isEqualTo(Outcome.COMMITTED);
    assertThat(findOutcome(kill, start, UNANSWERED_COMMIT)).isEqualTo(Outcome.ABORTED);
  }

  private static Outcome findOutcome(Step... lastSteps) {
    List<Step> steps = new ArrayList<>();
    steps.add(new Step(1, new Action.Connect(2), Reply.OK, 0));
    steps.add(new Step(1, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0));
    steps.add(new Step(1, new Request(Verb.PUT, "x", "1"), Reply.OK, 0));
    steps.addAll(List.of(lastSteps));
    return Transactions.splitSteps(steps).getTransaction(1).outcome();
  }
}
