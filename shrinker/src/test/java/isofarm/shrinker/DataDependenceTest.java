package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Findings of bugs that need exact keys or values, as a collision of checksums does. */
class DataDependenceTest {
  private static final int NEEDED_APPEND_COUNT = 45;

  private final InMemoryBuild common = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final InMemoryBuild colliding = InMemoryBuild.withBugs(Bug.PAIR_RARE);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.04})
  void needlessWritesAmongManyNeededOnesAreRemovedWithoutAFreshInstanceForEach(double drift)
      throws Exception {
    String appends =
        IntStream.range(0, NEEDED_APPEND_COUNT)
            .mapToObj(
                index ->
                    "3 APPEND list "
                        + index
                        + ",;"
                        + (index % 2 == 0 ? "" : "3 PUT other" + index + " 1;")
                        + "3 COMMIT;")
            .collect(Collectors.joining());
    Finding finding = common.recordFinding("3 PUT first 1;" + appends + Scripts.LOST_UPDATE);
    Replayer replayer =
        common
            .setDrift(drift)
            .failWhen(
                (schedule, mode) ->
                    schedule.stream()
                            .filter(step -> step.hasVerb(Verb.APPEND))
                            .map(Step::action)
                            .distinct()
                            .count()
                        == NEEDED_APPEND_COUNT);

    Shrunk result = Shrunk.shrinkFinding(finding, replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(NEEDED_APPEND_COUNT + 4);
    // One check of the 96 removals and one series, with their disturbed replays.
    assertThat(result.cost().freshReplayCount()).isLessThan(200);
  }

  @Test
  void collisionOfLongListsIsReducedToOnePutOfTheirPrefix() throws Exception {
    String appends =
        IntStream.range(0, 64)
            .mapToObj(index -> "3 APPEND list " + index + ",; 3 COMMIT;")
            .collect(Collectors.joining());
    String conflict =
        "1 GET list; 2 APPEND list %d,; 2 COMMIT; 4 GET list; 4 COMMIT; 1 APPEND list x,; 1 COMMIT";
    String script =
        IntStream.iterate(100, element -> element + 1)
            .mapToObj(element -> appends + conflict.formatted(element))
            .filter(
                each ->
                    colliding.givesAnomaly(
                        Scripts.parseScript(each, colliding.getIsolation()), "lost-update"))
            .findFirst()
            .orElseThrow();

    Shrunk result = Shrunk.shrinkFinding(colliding.recordFinding(script), colliding);

    assertThat(result.counterexample().countOperations())
        .as(Scripts.formatScript(result.counterexample().steps()))
        .isLessThanOrEqualTo(5);
    assertThat(result.label()).isNotEqualTo(Label.FLAKY);
  }

  /** The commit of session 2 was released first, and took effect after the read of session 1. */
  @Test
  void freeRunningHistoryIsReducedInTheOrderInWhichItsStatementsTookEffect() throws Exception {
    List<Step> serial =
        common
            .recordFinding("2 GET x; 2 PUT x 1; 1 GET x; 1 PUT x 2; 2 COMMIT; 1 COMMIT")
            .counterexample()
            .steps();
    List<Step> history = new ArrayList<>();
    for (int index : new int[] {0, 1, 2, 6, 3, 4, 5, 7}) {
      Step step = serial.get(index);
      history.add(
          new Step(
              step.session(), step.action(), step.reply(), index == 6 ? 3 : 0, index != 7, null));
    }
    Counterexample sighting = new Counterexample(history, common.findAnomalies(history).get(0));

    ReducedFinding reduced = common.createShrinker().reduceFinding(sighting, 0).orElseThrow();

    assertThat(reduced.counterexample().steps()).hasSize(8).noneMatch(Step::raced);
  }

  @Test
  void raceBlockThatFailsOnlyOnTheKeysOfSomeRepetitionsBecomesAPlainCase() throws Exception {
    Counterexample block = createBlock(Scripts.LOST_UPDATE, 0);
    assertThat(colliding.givesAnomaly(block.steps().subList(0, 8), "lost-update")).isFalse();

    Shrunk result = Shrunk.shrinkFinding(colliding.createFinding(block), colliding);

    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.counterexample().steps())
        .hasSize(8)
        .allMatch(step -> step.isRequest() && !step.raced());
  }

  @Test
  void raceBlockThatFailsOnItsOwnKeysIsReducedWithoutRepetitions() throws Exception {
    Shrinker shrinker = colliding.createShrinker();

    ReducedFinding reduced =
        shrinker
            .reduceFinding(
                createBlock("1 GET x; 2 GET x; 2 PUT x 774; 2 COMMIT; 1 PUT x 2; 1 COMMIT", 2), 0)
            .orElseThrow();

    assertThat(reduced.counterexample().steps()).hasSize(8).noneMatch(Step::raced);
    assertThat(shrinker.getCost().freshReplayCount()).isZero();
  }

  /** The first {@code serialHitCount} replays without a repeat step fail, as if by a timer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void raceBlockGetsACaseAlthoughItsSerialFormFailedOnlyByChance(int serialHitCount)
      throws Exception {
    Counterexample block = createBlock(Scripts.LOST_UPDATE, 2);
    AtomicInteger serialCount = new AtomicInteger();
    // One hit suffices for the expanded block, and three for a single repetition.
    int minimumStepCount = serialHitCount == 1 ? 100 : 0;
    Replayer replayer =
        common.failWhen(
            (schedule, mode) ->
                RaceBlock.isRepeated(schedule)
                    || (schedule.size() >= minimumStepCount
                        && serialCount.incrementAndGet() <= serialHitCount));
    Shrinker shrinker =
        Shrunk.createShrinker(common.createFinding(block), replayer, ShrinkListener.NONE);

    ReducedFinding reduced = shrinker.reduceFinding(block, 0).orElseThrow();
    serialCount.set(0);
    MinimalCase result = shrinker.publishCase(block, reduced, null, 0).orElseThrow();

    assertThat(result.schedule().label()).isEqualTo(Label.CONFIRMED);
    assertThat(RaceBlock.isRepeated(result.schedule().counterexample().steps())).isTrue();
  }

  /** Returns a sighting of the lost update {@code script}, with a race from its first commit. */
  private Counterexample createBlock(String script, int racingCount) {
    Counterexample recorded = common.recordFinding(script).counterexample();
    List<Step> raced = RaceBlock.markRace(recorded.steps(), 5, 5 + racingCount);
    return new Counterexample(
        new RaceBlock(raced, new Action.Repeat(1000, 1, 0)).toSchedule(), recorded.failure());
  }
}
