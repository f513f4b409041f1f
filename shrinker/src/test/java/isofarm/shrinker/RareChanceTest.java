package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.server.Database;
import isofarm.target.Instance;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bug that is active during few statements, and that an ordinary run has sighted. */
class RareChanceTest {
  private static final double ACTIVE_SHARE = 0.005;

  private static Replay replayWithRareBug(List<Step> schedule, SplittableRandom random) {
    Set<Bug> bugs = EnumSet.noneOf(Bug.class);
    Database database =
        new Database(EngineKind.SNAPSHOT, bugs, EnumSet.allOf(Feature.class), "rare", random);
    InMemoryDriver driver =
        new InMemoryDriver(
            database,
            () -> {
              bugs.clear();
              if (random.nextDouble() < ACTIVE_SHARE) {
                bugs.add(Bug.LOST_UPDATE);
              }
              return false;
            });
    try {
      return ScheduleReplay.replaySchedule(new Instance(driver), schedule, ReplayObserver.NONE);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void longFindingBecomesARepeatedCase(int seed) throws Exception {
    assertRepeatedCase(seed, List.of());
  }

  @Test
  void longSandboxedFindingBecomesARepeatedCase() throws Exception {
    assertRepeatedCase(1, List.of(new Step(0, new Action.Seed(1), Reply.OK, 0)));
  }

  private static void assertRepeatedCase(int seed, List<Step> firstSteps) throws Exception {
    String earlierTransactions =
        IntStream.range(0, 1000)
            .mapToObj(index -> "3 PUT key" + index + " 1; 3 COMMIT;")
            .collect(Collectors.joining());
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    List<Step> steps = new ArrayList<>(firstSteps);
    steps.addAll(
        build.recordFinding(earlierTransactions + Scripts.LOST_UPDATE).counterexample().steps());
    List<Step> history = build.recordSteps(steps);
    Finding finding =
        build.createFinding(new Counterexample(history, build.findAnomalies(history).get(0)));
    SplittableRandom random = new SplittableRandom(seed);

    Shrunk result =
        Shrunk.shrinkFinding(
            finding,
            new SynchronousReplayer((schedule, mode) -> replayWithRareBug(schedule, random)));

    assertThat(RaceBlock.fromSchedule(result.counterexample().steps()))
        .hasValueSatisfying(block -> assertThat(block.hasRace()).isFalse());
    assertThat(result.counterexample().countOperations()).isEqualTo(4);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }
}
