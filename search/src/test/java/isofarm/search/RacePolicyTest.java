package isofarm.search;

import static isofarm.search.SearchFixtures.createCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RacePolicyTest {
  private static final Campaign DEFAULTS =
      createCampaign("portfolio", 0, null).withSearch(SearchSettings.DEFAULT);

  @Test
  void farmRacesAShareOfItsRunsAndSomeOnSeveralCores() {
    assertThat(listModes(SearchGuide.forFarm(DEFAULTS)))
        .containsOnly(
            RaceMode.NONE,
            RaceMode.DISCONNECTS,
            RaceMode.STATEMENTS,
            RaceMode.MULTICORE,
            RaceMode.STRESS)
        .filteredOn(RaceMode::racesStatements)
        .hasSize(150);
  }

  /** A late start cuts the first runs, and the next run then supplies the evidence for a pass. */
  @ParameterizedTest
  @CsvSource({"0, NONE", "833, NONE", "834, STATEMENTS"})
  void blockRunIsDeferredWhileFinishedRunsHaveFewOperations(int operationCount, RaceMode expected) {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    RunFeedback feedback =
        new RunFeedback(Duration.ZERO, Duration.ofSeconds(1), operationCount, 0, new byte[0]);
    List<RunParameters> firstRuns =
        LongStream.range(0, 3).mapToObj(guide::chooseParameters).toList();
    firstRuns.forEach(run -> guide.acceptFeedback(run, feedback));

    RunParameters fourthRun = guide.chooseParameters(3);

    assertThat(fourthRun.races()).isEqualTo(expected);
    if (expected == RaceMode.NONE) {
      guide.acceptFeedback(
          fourthRun, new RunFeedback(Duration.ZERO, Duration.ofSeconds(1), 2_500, 0, new byte[0]));
      assertThat(guide.chooseParameters(4).races()).isEqualTo(RaceMode.STATEMENTS);
    }
  }

  @Test
  void sandboxReplacesTimedSuspensionsFromTheSecondRunOn() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    List<RaceMode> modes =
        IntStream.range(0, 1000)
            .mapToObj(seed -> guide.chooseParameters(seed, List.of(), true).races())
            .toList();

    assertThat(modes.subList(0, 2)).containsExactly(RaceMode.NONE, RaceMode.SCENARIOS);
    assertThat(modes).doesNotContain(RaceMode.STATEMENTS);
    assertThat(modes).filteredOn(RaceMode.SCENARIOS::equals).hasSize(700);
    assertThat(modes).filteredOn(RaceMode.PREEMPTIONS::equals).hasSize(46);
    assertThat(modes).filteredOn(RaceMode.MULTICORE::equals).hasSize(10);
    assertThat(modes).filteredOn(RaceMode.STRESS::equals).hasSize(10);
  }

  @Test
  void preemptionsKeepTheirShareOfTheTimeBesideRunsWithLongTriage() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    guide.recordKnownPlainBug();

    assertThat(measurePreemptionShare(guide)).isBetween(0.28, 0.33);
  }

  @Test
  void preemptionsGetHalfOfTheTimeWhileNoBugIsKnown() {
    assertThat(measurePreemptionShare(SearchGuide.forFarm(DEFAULTS))).isBetween(0.48, 0.53);
  }

  @Test
  void knownRaceRaisesTheShareOfPreemptions() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    guide.recordKnownRace();

    assertThat(measurePreemptionShare(guide)).isBetween(0.67, 0.73);
  }

  @ParameterizedTest
  @CsvSource({"false, 300", "true, 700"})
  void knownPlainBugEndsTheInitialShareUnlessARaceIsKnown(boolean hasKnownRace, int expected) {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    guide.recordKnownPlainBug();
    if (hasKnownRace) {
      guide.recordKnownRace();
    }

    assertThat(
            IntStream.range(0, 1000)
                .mapToObj(seed -> guide.chooseParameters(seed, List.of(), true)))
        .filteredOn(run -> run.races() == RaceMode.SCENARIOS)
        .hasSize(expected);
  }

  @Test
  void runsThatNeverEndStopCounting() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    IntStream.range(0, 100).forEach(seed -> guide.chooseParameters(-seed, List.of(), true));

    assertThat(measurePreemptionShare(guide)).isBetween(0.45, 0.55);
  }

  /** Four slots for an hour, on which a preemption run takes 3 s and any other 50 s. */
  private static double measurePreemptionShare(SearchGuide guide) {
    RunParameters[] runs = new RunParameters[4];
    int[] endSeconds = new int[runs.length];
    int preemptionSeconds = 0;
    for (int second = 0; second < 3_600; second++) {
      guide.advanceClock(Duration.ofSeconds(second).toNanos());
      for (int slot = 0; slot < runs.length; slot++) {
        if (endSeconds[slot] == second) {
          if (runs[slot] != null) {
            guide.acceptFeedback(
                runs[slot],
                new RunFeedback(Duration.ZERO, Duration.ofSeconds(3), 0, 0, new byte[0]));
          }
          runs[slot] = guide.chooseParameters(second * runs.length + slot, List.of(), true);
          endSeconds[slot] = second + (runs[slot].races().needsSandbox() ? 3 : 50);
        }
        preemptionSeconds += runs[slot].races() == RaceMode.SCENARIOS ? 1 : 0;
      }
    }
    return preemptionSeconds / (3_600.0 * runs.length);
  }

  @Test
  void fourthRunRacesForTenSecondsWhileOtherRunsAreShort() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS.withDuration(Duration.ofMinutes(1)));

    RunParameters fourth = LongStream.range(0, 4).mapToObj(guide::chooseParameters).toList().get(3);

    assertThat(fourth.races()).isEqualTo(RaceMode.STATEMENTS);
    assertThat(fourth.timeLimit()).hasSeconds(10);
    assertThat(fourth.operationCount()).isEqualTo(RunLengthPolicy.MAXIMUM_OPERATION_COUNT);
  }

  @Test
  void serialTargetGetsFewerRaceRuns() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    for (RaceMode expected : List.of(RaceMode.STATEMENTS, RaceMode.MULTICORE)) {
      RunParameters raceRun =
          Stream.generate(() -> guide.chooseParameters(0))
              .filter(each -> each.races().racesStatements())
              .findFirst()
              .orElseThrow();
      assertThat(raceRun.races()).isEqualTo(expected);
      guide.acceptFeedback(raceRun, RunFeedback.forRaceRun(true));
    }

    assertThat(listModes(guide)).filteredOn(RaceMode::racesStatements).hasSize(10);
  }

  @Test
  void singleSeedsAndAShareOfZeroNeverRace() {
    assertThat(listModes(new SearchGuide(DEFAULTS))).containsOnly(RaceMode.NONE);
    assertThat(listModes(SearchGuide.forFarm(createCampaign("portfolio", 0, null))))
        .containsOnly(RaceMode.NONE);
  }

  private static List<RaceMode> listModes(SearchGuide guide) {
    return IntStream.range(0, 1000).mapToObj(seed -> guide.chooseParameters(seed).races()).toList();
  }
}
