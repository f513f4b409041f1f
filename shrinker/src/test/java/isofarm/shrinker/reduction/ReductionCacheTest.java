package isofarm.shrinker.reduction;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReductionCacheTest {
  private static Recording recordLostCommit(int session, String key, String value) {
    Request begin = new Request(Verb.BEGIN, "serializable", "");
    List<Step> steps =
        List.of(
            new Step(session, begin, Reply.OK, 0),
            new Step(session, new Request(Verb.PUT, key, value), Reply.OK, 0),
            new Step(session, Request.COMMIT, Reply.OK, 0),
            new Step(0, new Action.Kill(1), Reply.OK, 0),
            new Step(0, new Action.Start(1), Reply.OK, 0),
            new Step(session + 1, begin, Reply.OK, 0),
            new Step(session + 1, new Request(Verb.GET, key, ""), Reply.NIL, 0),
            new Step(session + 1, Request.COMMIT, Reply.OK, 0));
    return new Recording(
        Schedule.fromSteps(steps),
        Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE).anomalies().get(0));
  }

  @Test
  void sharesAReductionOnlyAmongCutsThatDifferInNames() {
    ReductionCache cache = new ReductionCache();
    Recording reduced = recordLostCommit(1, "x", "1");
    cache.putReduction(recordLostCommit(5, "a", "7"), reduced);

    assertThat(cache.findReduction(recordLostCommit(9, "b", "8"))).contains(reduced);
    assertThat(cache.findReduction(recordLostCommit(5, "a", "7".repeat(100)))).isEmpty();
  }
}
