package isofarm.search;

import static isofarm.search.SearchFixtures.FULL_TARGET;
import static isofarm.search.SearchFixtures.createCampaign;
import static isofarm.search.SearchFixtures.createGenerator;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.SearchSettings;
import isofarm.config.SessionRange;
import isofarm.execution.Release;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.strategy.StrategyName;
import isofarm.target.TargetInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RunGeneratorTest {
  private static final int NO_LIFETIME_LIMIT = Integer.MAX_VALUE;

  private static List<Release> generateRun(Campaign campaign, TargetInfo target, long seed) {
    return new ScriptedTarget(0, NO_LIFETIME_LIMIT)
        .executeRun(createGenerator(campaign, target, seed).getSource());
  }

  private static List<Verb> listVerbs(List<Release> releases) {
    return releases.stream().map(release -> release.request().verb()).distinct().toList();
  }

  @ParameterizedTest
  @EnumSource
  void followsTheProtocolAfterFailuresBlockingAndPauses(StrategyName strategy) {
    RunGenerator generator =
        createGenerator(createCampaign(strategy.toString(), 0, 20_000), FULL_TARGET, 3);
    ScriptedTarget target = new ScriptedTarget(4, NO_LIFETIME_LIMIT);

    List<Release> releases = target.executeRun(generator.getSource());

    RunStatistics statistics = generator.summarizeCounts();
    assertThat(statistics.statementCount()).isEqualTo(releases.size());
    assertThat(
            statistics
                .operationCount()) // A lookahead may skip some of the last operations, after an
        // abort.
        .isBetween(19_900L, 21_000L);
    assertThat(statistics.committedCount()).isEqualTo(target.commitCount).isPositive();
    assertThat(statistics.transactionCount())
        .isEqualTo(
            statistics.committedCount()
                + statistics.abortedCount()
                + statistics.rolledBackCount()
                + statistics.unknownCount());
  }

  @Test
  void seedFixesTheStatements() {
    Campaign campaign = createCampaign("portfolio", 0, 5_000);

    assertThat(generateRun(campaign, FULL_TARGET, 7))
        .isEqualTo(generateRun(campaign, FULL_TARGET, 7))
        .isNotEqualTo(generateRun(campaign, FULL_TARGET, 8));
  }

  @Test
  void usesEveryVerbAndFormOfAFullTarget() {
    List<Release> releases = generateRun(createCampaign("portfolio", 0, 40_000), FULL_TARGET, 1);

    assertThat(listVerbs(releases)).containsExactlyInAnyOrder(Verb.values());
    assertThat(releases.stream().map(release -> release.request().form()).distinct())
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(releases).noneMatch(Release::raced);
  }

  @ParameterizedTest
  @EnumSource
  void usesOnlyRequiredCommandsWithoutFeatures(StrategyName strategy) {
    TargetInfo minimal = new TargetInfo("test", Set.of(), List.of());

    assertThat(listVerbs(generateRun(createCampaign(strategy.toString(), 0, null), minimal, 1)))
        .isSubsetOf(Verb.BEGIN, Verb.GET, Verb.PUT, Verb.COMMIT, Verb.ROLLBACK);
  }

  @Test
  void omitsDisabledFeatures() {
    Campaign campaign = createCampaign("portfolio", 0, null, "delete", "scan", "yield");

    assertThat(listVerbs(generateRun(campaign, FULL_TARGET, 1)))
        .contains(Verb.APPEND, Verb.MAINTAIN)
        .doesNotContain(Verb.DELETE, Verb.SCAN, Verb.YIELDS, Verb.RESUME);
  }

  @Test
  void writesAreMostlyUniqueAndWithinTheProtocolLimits() {
    Set<String> values = new HashSet<>();
    Map<String, Boolean> isListByKey = new HashMap<>();
    Map<String, Integer> listSizes = new HashMap<>();
    Set<String> irregularKeys = new HashSet<>();
    for (Release release : generateRun(createCampaign("portfolio", 0, 200_000), FULL_TARGET, 1)) {
      Request request = release.request();
      String key = request.first();
      if (request.verb() == Verb.SCAN) {
        assertThat(key).isLessThan(request.second());
      } else if (request.verb().isWrite()) {
        boolean isList = request.verb() == Verb.APPEND;
        if (request.verb() != Verb.DELETE
            && (isListByKey.computeIfAbsent(key, unused -> isList) != isList
                || !values.add(request.second()))) {
          irregularKeys.add(key);
        }
        assertThat(
                listSizes.merge(key, request.second().length(), isList ? Integer::sum : Math::max))
            .isLessThanOrEqualTo(64 * 1024);
        byte[] bytes = key.getBytes(ISO_8859_1);
        assertThat(bytes)
            .hasSizeLessThanOrEqualTo(256)
            .isEqualTo(new String(bytes, UTF_8).getBytes(UTF_8));
      }
    }
    assertThat(irregularKeys.size()).isBetween(1, isListByKey.size() / 10);
  }

  @ParameterizedTest
  @CsvSource({"serializable", "repeatable-read"})
  void repeatsValuesOnSqlTargetsAtEveryLevel(String level, @TempDir Path directory)
      throws IOException {
    Campaign campaign =
        CampaignFile.readCampaign(
            Files.writeString(
                directory.resolve("c.yaml"),
                "target: {protocol: mysql}\noperations: 20000\nisolation: " + level));
    List<List<String>> puts =
        generateRun(campaign, FULL_TARGET, 1).stream()
            .map(Release::request)
            .filter(request -> request.verb() == Verb.PUT)
            .map(Request::listWords)
            .toList();

    assertThat(Set.copyOf(puts)).hasSizeLessThan(puts.size());
  }

  @Test
  void staysWithinTwoSessions() {
    Campaign campaign =
        createCampaign("portfolio", 0, null)
            .withSearch(
                new SearchSettings(
                    new SessionRange(2, 2), "portfolio", null, 20_000, List.of(), List.of()));

    ScriptedTarget target = new ScriptedTarget(0, NO_LIFETIME_LIMIT);
    target.executeRun(createGenerator(campaign, FULL_TARGET, 1).getSource());

    assertThat(target.peakConnectionCount).isEqualTo(2);
  }

  @Test
  void disconnectsBeforeACommitsReplyOnlyInRacingRuns() {
    assertThat(executeDisconnectingRun(RaceMode.NONE).disconnectedStates)
        .containsExactlyInAnyOrder("idle", "open", "paused");
    assertThat(executeDisconnectingRun(RaceMode.DISCONNECTS).disconnectedStates)
        .containsExactlyInAnyOrder("idle", "open", "paused", "unanswered COMMIT");
  }

  private static ScriptedTarget executeDisconnectingRun(RaceMode races) {
    RunParameters parameters =
        new RunParameters(
            RunParameters.FORMAT,
            "portfolio",
            16,
            30_000,
            Duration.ofHours(1),
            races,
            0,
            Map.of("disconnect", List.of(0, 1)),
            0);
    ScriptedTarget target = new ScriptedTarget(0, NO_LIFETIME_LIMIT);
    target.executeRun(
        new RunGenerator(createCampaign("portfolio", 0, null), FULL_TARGET, 1, parameters)
            .getSource());
    return target;
  }

  @Test
  void someRoundsOpenATransactionOnEverySession() {
    Campaign campaign = createCampaign("portfolio", 0, 300_000, "extra-sessions");
    ScriptedTarget target = new ScriptedTarget(0, NO_LIFETIME_LIMIT);

    target.executeRun(createGenerator(campaign, FULL_TARGET, 1).getSource());

    assertThat(target.peakOpenCount)
        .isEqualTo(new SearchGuide(campaign).chooseParameters(1).sessionCount());
  }

  @Test
  void keepsTheCommitRateUnderALifetimeLimit() {
    RunGenerator generator = createGenerator(createCampaign("uniform", 0, null), FULL_TARGET, 1);

    new ScriptedTarget(0, 25).executeRun(generator.getSource());

    assertThat(generator.summarizeCounts().computeCommitRate()).isGreaterThan(0.7);
    assertThat(generator.createFeedback(Duration.ZERO, Duration.ZERO).spanLimit())
        .isBetween(14, 28);
  }

  @Test
  void infersNoLifetimeLimitFromOrdinaryAborts() {
    RunGenerator generator = createGenerator(createCampaign("portfolio", 0, null), FULL_TARGET, 1);

    new ScriptedTarget(5, NO_LIFETIME_LIMIT).executeRun(generator.getSource());

    assertThat(generator.createFeedback(Duration.ZERO, Duration.ZERO).spanLimit()).isZero();
  }

  @Test
  void endsWhenEveryBeginFails() {
    RunGenerator generator = createGenerator(createCampaign("portfolio", 0, 100), FULL_TARGET, 1);

    new ScriptedTarget(100, NO_LIFETIME_LIMIT).executeRun(generator.getSource());

    assertThat(generator.summarizeCounts().committedCount()).isZero();
  }
}
