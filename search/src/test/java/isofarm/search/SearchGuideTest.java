package isofarm.search;

import static isofarm.search.SearchFixtures.FULL_TARGET;
import static isofarm.search.SearchFixtures.createCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.history.run.KnownGroup;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.SandboxSteps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchGuideTest {
  private static final Campaign CAMPAIGN =
      createCampaign("portfolio", 0, null).withDuration(Duration.ofHours(8));

  /** Feeds the guide 100 runs of a simulated speed and returns the parameters of 1,000 more. */
  private static List<RunParameters> simulateCampaign(Duration startTime, Duration operationTime) {
    SearchGuide guide = new SearchGuide(CAMPAIGN);
    for (long seed = 0; seed < 100; seed++) {
      RunParameters parameters = guide.chooseParameters(seed);
      int count =
          (int)
              Math.min(
                  parameters.operationCount(), parameters.timeLimit().dividedBy(operationTime));
      guide.acceptFeedback(
          parameters,
          new RunFeedback(startTime, operationTime.multipliedBy(count), count, 0, new byte[0]));
    }
    return LongStream.range(100, 1_100).mapToObj(guide::chooseParameters).toList();
  }

  private static RunFeedback executeRun(SearchGuide guide, long seed) {
    RunParameters parameters = guide.chooseParameters(seed).withLength(4_000, Duration.ofHours(1));
    RunGenerator generator = new RunGenerator(CAMPAIGN, FULL_TARGET, seed, parameters);

    new ScriptedTarget(2, Integer.MAX_VALUE).executeRun(generator.getSource());
    RunFeedback feedback = generator.createFeedback(Duration.ofMillis(100), Duration.ofSeconds(1));
    guide.acceptFeedback(parameters, feedback);
    return feedback;
  }

  /** Returns a group whose samples all came from rounds with scans, and half with deletes. */
  private static KnownGroup createScanGroup(int sampleCount) {
    return new KnownGroup(
        "cause", sampleCount, Map.of("scans>=40", sampleCount, "deletes>=30", sampleCount / 2));
  }

  private static List<Map<String, List<Integer>>> chooseWeights(KnownGroup group) {
    SearchGuide guide = new SearchGuide(CAMPAIGN);
    return LongStream.range(0, 1_000)
        .mapToObj(seed -> guide.chooseParameters(seed, List.of(group), false).weights())
        .filter(weights -> !weights.isEmpty())
        .toList();
  }

  @Test
  void fastTargetGetsRunsOfSecondsAndAFewLongOnes() {
    List<RunParameters> runs = simulateCampaign(Duration.ofMillis(150), Duration.ofNanos(50_000));

    assertThat(runs.stream().filter(run -> run.operationCount() == 500_000)).hasSizeBetween(5, 50);
    assertThat(runs.stream().filter(run -> run.operationCount() < 500_000))
        .allSatisfy(run -> assertThat(run.operationCount()).isBetween(99_000, 301_000));
  }

  @ParameterizedTest
  @CsvSource({"100, 33, 25", "224, 64, 56", "500, 64, 56"})
  void sandboxedRunsTryEachStartOnce(int runCount, int startCount, int unsharedCount) {
    SearchGuide guide =
        new SearchGuide(
            CAMPAIGN.withTarget(CAMPAIGN.target().withExecution(ExecutionMode.SANDBOX)));
    List<RunParameters> runs =
        LongStream.range(0, runCount).mapToObj(guide::chooseParameters).toList();

    assertThat(
            IntStream.range(0, runCount)
                .map(
                    seed ->
                        SandboxSteps.getStartSeed(runs.get(seed).deriveSandboxSeed(seed, false)))
                .distinct())
        .hasSize(startCount);
    assertThat(runs).filteredOn(run -> run.startOffset() != 0).hasSize(unsharedCount);
  }

  @Test
  void slowTargetGetsRunsThatAmortizeItsStart() {
    List<RunParameters> runs = simulateCampaign(Duration.ofSeconds(30), Duration.ofMillis(200));

    assertThat(runs).allSatisfy(run -> assertThat(run.operationCount()).isBetween(890, 18_000));
  }

  /** Returns the first runs of a farm with three nodes, on which an operation takes 2 ms. */
  private static List<RunParameters> simulateClusterRuns(int runCount, Duration startTime) {
    SearchGuide guide =
        SearchGuide.forFarm(
            CAMPAIGN.withTarget(CAMPAIGN.target().withNodesAndFaults(3, List.of(FaultType.KILL))));
    List<RunParameters> runs = new ArrayList<>();
    for (long seed = 0; seed < runCount; seed++) {
      RunParameters parameters = guide.chooseParameters(seed, List.of(), true);
      int count = parameters.operationCount();
      guide.acceptFeedback(
          parameters,
          new RunFeedback(startTime, Duration.ofMillis(2L * count), count, 0, new byte[0]));
      runs.add(parameters);
    }
    return runs;
  }

  private static List<Integer> listSandboxedLengths(List<RunParameters> runs) {
    return runs.stream()
        .filter(run -> run.mode() == RunMode.SANDBOX)
        .map(RunParameters::operationCount)
        .sorted()
        .toList();
  }

  @Test
  void firstRunsWithOutagesAreMostlyShort() {
    List<Integer> lengths = listSandboxedLengths(simulateClusterRuns(200, Duration.ofMillis(10)));

    assertThat(lengths.get(lengths.size() / 2)).isLessThan(500);
    assertThat(lengths.get(lengths.size() - 1)).isGreaterThan(2_000);
  }

  @Test
  void runsWithOutagesReachTheOrdinaryLength() {
    List<RunParameters> runs = simulateClusterRuns(30_000, Duration.ofMillis(10));

    assertThat(listSandboxedLengths(runs.subList(29_000, 30_000)).get(0)).isGreaterThan(7_000);
  }

  @Test
  void runsWithOutagesAmortizeASlowStart() {
    List<RunParameters> runs = simulateClusterRuns(200, Duration.ofSeconds(2));

    assertThat(listSandboxedLengths(runs.subList(10, 200)).get(0)).isGreaterThan(2_900);
  }

  @Test
  void nativeRunsKeepTheirShareOfTheOperationsBesideShortRuns() {
    Map<Boolean, Double> operationCounts =
        simulateClusterRuns(3_000, Duration.ofMillis(10)).stream()
            .collect(
                Collectors.partitioningBy(
                    run -> run.mode() == RunMode.SANDBOX,
                    Collectors.summingDouble(RunParameters::operationCount)));

    assertThat(operationCounts.get(false) / operationCounts.get(true)).isBetween(0.04, 0.15);
  }

  @Test
  void campaignCanForceTheLength() {
    SearchGuide guide = new SearchGuide(createCampaign("portfolio", 0, 123_456));

    assertThat(guide.chooseParameters(1).operationCount()).isEqualTo(123_456);
  }

  @Test
  void sessionCountsCoverTheRange() {
    SearchGuide guide = new SearchGuide(CAMPAIGN);

    assertThat(
            LongStream.range(0, 500)
                .map(seed -> guide.chooseParameters(seed).sessionCount())
                .distinct())
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(8, 32).boxed().toList());
  }

  @Test
  void mostRunsOmitOnlyTheSettingThatAKnownBugNeeds() {
    assertThat(chooseWeights(createScanGroup(30)))
        .hasSizeBetween(550, 750)
        .containsOnly(Map.of("scans", List.of(35, 0, 0)));
  }

  @Test
  void fewSamplesOmitNoSetting() {
    assertThat(chooseWeights(createScanGroup(5))).isEmpty();
  }

  @Test
  void coverageGrowsWithRuns() {
    SearchGuide guide = new SearchGuide(CAMPAIGN);
    executeRun(guide, 1);
    int firstCount = guide.summarizeCoverage().patternCount();
    executeRun(guide, 2);

    assertThat(firstCount).isPositive().isLessThan(guide.summarizeCoverage().patternCount());
  }

  @Test
  void lifetimeLimitReachesLaterRuns() {
    SearchGuide guide = new SearchGuide(CAMPAIGN);
    RunFeedback limited =
        new RunFeedback(Duration.ZERO, Duration.ofSeconds(1), 10, 20, new byte[0]);

    guide.acceptFeedback(guide.chooseParameters(1), limited);

    assertThat(guide.chooseParameters(2).spanLimit()).isEqualTo(20);
  }

  @Test
  void parametersAndFeedbackAreSmallJsonRecords() throws IOException {
    SearchGuide guide = new SearchGuide(CAMPAIGN);
    RunFeedback feedback = executeRun(guide, 1);
    RunParameters parameters = guide.chooseParameters(1, List.of(createScanGroup(30)), false);
    String parametersJson = Json.MAPPER.writeValueAsString(parameters);
    String feedbackJson = Json.MAPPER.writeValueAsString(feedback);

    assertThat(parametersJson).hasSizeLessThan(1_000);
    assertThat(feedbackJson).hasSizeLessThan(2_000);
    assertThat(Json.MAPPER.readValue(parametersJson, RunParameters.class)).isEqualTo(parameters);
    assertThat(Json.MAPPER.readValue(feedbackJson, RunFeedback.class))
        .usingRecursiveComparison()
        .isEqualTo(feedback);
  }

  @Test
  void unknownStrategyListsTheValidNames() {
    assertThatThrownBy(() -> SearchGuide.validateStrategy("fastest"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("fastest", "portfolio", "free");
  }
}
