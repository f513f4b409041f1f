package isofarm.search;

import static isofarm.search.SearchFixtures.FULL_TARGET;
import static isofarm.search.SearchFixtures.createCampaign;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.execution.Release;
import isofarm.history.run.RaceMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.search.race.RaceGenerator;
import isofarm.search.strategy.StrategyName;
import isofarm.target.StatementForms;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CombinedTriggersTest {
  private static final Campaign CAMPAIGN = createCampaign("portfolio", 0, 30_000);

  @Test
  void pausedCommitContainsTasksWithCommitsBetweenThem() {
    List<Release> releases =
        new ScriptedTarget(0, Integer.MAX_VALUE)
            .executeRun(SearchFixtures.createGenerator(CAMPAIGN, FULL_TARGET, 1).getSource());
    Map<Integer, Integer> commitIndexes = new HashMap<>();
    List<String> pauses = new ArrayList<>();
    for (int index = 0; index < releases.size(); index++) {
      Release release = releases.get(index);
      Integer commitIndex = commitIndexes.remove(release.session());
      if (release.request().verb() == Verb.COMMIT) {
        commitIndexes.put(release.session(), index);
      } else if (release.request().verb() == Verb.RESUME && commitIndex != null) {
        pauses.add(
            releases.subList(commitIndex, index).stream()
                .map(each -> each.request().verb().name())
                .collect(joining(" ")));
      }
    }

    assertThat(pauses)
        .anyMatch(verbs -> verbs.matches("COMMIT( BEGIN (PUT|APPEND) COMMIT MAINTAIN){3} BEGIN.*"));
  }

  @Test
  void raceHasCommitsAndTasksBeforeAndAfterIt() {
    RaceGenerator generator = new RaceGenerator(CAMPAIGN, FULL_TARGET, 1);

    assertThat(
            Stream.generate(() -> new RaceBlock(generator.drawSteps(), new Action.Repeat(1, 1, 0)))
                .limit(500))
        .allMatch(block -> block.steps().stream().skip(block.findRaceEnd()).noneMatch(Step::raced))
        .anyMatch(
            block ->
                formatVerbs(block.steps().subList(0, block.findOuterIndex()))
                        .matches("(.*?COMMIT){4} MAINTAIN")
                    && formatVerbs(block.listRacingSteps()).matches("MAINTAIN .*COMMIT")
                    && formatVerbs(block.steps().subList(block.findRaceEnd(), block.steps().size()))
                        .contains("COMMIT MAINTAIN"));
  }

  private static String formatVerbs(List<Step> steps) {
    return steps.stream()
        .filter(Step::isRequest)
        .map(step -> step.request().verb().name())
        .collect(joining(" "));
  }

  @Test
  void fewRunsChangeTheSchemaAndNoneIfTasksAreDisabled() {
    assertThat(countRunsWithSchemaTask(CAMPAIGN)).isBetween(80L, 160L);
    assertThat(countRunsWithSchemaTask(createCampaign("portfolio", 0, null, "maintain"))).isZero();
  }

  private static long countRunsWithSchemaTask(Campaign campaign) {
    TargetInfo info =
        new TargetInfo(
            "test",
            Set.of(),
            List.of(),
            new StatementForms(Map.of(), List.of(""), List.of("rebuild")));
    return LongStream.range(0, 1000)
        .mapToObj(
            seed ->
                RunGenerator.selectUsableFeatures(
                    campaign, info, StrategyName.PORTFOLIO, seed, RaceMode.NONE))
        .filter(usable -> !usable.features().isEmpty() && usable.tasks().contains("rebuild"))
        .count();
  }
}
