package isofarm.worker.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayCodecTest {
  @Test
  void preservesStepsAndFailures() {
    Replay replay =
        new Replay(
            List.of(new Step(1, Request.COMMIT, Reply.CLOSED, 0, false, "COMMIT")),
            new int[] {3},
            0,
            List.of(new TargetFailure.Crash("exit code 1")),
            false,
            "log");

    assertThat(ReplayCodec.decodeReplay(ReplayCodec.encodeReplay(replay)))
        .usingRecursiveComparison()
        .isEqualTo(replay);
  }
}
