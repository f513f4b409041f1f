package isofarm.shrinker.trial;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayCacheTest {
  private static final int REPLAY_COUNT = 100;

  @Test
  void memoryLimitCountsLargeReplies() {
    String text = "x".repeat(1_000_000);

    assertThat(
            List.of(
                    new Reply.Value(text),
                    new Reply.Rows(List.of("k", text)),
                    new Reply.Failure(text),
                    new Reply.Status(text))
                .stream()
                .map(ReplayCacheTest::countRetainedReplays))
        .containsExactly(24L, 24L, 24L, 24L);
  }

  @Test
  void ordinaryRepliesAreRetained() {
    assertThat(countRetainedReplays(new Reply.Value("1"))).isEqualTo(REPLAY_COUNT);
  }

  @Test
  void acceleratedReplayInTheSandboxServesFreshTrialsOfItsOwnSeed() {
    ReplayCache cache = new ReplayCache();
    Replay replay = new Replay(List.of(), new int[0], -1, List.of(), true, "");

    cache.addReplay(createSeeded(1), ReplayMode.ACCELERATED, replay);
    cache.addReplay(createSeeded(2), ReplayMode.ACCELERATED, replay);

    assertThat(cache.findReplay(createSeeded(1), ReplayMode.FRESH, 0)).isPresent();
    assertThat(cache.findReplay(createSeeded(2), ReplayMode.FRESH, 0)).isEmpty();
  }

  private static Schedule createSeeded(int seed) {
    return Schedule.fromSteps(List.of(new Step(0, new Action.Seed(seed), Reply.OK, 0)));
  }

  private static long countRetainedReplays(Reply reply) {
    ReplayCache cache = new ReplayCache();
    List<Schedule> schedules = new ArrayList<>();
    for (int index = 0; index < REPLAY_COUNT; index++) {
      List<Step> steps = List.of(new Step(1, new Request(Verb.GET, "k" + index, ""), reply, 0));
      Schedule schedule = Schedule.fromSteps(steps);
      cache.addReplay(
          schedule, ReplayMode.FRESH, new Replay(steps, new int[] {0}, -1, List.of(), true, ""));
      schedules.add(schedule);
    }
    return schedules.stream()
        .filter(schedule -> cache.findReplay(schedule, ReplayMode.FRESH, 0).isPresent())
        .count();
  }
}
