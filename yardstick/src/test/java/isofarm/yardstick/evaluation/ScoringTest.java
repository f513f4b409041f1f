package isofarm.yardstick.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.BuildReplayer.CheckedReplay;
import isofarm.yardstick.catalog.CampaignOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScoringTest {
  private static final String COIN_TOSS = "x-coin-toss";
  private static final List<String> BUGS = List.of("a", "b", "c", COIN_TOSS);

  @TempDir Path directory;

  @Test
  void attributesScheduleToSufficientOrElseNecessaryBugs() {
    assertThat(explainFailure(bugs -> bugs.contains("b"))).containsExactly("b");
    assertThat(explainFailure(bugs -> bugs.contains("a") || bugs.contains("b")))
        .containsExactly("a", "b");
    assertThat(explainFailure(bugs -> bugs.contains("a") && bugs.contains("c")))
        .containsExactly("a", "c");
    assertThat(explainFailure(bugs -> false)).isEmpty();
  }

  @Test
  void coinTossExplainsOnlyWhatNoOtherBugDoes() {
    var random = new Random(1);
    assertThat(explainFailure(bugs -> bugs.contains(COIN_TOSS) && random.nextBoolean()))
        .containsExactly(COIN_TOSS);
    assertThat(explainFailure(bugs -> bugs.contains(COIN_TOSS) || bugs.contains("a")))
        .containsExactly("a");
  }

  @Test
  void listsMaskedCasesAfterPublishedOnes() throws Exception {
    JsonNode root =
        Json.MAPPER.readTree(
            """
            {"groups": [{"case_ids": ["y", "x"], "masked_case_ids": ["m"]}],
             "cases": [{"id": "x"}, {"id": "y"}, {"id": "z"}], "masked_cases": [{"id": "m"}]}
            """);

    assertThat(new Report(directory, root).listCases(root.at("/groups/0")))
        .map(entry -> entry.get("id").asText())
        .containsExactly("y", "x", "m");
  }

  @Test
  void summarizesThreeNights() throws Exception {
    List<Score> scores =
        List.of(
            createScore(1, List.of("a", "b", "c"), createGroup(false, "a", "b")),
            createScore(2, List.of(COIN_TOSS), createGroup(true, COIN_TOSS)),
            createScore(3, List.of(), createGroup(false, "a"), createGroup(false)));

    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(scores.get(1)), Score.class))
        .isEqualTo(scores.get(1));
    assertThat(new Summary(scores).formatTables())
        .contains(
            "| bugs with a case | 2 / 3",
            "| bugs with a group's best case | 1 / 3",
            "| added bugs with a case in a group marked `introduced` | 1 / 1",
            "| unchanged nights with a group marked `new` | 1 / 1",
            "| unchanged nights with a group marked `introduced` | 0 / 1",
            "new groups per bug, over all nights | 4 / 3");
  }

  @Test
  void findsTheLastStageOfTheTriageLogThatShowsEachBug() throws Exception {
    Build build =
        Build.parseName(
            "lsm-phantom-insert+lsm-validation-skips-tables+lsm-scan-ignores-own-delete+lsm-merge-error");
    Campaign campaign =
        CampaignFile.readCampaign(new CampaignOptions().writeCampaign(build, directory));
    try (var replayer = new BuildReplayer(new CampaignOptions())) {
      for (var schedule :
          Map.of(
                  "phantom", "1 SCAN a z; 2 SCAN a z; 1 PUT a 1; 2 PUT b 2; 1 COMMIT; 2 COMMIT",
                  "flush",
                      "1 GET a; 2 GET b; 1 PUT b 1; 2 PUT a 2; 1 COMMIT; 3 MAINTAIN flush; 2 COMMIT")
              .entrySet()) {
        CheckedReplay result = replayer.replaySchedule(build, parseSchedule(schedule.getValue()));
        FindingFormat.writeFinding(
            directory.resolve(schedule.getKey()),
            new Finding(
                RunOrigin.forCampaign(campaign, 1, Json.MAPPER.createObjectNode(), "test"),
                new Counterexample(result.replay().steps(), result.failures().get(0))));
      }
      var diagnosis = new LossDiagnosis(build, replayer, Duration.ofMinutes(5));

      assertThat(findStage(diagnosis, "{'slice': 'flush'}")).isEmpty();
      assertThat(findStage(diagnosis, "{'slice': 'phantom'}")).contains(Loss.Stage.NOT_REDUCED);
      assertThat(findStage(diagnosis, "{'slice': 'phantom'}\n{'reduced': 'flush', 'cause': 'f'}"))
          .contains(Loss.Stage.SLIPPED);
      String otherBug = "{'reduced': 'flush', 'cause': 'f'}\n";
      assertThat(findStage(diagnosis, otherBug + "{'reduced': 'phantom', 'cause': 'f'}"))
          .contains(Loss.Stage.MERGED);
      assertThat(findStage(diagnosis, otherBug + "{'reduced': 'phantom', 'cause': 'p'}"))
          .contains(Loss.Stage.NOT_PUBLISHED);
    }
  }

  private Optional<Loss.Stage> findStage(LossDiagnosis diagnosis, String log) throws IOException {
    Files.writeString(
        directory.resolve("1.jsonl"), log.replace("{", "{'sighting': 1, ").replace('\'', '"'));
    return diagnosis
        .findLoss("lsm-phantom-insert", TriageLog.readLog(directory).listEvidence())
        .map(Loss::stage);
  }

  private static List<Step> parseSchedule(String text) {
    return Stream.of(("1 BEGIN serializable; 2 BEGIN serializable; " + text).split("; "))
        .map(step -> List.of(step.split(" ")))
        .map(
            words ->
                new Step(
                    Integer.parseInt(words.get(0)),
                    Request.parseWords(words.subList(1, words.size()), 0),
                    Reply.OK,
                    0))
        .toList();
  }

  private static List<String> explainFailure(Predicate<List<String>> failsOnce) {
    return new Attribution(failsOnce).findExplanation(BUGS);
  }

  private static Score createScore(int night, List<String> addedBugs, Score.Group... groups) {
    return new Score(
        "job",
        night,
        new Build("x", BUGS),
        addedBugs,
        500,
        10,
        5,
        10,
        4,
        Double.POSITIVE_INFINITY,
        0,
        List.of(groups),
        List.of());
  }

  private static Score.Group createGroup(boolean isIntroduced, String... bugNames) {
    return new Score.Group(
        "g",
        "title",
        true,
        isIntroduced,
        Stream.of(bugNames)
            .map(name -> new Score.Case("c", List.of(name), "confirmed", 4, 3))
            .toList());
  }
}
