package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers that a timer or a race supplied in the history become steps of a confirmed schedule. */
class StabilizationTest {
  private static final String STALE_READER =
      "2 PUT x 1; 2 COMMIT; 1 GET x; 2 PUT x 2; 2 COMMIT; 3 MAINTAIN gc; 1 GET x; 1 COMMIT";

  /** Returns a build whose garbage collector runs before the last read in some of the replays. */
  private static Replayer collectByTimer(
      InMemoryBuild build, double probability, SplittableRandom random) {
    return new SynchronousReplayer(
        (schedule, mode) -> {
          int index =
              IntStream.range(0, schedule.size())
                  .filter(each -> schedule.get(each).hasVerb(Verb.GET))
                  .max()
                  .orElse(0);
          if (random.nextDouble() >= probability) {
            return build.replaySchedule(schedule, mode).join();
          }
          List<Step> withTask = new ArrayList<>(schedule);
          withTask.add(index, new Step(99, new Request(Verb.MAINTAIN, "gc", ""), Reply.OK, 0));
          List<Step> steps =
              build.recordSteps(withTask).stream().filter(step -> step.session() != 99).toList();
          return new Replay(
              steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
        });
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.5})
  void timerBecomesAMaintenanceStep(double probability) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.GC_IGNORES_READERS);
    SplittableRandom random = new SplittableRandom(1);
    List<Step> schedule =
        Scripts.parseScript(STALE_READER.replace("3 MAINTAIN gc; ", ""), build.getIsolation());
    List<Step> history =
        collectByTimer(build, 1, random).replaySchedule(schedule, ReplayMode.FRESH).join().steps();
    Finding finding =
        build.createFinding(new Counterexample(history, build.findAnomalies(history).get(0)));

    for (int trial = 0; trial < 10; trial++) {
      Shrunk result = Shrunk.shrinkFinding(finding, collectByTimer(build, probability, random));
      Shrunk reliable = selectReliableSchedule(result, probability);

      ShrinkerTest.assertMinimalFailure(build, reliable);
      // The first, second or third label series of a publication passes without a miss.
      assertThat(reliable.replays())
          .isIn(new ReplayCounts(20, 20), new ReplayCounts(46, 46), new ReplayCounts(50, 50));
    }
  }

  /**
   * Returns the confirmed schedule of {@code result} as a case. If the timer fired in a replay
   * without the added step, the case lacks that step and is flaky.
   */
  private static Shrunk selectReliableSchedule(Shrunk result, double timerProbability) {
    MinimalCase minimal = result.minimal();
    if (result.label() != Label.FLAKY) {
      assertThat(timerProbability).isLessThan(0.25);
      return result;
    }
    assertThat(timerProbability).isPositive();
    assertThat(result.counterexample().steps())
        .allMatch(step -> step.isRequest() && !step.hasVerb(Verb.MAINTAIN));
    return new Shrunk(
        new MinimalCase(minimal.confirmed(), minimal.minimality(), minimal.cause(), null, null),
        result.cost());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3})
  void timerWithoutATaskBecomesOneSleep(double probability) throws Exception {
    InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    InMemoryBuild correct = buggy.withoutBugs();
    SplittableRandom random = new SplittableRandom(1);
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              boolean isDue =
                  random.nextDouble() < probability
                      || schedule.stream()
                          .anyMatch(
                              step ->
                                  step.action() instanceof Action.Sleep sleep
                                      && sleep.millis() >= 300);
              return (isDue ? buggy : correct).replaySchedule(schedule, mode).join();
            });

    for (int trial = 0; trial < 10; trial++) {
      Shrunk result =
          selectReliableSchedule(
              Shrunk.shrinkFinding(buggy.recordFinding(Scripts.LOST_UPDATE), replayer),
              probability);

      assertThat(result.label()).isEqualTo(Label.CONFIRMED);
      assertThat(result.counterexample().steps()).filteredOn(step -> !step.isRequest()).hasSize(1);
    }
  }

  @Test
  void timerInARaceBlockBecomesAMaintenanceStepWithoutAStart() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.GC_IGNORES_READERS);
    List<Step> schedule =
        Scripts.parseScript(STALE_READER.replace("3 MAINTAIN gc; ", ""), build.getIsolation());
    Replayer collecting = collectByTimer(build, 1, new SplittableRandom(1));
    List<Step> history = collecting.replaySchedule(schedule, ReplayMode.FRESH).join().steps();
    RaceBlock block =
        new RaceBlock(RaceBlock.markRace(history, 4, 6), new Action.Repeat(1000, 1, 0));
    Counterexample sighting =
        new Counterexample(block.toSchedule(), build.findAnomalies(history).get(0));
    Shrinker shrinker =
        Shrunk.createShrinker(build.createFinding(sighting), build, ShrinkListener.NONE);

    ReducedFinding reduced = shrinker.reduceFinding(sighting, 0).orElseThrow();

    assertThat(reduced.counterexample().steps())
        .allMatch(step -> step.isRequest() && !step.raced())
        .anyMatch(step -> step.hasVerb(Verb.MAINTAIN));
    assertThat(shrinker.getCost().freshReplayCount()).isZero();
  }

  @Test
  void raceBecomesAPausePoint() throws Exception {
    InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    InMemoryBuild correct = buggy.withoutBugs();
    SplittableRandom random = new SplittableRandom(1);
    Counterexample recorded = buggy.recordFinding(Scripts.LOST_UPDATE).counterexample();
    List<Step> steps = new ArrayList<>(recorded.steps());
    steps.set(5, new Step(2, Request.COMMIT, Reply.OK, 0, true, null));
    // The bug needs a statement to run inside a commit, which a race achieves in 30% of the runs.
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              boolean overlaps =
                  IntStream.range(0, schedule.size() - 1)
                      .anyMatch(
                          index -> {
                            Step step = schedule.get(index);
                            boolean isPaused =
                                Reply.isYield(step.reply())
                                    && schedule.stream()
                                        .anyMatch(each -> each.hasVerb(Verb.YIELDS));
                            return step.hasVerb(Verb.COMMIT)
                                && schedule.get(index + 1).session() != step.session()
                                && (isPaused || (step.raced() && random.nextDouble() < 0.3));
                          });
              return (overlaps ? buggy : correct).replaySchedule(schedule, mode).join();
            });

    Shrunk result =
        Shrunk.shrinkFinding(
            buggy.createFinding(new Counterexample(steps, recorded.failure())), replayer);

    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.counterexample().steps())
        .noneMatch(Step::raced)
        .anyMatch(step -> Reply.isYield(step.reply()));
  }
}
