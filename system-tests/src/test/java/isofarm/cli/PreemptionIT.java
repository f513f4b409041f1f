package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Races between the threads of a C++ server without pause points, from the search to the fix. */
class PreemptionIT {
  private static final Path SOURCE = ROOT.resolve("system-tests/src/test/resources/race_server.cc");
  private static final int FAILING_SEED_COUNT = 3;
  private static final int MAX_SEED_COUNT = 8;

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  @Test
  void defaultCampaignPublishesAnExactCaseThatOtherBuildsRetest() throws Exception {
    Path broken = buildServer("broken", "operations: 6000\nseeds: 2", "EARLY_VALIDATION");
    Path revised = buildServer("revised", "", "EARLY_VALIDATION", "REVISION");
    Path fixed = buildServer("fixed", "");

    Result run = assertExitCode(1, "run", broken, "--seed=0", "--slots=2", "--out=out");

    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.get("groups")).hasSize(1);
    assertThat(report.at("/groups/0/title").asText())
        .endsWith("needs a thread suspended in commit_transaction");
    JsonNode published = report.at("/cases/0");
    assertThat(published.get("label").asText()).isNotEqualTo("flaky");
    assertThat(published.get("preemptions")).hasSize(1);
    assertThat(published.at("/preemptions/0/stack").findValuesAsText("function"))
        .contains("commit_transaction", "serve_connection");
    assertThat(run.toString())
        .containsPattern(
            "the thread of session . is suspended in commit_transaction"
                + " \\(race_server.cc:\\d+\\) while session . commits");
    Path caseFile = directory.resolve("out").resolve(published.get("file").asText());
    assertThat(Json.MAPPER.readTree(caseFile.toFile()).get("steps")).hasSizeLessThan(20);
    assertExitCode(1, "replay", caseFile, "--campaign", revised);
    assertExitCode(0, "replay", caseFile, "--campaign", fixed);
  }

  @Test
  void raceWhoseWindowSpansTwoThreadsHasOneGroup() throws Exception {
    Path campaign =
        buildServer(
            "broken",
            "execution: sandbox\nrace_share: 1\noperations: 1500\nseeds: 2",
            "EARLY_PUBLICATION");

    assertExitCode(1, "run", campaign, "--seed=0", "--slots=2", "--out=out");

    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.get("groups"))
        .extracting(group -> group.get("title").asText())
        .singleElement(InstanceOfAssertFactories.STRING)
        .endsWith("needs a thread suspended in commit_transaction");
  }

  /** The race gets an offset as its name, so only the experiment on the muted build covers it. */
  @Test
  void mutedRacePassesOnAStrippedBuildAndKeepsItsGroup() throws Exception {
    Path campaign =
        buildServer(
            "broken",
            "execution: sandbox\nrace_share: 1\noperations: 1500\nseeds: 2",
            "EARLY_PUBLICATION");
    assertExitCode(1, "run", campaign, "--seed=0", "--slots=2", "--out=out");
    assertExitCode(0, "group", "mute", "g1", "--out=out");
    String server = directory.resolve("broken/server").toString();
    assertThat(new ProcessBuilder("strip", server).inheritIO().start().waitFor()).isZero();

    assertExitCode(0, "run", campaign, "--seed=0", "--slots=2", "--out=out");

    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.get("groups")).hasSize(1);
    assertThat(report.at("/groups/0/id").asText()).isEqualTo("g1");
    assertThat(report.at("/groups/0/former_ids")).isNotEmpty();
  }

  @Test
  void backgroundThreadIsSuspendedWhileAClientCommits() throws Exception {
    assertThat(shrinkFirstFinding("UNLOCKED_COMPACTION", 3_000))
        .contains("a background thread is suspended in collect_garbage");
  }

  @Test
  void nativeFindingOfABackgroundRaceGetsAnExactCase() throws Exception {
    Path campaign = buildServer("broken", "", "UNLOCKED_COMPACTION");
    Request begin = new Request(Verb.BEGIN, "serializable", "");
    List<Step> history = new ArrayList<>();
    for (int number = 0; number < 2_000; number++) {
      history.add(new Step(1, begin, Reply.OK, 0));
      history.add(new Step(1, new Request(Verb.PUT, "key" + number, "v" + number), Reply.OK, 0));
      history.add(new Step(1, Request.COMMIT, Reply.OK, 0));
    }
    history.add(new Step(2, begin, Reply.OK, 0));
    history.add(new Step(2, new Request(Verb.GET, "key1000", ""), Reply.NIL, 0));
    history.add(new Step(2, Request.COMMIT, Reply.OK, 0));
    Campaign settings = CampaignFile.readCampaign(campaign);
    Path finding = directory.resolve("lost.finding");
    FindingFormat.writeFinding(
        finding,
        new Finding(
            RunOrigin.forCampaign(settings, 1, Json.MAPPER.createObjectNode(), "race-server"),
            new Counterexample(
                history, Checker.checkSteps(history, settings.model()).anomalies().get(0))));

    Result shrink = assertExitCode(1, "shrink", finding, "--campaign", campaign, "--out=out");

    assertThat(shrink.toString())
        .contains("a background thread is suspended in collect_garbage", "10 of 10 replays");
  }

  @Test
  void timerFiresWhileAClientsThreadIsSuspended() throws Exception {
    assertThat(shrinkFirstFinding("LATE_REGISTRATION", 12_000))
        .contains("is suspended in begin_transaction");
  }

  /** That library reads each request in one thread, and executes and answers it in another. */
  @Test
  void threadThatAnswersASessionIsNoBackgroundThread() throws Exception {
    Path campaign =
        buildServer(
            "broken",
            "execution: sandbox\nrace_share: 1",
            List.of(
                "cc",
                "-I" + ROOT.resolve("shims/c"),
                SOURCE.resolveSibling("shim_race_store.c").toString()));

    assertThat(shrinkFirstFinding(campaign, 3_000))
        .containsPattern("the thread of session . is suspended in commit_transaction");
  }

  @Test
  void lockTimeoutBehindASuspendedThreadIsNoFailure() throws Exception {
    Path campaign = buildServer("correct", "execution: sandbox\nrace_share: 1");

    assertExitCode(0, "fuzz", campaign, "--seed=1", "--operations=4000", "--out=run");

    assertThat(directory.resolve("run/history.jsonl"))
        .content()
        .contains("\"preempt\"", "the commit queue does not advance");
  }

  @Test
  void watchdogThatFiresDuringASuspensionIsNoCrash() throws Exception {
    Path campaign = buildServer("correct", "execution: sandbox\nrace_share: 1", "WATCHDOG");

    List<Integer> operationCounts = new ArrayList<>();
    for (int seed = 1; seed <= 3; seed++) {
      assertExitCode(0, "fuzz", campaign, "--seed=" + seed, "--operations=4000", "--out=" + seed);
      JsonNode run = Json.MAPPER.readTree(directory.resolve(seed + "/run.json").toFile());
      operationCounts.add(run.at("/statistics/operation_count").asInt());
    }

    // The exit of the server has ended the run.
    assertThat(operationCounts).anySatisfy(count -> assertThat(count).isBetween(1, 3_000));
  }

  private String shrinkFirstFinding(String bug, int operationCount) throws Exception {
    return shrinkFirstFinding(
        buildServer("broken", "execution: sandbox\nrace_share: 1", bug), operationCount);
  }

  /** About 85% of the seeds find each race, so a correct search fails once in 4,000 calls. */
  private String shrinkFirstFinding(Path campaign, int operationCount) throws Exception {
    List<Integer> failingSeeds = new ArrayList<>();
    for (int seed = 1; seed <= MAX_SEED_COUNT && failingSeeds.size() < FAILING_SEED_COUNT; seed++) {
      Result run =
          runIsofarm(
              directory,
              "fuzz",
              campaign,
              "--seed=" + seed,
              "--operations=" + operationCount,
              "--out=" + seed);
      assertThat(run.exitCode()).as(run.toString()).isIn(0, 1);
      if (run.exitCode() == 1) {
        failingSeeds.add(seed);
      }
    }
    assertThat(failingSeeds).hasSize(FAILING_SEED_COUNT);
    try (Stream<Path> files = Files.list(directory.resolve(failingSeeds.get(0).toString()))) {
      Path finding =
          files
              .filter(file -> file.getFileName().toString().startsWith("1-"))
              .findFirst()
              .orElseThrow();
      return assertExitCode(1, "shrink", finding, "--campaign", campaign, "--out=out").toString();
    }
  }

  /** Returns the campaign file of a new build with {@code macros}. */
  private Path buildServer(String name, String campaignLines, String... macros) throws Exception {
    List<String> command = new ArrayList<>(List.of("g++", "-std=c++17", SOURCE.toString()));
    Stream.of(macros).forEach(macro -> command.add("-D" + macro));
    return buildServer(name, campaignLines, command);
  }

  private Path buildServer(String name, String campaignLines, List<String> compilation)
      throws Exception {
    Path bundle = Files.createDirectory(directory.resolve(name));
    List<String> command = new ArrayList<>(compilation);
    command.addAll(List.of("-g", "-O1", "-pthread", "-o", bundle.resolve("server").toString()));
    assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    return Files.writeString(
        directory.resolve(name + ".yaml"),
        """
        target: {bundle: %s, command: [./server, "{port}"]}
        isolation: serializable
        model: strict-serializable
        %s
        """
            .formatted(name, campaignLines));
  }

  private Result assertExitCode(int expectedCode, Object... arguments) throws Exception {
    Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedCode);
    return result;
  }
}
