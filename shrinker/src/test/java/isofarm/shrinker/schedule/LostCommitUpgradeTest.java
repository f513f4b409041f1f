package isofarm.shrinker.schedule;

import static isofarm.config.ConsistencyModel.READ_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostCommitUpgradeTest {
  @Test
  void scheduleOfFormat2GetsTheStepsThatProveItsLoss() {
    Request begin = new Request(Verb.BEGIN, "read-committed", "");
    List<Step> steps =
        List.of(
            new Step(1, begin, Reply.OK, 0),
            new Step(1, new Request(Verb.PUT, "x", "1"), Reply.OK, 0),
            new Step(1, Request.COMMIT, Reply.OK, 0),
            new Step(0, new Action.Kill(1), Reply.OK, 0),
            new Step(0, new Action.Start(1), Reply.OK, 0),
            new Step(2, begin, Reply.OK, 0),
            new Step(2, new Request(Verb.GET, "x", ""), Reply.NIL, 0),
            new Step(2, Request.COMMIT, Reply.OK, 0));
    Proof proof =
        new Proof(
            List.of(),
            List.of(
                new Observation(0, 0, Verb.PUT, "x", "1"),
                new Observation(5, 0, Verb.GET, "x", null)));
    Anomaly stored = new Anomaly("lost-commit", "recovery", "lost-commit", READ_COMMITTED, proof);

    List<Step> upgraded = LostCommitUpgrade.addEvidence(new Counterexample(steps, stored));

    assertThat(upgraded.subList(0, steps.size())).isEqualTo(steps);
    assertThat(Checker.checkSteps(upgraded, READ_COMMITTED).signatureCounts())
        .containsOnlyKeys("lost-commit");
    assertThat(LostCommitUpgrade.addEvidence(new Counterexample(upgraded, stored)))
        .isEqualTo(upgraded);
  }
}
