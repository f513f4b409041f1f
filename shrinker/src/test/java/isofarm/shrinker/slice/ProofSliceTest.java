package isofarm.shrinker.slice;

import static isofarm.config.ConsistencyModel.SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.IsolationLevel;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.Scripts;
import isofarm.shrinker.schedule.LossEvidence;
import isofarm.shrinker.schedule.Recording;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProofSliceTest {
  @ParameterizedTest
  @EnumSource
  void sliceOfALostCommitStillProvesIt(ProofSlice.Reads reads) {
    LossEvidence evidence =
        new LossEvidence(
            Scripts.parseScript(
                "1 PUT x 1; 1 COMMIT; 2 PUT y 2; 2 COMMIT", IsolationLevel.SERIALIZABLE));
    evidence.beginProof(1, 1, 2_000);
    evidence.addStep(new Request(Verb.GET, "x", ""), Reply.NIL);
    evidence.addStep(Request.COMMIT, Reply.OK);
    List<Step> steps = evidence.getSteps();
    Anomaly loss = Checker.checkSteps(steps, SERIALIZABLE).anomalies().get(0);

    List<Step> slice =
        new ProofSlice(Recording.fromCounterexample(new Counterexample(steps, loss)))
            .createSlice(reads)
            .getSteps();

    assertThat(Checker.checkSteps(slice, SERIALIZABLE).anomalies())
        .extracting(Anomaly::anomaly)
        .containsExactly("lost-commit");
  }
}
