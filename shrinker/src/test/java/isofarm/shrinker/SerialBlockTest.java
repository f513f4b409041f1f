package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.step.Action.Repeat;
import isofarm.history.step.Action.Sleep;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SerialBlockTest {
  /** The bug needs a collision of checksums, which about one repetition in 500 has. */
  @Test
  void blockThatFailsRarelyWithoutItsRaceGetsNoSearchForBackgroundWork() throws Exception {
    Finding finding = InMemoryBuild.withBugs(Bug.LOST_UPDATE).recordFinding(Scripts.LOST_UPDATE);
    Counterexample recorded = finding.counterexample();
    RaceBlock block =
        new RaceBlock(RaceBlock.markRace(recorded.steps(), 0, 2), new Repeat(1000, 1, 0));
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.PAIR_RARE);
    List<List<Step>> replayed = new ArrayList<>();
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              replayed.add(schedule);
              // Short blocks miss, as they do for a bug of one repetition in thousands.
              boolean isShortBlock =
                  RaceBlock.fromSchedule(schedule).filter(each -> each.count() < 200).isPresent();
              return (isShortBlock ? build.withoutBugs() : build)
                  .replaySchedule(schedule, mode)
                  .join();
            });
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);

    Counterexample reduced =
        shrinker
            .reduceFinding(new Counterexample(block.toSchedule(), recorded.failure()), 0)
            .orElseThrow()
            .counterexample();

    assertThat(reduced.steps()).allMatch(step -> step.isRequest() && !step.raced());
    assertThat(replayed)
        .noneMatch(
            schedule ->
                SandboxSteps.findSeed(schedule).isPresent()
                    && schedule.stream().anyMatch(step -> step.action() instanceof Sleep));
  }
}
