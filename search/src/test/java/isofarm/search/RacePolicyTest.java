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

  @Test
  void sandboxReplacesTimedSuspensionsFromTheSecondRunOn() {
    SearchGuide guide = SearchGuide.forFarm(DEFAULTS);
    List<RaceMode> modes =
        IntStream.range(0, 1000)
            .mapToObj(seed -> guide.chooseParameters(seed, List.of(), true).races())
            .toList();

    assertThat(modes.get(1)).isEqualTo(RaceMode.PREEMPTIONS);
    assertThat(modes).doesNotContain(RaceMode.STATEMENTS);
    assertThat(modes).filteredOn(RaceMode.PREEMPTIONS::equals).hasSize(300);
    assertThat(modes).filteredOn(RaceMode.MULTICORE::equals).hasSize(30);
    assertThat(modes).filteredOn(RaceMode.STRESS::equals).hasSize(30);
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
