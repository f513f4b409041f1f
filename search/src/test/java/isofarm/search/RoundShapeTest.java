package isofarm.search;

import static isofarm.search.SearchFixtures.FULL_TARGET;
import static isofarm.search.SearchFixtures.createCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.execution.Release;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.dispatch.Progress;
import isofarm.search.dispatch.Stage;
import isofarm.search.plan.PlanLimits;
import isofarm.search.plan.RoundPlan;
import isofarm.search.strategy.StrategyName;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.RoundSpec;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.TransactionModes;
import isofarm.search.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests the effect of single swarm parameters on the released statements. */
class RoundShapeTest {
  private static final int OPERATION_COUNT = 30_000;

  /** A transaction's first step, its statement count and the number of steps that it spans. */
  private record Span(int beginStep, int statementCount, int stepCount) {}

  private static List<Release> generateRun(Map<String, List<Integer>> weights) {
    return generateRun(weights, new ScriptedTarget(0, Integer.MAX_VALUE));
  }

  private static int countPeakOpenTransactions(Map<String, List<Integer>> weights) {
    ScriptedTarget target = new ScriptedTarget(0, Integer.MAX_VALUE);
    generateRun(weights, target);
    return target.peakOpenCount;
  }

  private static List<Release> generateRun(
      Map<String, List<Integer>> weights, ScriptedTarget target) {
    return generateRun(weights, target, 1, OPERATION_COUNT);
  }

  private static List<Release> generateRun(
      Map<String, List<Integer>> weights, ScriptedTarget target, long seed, int operationCount) {
    RunParameters parameters =
        new RunParameters(
            RunParameters.FORMAT,
            "portfolio",
            24,
            operationCount,
            Duration.ofHours(1),
            RaceMode.NONE,
            0,
            weights,
            120);
    RunGenerator generator =
        new RunGenerator(createCampaign("portfolio", 0, null), FULL_TARGET, seed, parameters);
    return target.executeRun(generator.getSource());
  }

  private static List<Span> listSpans(List<Release> releases) {
    Map<Integer, Integer> beginSteps = new HashMap<>();
    Map<Integer, Integer> statementCounts = new HashMap<>();
    List<Span> spans = new ArrayList<>();
    for (int step = 0; step < releases.size(); step++) {
      int session = releases.get(step).session();
      Verb verb = releases.get(step).request().verb();
      int statementCount = statementCounts.merge(session, 1, Integer::sum);
      if (verb == Verb.BEGIN) {
        beginSteps.put(session, step);
        statementCounts.put(session, 1);
      } else if (verb == Verb.COMMIT) {
        int beginStep = beginSteps.get(session);
        spans.add(new Span(beginStep, statementCount, step - beginStep));
      }
    }
    return spans;
  }

  private static long countSpans(Map<String, List<Integer>> weights, Predicate<Span> filter) {
    return listSpans(generateRun(weights)).stream().filter(filter).count();
  }

  @Test
  void roundWithWeakerLevelsHasRangeDeletes() {
    Map<String, List<Integer>> weights = new HashMap<>();
    weights.put(Parameter.RANGE_DELETES.toString(), List.of(0, 0, 1));
    weights.put(Parameter.WEAKER_LEVELS.toString(), List.of(0, 1));
    List<Release> releases = generateRun(weights);

    assertThat(releases).anyMatch(RoundShapeTest::isRangeDelete);
    assertThat(releases)
        .anyMatch(
            release ->
                release.request().verb() == Verb.BEGIN && !release.request().second().isEmpty());
  }

  @Test
  void rangeDeleteCoversAConcurrentInsertOfAContendedKey() {
    Map<Integer, Request> openDeletesBySession = new HashMap<>();
    Set<String> readKeys = new HashSet<>();
    Set<String> writtenKeys = new HashSet<>();
    int insertCount = 0;
    for (Release release :
        generateRun(Map.of(Parameter.RANGE_DELETES.toString(), List.of(0, 0, 1)))) {
      Request request = release.request();
      String key = request.first();
      if (request.verb() == Verb.DELETERANGE) {
        openDeletesBySession.put(release.session(), request);
      } else if (!request.verb().isOperation()) {
        openDeletesBySession.remove(release.session());
      } else if (request.verb() == Verb.GET) {
        readKeys.add(key);
      } else if (request.verb().carriesValue() && writtenKeys.add(key) && readKeys.contains(key)) {
        insertCount +=
            (int)
                openDeletesBySession.entrySet().stream()
                    .filter(open -> open.getKey() != release.session())
                    .filter(open -> open.getValue().coversKey(key))
                    .count();
      }
    }

    assertThat(insertCount).isGreaterThan(15);
  }

  private static boolean isRangeDelete(Release release) {
    return release.request().verb() == Verb.DELETERANGE;
  }

  private static int countHotKeys(Map<String, List<Integer>> weights) {
    Map<String, Integer> counts = new HashMap<>();
    generateRun(weights).stream()
        .map(Release::request)
        .filter(request -> request.verb().isWrite())
        .forEach(request -> counts.merge(request.first(), 1, Integer::sum));
    return (int) counts.values().stream().filter(count -> count > 64).count();
  }

  @Test
  void parkedRoundsSpanLaterOnes() {
    Predicate<Span> isOld = span -> span.stepCount() > 1_000;
    List<Integer> noBuildUps = List.of(1, 0, 0, 0, 0, 0, 0, 0);

    assertThat(countSpans(Map.of("overlap", List.of(0, 0, 0, 1), "build-up", noBuildUps), isOld))
        .isGreaterThan(
            4 * countSpans(Map.of("overlap", List.of(1, 0, 0, 0), "build-up", noBuildUps), isOld)
                + 20);
  }

  @Test
  void hotKeysGetLongVersionChains() {
    assertThat(countHotKeys(Map.of("hot-keys", List.of(0, 1))))
        .isGreaterThan(2 * countHotKeys(Map.of("hot-keys", List.of(1, 0))));
  }

  @Test
  void longTransactionsComeOnlyLaterInARun() {
    assertThat(listSpans(generateRun(Map.of())))
        .filteredOn(span -> span.statementCount() > 125)
        .isNotEmpty()
        .allSatisfy(span -> assertThat(span.beginStep()).isGreaterThan(1_000));
  }

  @Test
  void starRunsSeveralCyclesAtOnce() {
    Map<String, List<Integer>> weights = new HashMap<>();
    for (Parameter parameter :
        List.of(
            Parameter.STRATEGY,
            Parameter.CYCLE_LENGTH,
            Parameter.DENSE,
            Parameter.BUILD_UP,
            Parameter.FAN_OUT,
            Parameter.OVERLAP,
            Parameter.BYSTANDERS,
            Parameter.BURST,
            Parameter.TASK_SERIES,
            Parameter.LONG_LIVED,
            Parameter.IDLE_TRANSACTIONS,
            Parameter.YIELDS)) {
      List<Integer> levelWeights = new ArrayList<>(Collections.nCopies(parameter.countLevels(), 0));
      levelWeights.set(0, 1);
      weights.put(parameter.toString(), levelWeights);
    }
    weights.put("star", List.of(1, 0));
    assertThat(countPeakOpenTransactions(weights)).isEqualTo(2);
    weights.put("star", List.of(0, 1));
    assertThat(countPeakOpenTransactions(weights)).isGreaterThanOrEqualTo(5);
  }

  @Test
  void buildUpsTakeUnderAQuarterOfTheStatements() {
    // One run can exceed the share, because it can end before it has paid for its last build-up.
    double bulkShare =
        LongStream.range(0, 12)
            .mapToObj(
                seed ->
                    generateRun(
                        Map.of(), new ScriptedTarget(0, Integer.MAX_VALUE), seed, OPERATION_COUNT))
            .flatMap(List::stream)
            .collect(Collectors.averagingInt(release -> hasBulkKey(release.request()) ? 1 : 0));

    assertThat(bulkShare).isBetween(0.05, 0.25);
  }

  private static boolean hasBulkKey(Request request) {
    return request.first().startsWith("|");
  }

  @Test
  void buildUpsDeleteThousandsOfRows() {
    List<Request> bulkRequests =
        generateRun(
                Map.of("build-up", List.of(0, 0, 1, 0, 0, 0, 0, 0), "clearing", List.of(1, 0)),
                new ScriptedTarget(0, Integer.MAX_VALUE),
                1,
                300_000)
            .stream()
            .map(Release::request)
            .filter(RoundShapeTest::hasBulkKey)
            .toList();
    Map<String, Integer> deleteCountsByKeySpace = new HashMap<>();
    bulkRequests.stream()
        .filter(request -> request.verb() == Verb.DELETE)
        .map(Request::first)
        .forEach(
            key ->
                deleteCountsByKeySpace.merge(
                    key.substring(0, key.lastIndexOf('|')), 1, Integer::sum));

    assertThat(Collections.max(deleteCountsByKeySpace.values())).isGreaterThan(2_048);
  }

  @Test
  void buildUpsOpenMoreTransactionsThanTheRunHasSessions() {
    assertThat(countPeakOpenTransactions(Map.of("build-up", List.of(0, 0, 0, 0, 0, 0, 0, 1))))
        .isBetween(257, 324);
  }

  @Test
  void sleepsOnceWhileManyRoundsAreOpen() {
    ScriptedTarget target = new ScriptedTarget(0, Integer.MAX_VALUE);

    generateRun(Map.of("build-up", List.of(0, 0, 0, 0, 0, 0, 1, 0)), target);

    assertThat(target.peakOpenCountDuringSleep).isGreaterThan(24);
    assertThat(target.sleepMillis).isEqualTo(120);
  }

  @Test
  void serializedSpecFixesARound() throws Exception {
    RoundSpec spec =
        new SettingsSampler(Map.of(), FULL_TARGET.features(), new SeededRandom(5)).drawRoundSpec();
    RoundSpec copy = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(spec), RoundSpec.class);

    assertThat(listPlannedVerbs(copy, 2))
        .isEqualTo(listPlannedVerbs(spec, 1))
        .isNotEqualTo(listPlannedVerbs(new RoundSpec(spec.seed() + 1, spec.settings()), 1));
  }

  /** Returns the verbs of the first concurrent stage of a run that starts with {@code spec}. */
  private static List<Verb> listPlannedVerbs(RoundSpec spec, long runSeed) {
    Campaign campaign = createCampaign("portfolio", 0, null);
    Workload workload =
        new Workload(
            FULL_TARGET,
            new TransactionModes(campaign),
            campaign.model(),
            new SeededRandom(runSeed));
    RoundPlan plan =
        new RoundPlan(
            workload,
            () -> spec,
            StrategyName.PORTFOLIO,
            new PlanLimits(1, 0, 0),
            SearchFixtures.createGenerator(campaign, FULL_TARGET, runSeed));
    Stage stage =
        Stream.generate(() -> plan.createStage(new Progress(0, 0, 24, 1, false)))
            .filter(each -> each.concurrency() > 1)
            .findFirst()
            .orElseThrow();
    List<Verb> verbs = new ArrayList<>();
    stage
        .programs()
        .forEachRemaining(
            program -> program.statements().forEach(each -> verbs.add(each.request().verb())));
    return verbs;
  }
}
