package isofarm.shrinker.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleHashTest {
  @Test
  void actionsWithEqualHashCodesGiveDifferentScheduleHashes() {
    List<Action> actions =
        List.of(
            new Request(Verb.GET, "Aa", ""),
            new Request(Verb.GET, "BB", ""),
            new Request(Verb.SCAN, "A", "Aa"),
            new Request(Verb.SCAN, "A", "BB"),
            new Action.Stall(1, 2, 31),
            new Action.Stall(1, 3, 0));

    assertThat(actions)
        .map(action -> Schedule.fromSteps(List.of(new Step(1, action, Reply.OK, 0))).hashActions())
        .doesNotHaveDuplicates();
  }
}
