package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Comparison with the previous build, and reduction under the condition that it passes. */
class BaselineTest {
  private static final String HIDDEN_CONFLICT =
      "1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 3 PUT y 3; 3 COMMIT; 1 PUT x 2; 1 COMMIT";

  @Test
  void oldBugTakesOneBaselineReplay() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    AtomicInteger replayCount = new AtomicInteger();
    Replayer baseline =
        new SynchronousReplayer(
            (schedule, mode) -> {
              replayCount.incrementAndGet();
              return build.replaySchedule(schedule, mode).join();
            });

    assertThat(compareBuilds(build, baseline)).isEqualTo(BaselineComparison.PRESENT);
    assertThat(replayCount).hasValue(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_UPDATE", "COIN_TOSS"})
  void bugThatTheBaselineLacksIsIntroduced(Bug bug) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(bug);

    assertThat(compareBuilds(build, build.withoutBugs())).isEqualTo(BaselineComparison.INTRODUCED);
  }

  @Test
  void coinTossOnAnIdenticalBuildIsNeverIntroduced() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.COIN_TOSS);
    InMemoryBuild baseline = InMemoryBuild.withBugs(Bug.COIN_TOSS).setSeed(2);
    Counterexample slice = build.recordFinding(Scripts.LOST_UPDATE).counterexample();
    Shrinker shrinker = build.createShrinker();

    for (int count = 0; count < 10_000; count++) {
      assertThat(shrinker.compareWithBaseline(slice, baseline))
          .isNotEqualTo(BaselineComparison.INTRODUCED);
    }
  }

  @Test
  void flagThatEachProcessDrawsGivesNoIntroducedCause() throws Exception {
    for (int seed = 0; seed < 30; seed++) {
      InMemoryBuild build = InMemoryBuild.withBugs(Bug.PROCESS_COIN_TOSS).setSeed(seed);
      Shrinker shrinker = build.createShrinker();
      shrinker.requirePassOn(
          List.of(InMemoryBuild.withBugs(Bug.PROCESS_COIN_TOSS).setSeed(100 + seed)));

      assertThat(
              shrinker
                  .reduceFinding(build.recordFinding(Scripts.LOST_UPDATE).counterexample(), 0)
                  .stream())
          .noneMatch(reduced -> reduced.cause().isIntroduced());
    }
  }

  @Test
  void baselineThatCannotExecuteTheStepsGivesNoVerdict() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

    assertThat(compareBuilds(build, SynchronousReplayer.createDiverging()))
        .isEqualTo(BaselineComparison.UNKNOWN);
    assertThat(compareBuilds(build, SynchronousReplayer.createCrashing()))
        .isEqualTo(BaselineComparison.UNKNOWN);
  }

  @Test
  void introducedBugGetsAnIntroducedCase() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LAST_COMMIT_ONLY, Bug.ABORT_ERASES_STAMP);
    Shrinker shrinker = build.createShrinker();
    shrinker.requirePassOn(List.of(InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP)));

    MinimalCase result =
        shrinker
            .shrinkFinding(build.recordFinding(HIDDEN_CONFLICT).counterexample(), null)
            .orElseThrow();

    assertThat(result.cause().key()).isEqualTo("introduced/lost-update+third-transaction");
    assertThat(result.retained()).isNull();
  }

  @Test
  void introducedScheduleIsMaskedIfARemovalShowsAnOldBug() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    InMemoryBuild correct = build.withoutBugs();
    Shrinker shrinker = build.createShrinker();
    // The baseline loses updates too, but not in a schedule that deletes a key.
    shrinker.requirePassOn(
        List.of(
            new SynchronousReplayer(
                (schedule, mode) ->
                    (schedule.stream().anyMatch(step -> step.hasVerb(Verb.DELETE))
                            ? correct
                            : build)
                        .replaySchedule(schedule, mode)
                        .join())));
    Finding finding =
        build.recordFinding("3 GET extra; 3 DELETE other; 3 COMMIT; " + Scripts.LOST_UPDATE);

    MinimalCase result = shrinker.shrinkFinding(finding.counterexample(), null).orElseThrow();

    assertThat(result.cause().key())
        .as(Scripts.formatScript(result.schedule().counterexample().steps()))
        .isEqualTo("lost-update+read-of-key");
    assertThat(result.schedule().counterexample().countOperations()).isEqualTo(4);
    assertThat(result.retained().label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.retained().counterexample().countOperations()).isEqualTo(5);
  }

  private static BaselineComparison compareBuilds(InMemoryBuild build, Replayer baseline)
      throws InterruptedException {
    return build
        .createShrinker()
        .compareWithBaseline(build.recordFinding(Scripts.LOST_UPDATE).counterexample(), baseline);
  }
}
