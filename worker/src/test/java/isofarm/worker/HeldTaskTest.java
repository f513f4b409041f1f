package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.work.Task;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeldTaskTest {
  private final List<CompletableFuture<Replay>> replays = new ArrayList<>();

  private final class QueueingReplayer implements Replayer {
    @Override
    public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
      CompletableFuture<Replay> replay = new CompletableFuture<>();
      replays.add(replay);
      return replay;
    }

    @Override
    public int getParallelism() {
      return 1;
    }
  }

  @Test
  void onlyFinishedReplaysCountAsProgress() {
    HeldTask held = new HeldTask(new Task.Confirm(1, "c1", "finding"));
    Replayer tracked = held.trackReplays(new QueueingReplayer());

    tracked.replaySchedule(List.of(), ReplayMode.FRESH).cancel(false);
    CompletableFuture<Replay> second = tracked.replaySchedule(List.of(), ReplayMode.FRESH);
    assertThat(replays.get(0)).isCancelled();
    assertThat(held.describeProgress().progress()).isZero();

    second.complete(null);
    assertThat(held.describeProgress().progress()).isOne();
  }
}
