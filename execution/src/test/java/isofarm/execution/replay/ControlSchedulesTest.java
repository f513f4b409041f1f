package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlSchedulesTest {
  @Test
  void hundredsOfSleepsTakeSecondsAndTheLastOnesKeepTheirTime() {
    List<Step> steps = Collections.nCopies(500, new Step(0, new Action.Sleep(5_000), Reply.OK, 0));

    List<Integer> durations =
        ControlSchedules.shortenSleeps(steps).stream()
            .map(step -> ((Action.Sleep) step.action()).millis())
            .toList();

    assertThat(durations.subList(0, 490)).containsOnly(1);
    assertThat(durations.subList(490, 500)).containsOnly(1_000);
  }
}
