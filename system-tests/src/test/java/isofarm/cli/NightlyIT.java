package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.FindingUpload;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A team's nights on a long-lived cluster, through the commands, with a real worker and stand-ins.
 * The first findings are uploaded by the test, so that the groups do not depend on the search.
 */
class NightlyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String SEEDS = "seeds: 4\noperations: 2000";
  private static final Request BEGIN = new Request(Verb.BEGIN, "snapshot-isolation", "");
  private static final List<Step> LOST_UPDATE =
      List.of(
          createStep(1, BEGIN),
          createRead(1, "x", Reply.NIL),
          createStep(2, BEGIN),
          createRead(2, "x", Reply.NIL),
          createWrite(1, "x", "1"),
          createStep(1, Request.COMMIT),
          createWrite(2, "x", "2"),
          createStep(2, Request.COMMIT));
  private static final List<Step> READ_SKEW =
      List.of(
          createStep(1, BEGIN),
          createRead(1, "x", Reply.NIL),
          createStep(2, BEGIN),
          createWrite(2, "x", "1"),
          createWrite(2, "y", "2"),
          createStep(2, Request.COMMIT),
          createRead(1, "y", new Reply.Value("2")),
          createStep(1, Request.COMMIT));

  @TempDir Path directory;
  private final List<String> webhookBodies = new CopyOnWriteArrayList<>();
  private final List<IsofarmProcess> workers = new ArrayList<>();
  private HttpServer webhookReceiver;
  private IsofarmProcess coordinator;
  private CoordinatorClient client;
  private int buildCount;
  private boolean hasBundle = true;

  @BeforeEach
  void startCluster() throws Exception {
    webhookReceiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhookReceiver.createContext(
        "/",
        exchange -> {
          webhookBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    webhookReceiver.start();
    runCommand(0, "init", "--replicas", 1);
    coordinator = startIsofarm(directory, "coordinator");
    client =
        new ClusterDirectory(directory.resolve("isofarm-cluster"))
            .openClient(Role.ADMIN)
            .withRetryTimeout(TIMEOUT);
    client.listCampaigns();
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (IsofarmProcess worker : workers) {
      worker.getHandle().destroy();
      worker.waitForExit();
    }
    coordinator.close();
    webhookReceiver.stop(0);
  }

  @Test
  void groupsAreFollowedThroughEveryStatus() throws Exception {
    String firstNight =
        runCommand(
            0, "submit", writeCampaign("nightly", "--bug lost-update,read-skew", "duration: 0s"));
    String lostUpdateCase = uploadFinding(firstNight, "lost update", LOST_UPDATE);
    String readSkewCase = uploadFinding(firstNight, "read skew", READ_SKEW);
    startWorker();
    runCommand(1, "submit", "--attach", firstNight, "--out", "out");
    assertThat(listStatuses()).containsExactlyInAnyOrder("g1 new", "g2 new");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(String.join("", webhookBodies)).contains(lostUpdateCase, readSkewCase));

    String keptGroup = client.getCase(readSkewCase).group();
    assertThat(runCommand(0, "group", "merge", client.getCase(lostUpdateCase).group(), keptGroup))
        .isEqualTo(keptGroup);
    assertThat(runCommand(0, "group", "split", keptGroup, lostUpdateCase)).isEqualTo("g3");
    runCommand(0, "group", "merge", "g3", keptGroup);
    runCommand(0, "group", "annotate", keptGroup, "ticket 42");

    // This build fixes one of the merged cases, which splits the group.
    runNight(1, "--bug read-skew");
    assertThat(listStatuses()).containsExactly(keptGroup + " still-failing", "g4 fixed");
    assertThat(readReport().at("/groups/0/note").asText()).isEqualTo("ticket 42");
    assertThat(findGroup("g4").retests().get(0).result().controlReplays().hits()).isPositive();

    runNight(1, "--crashes 100");
    assertThat(listStatuses())
        .containsExactlyInAnyOrder(keptGroup + " inconclusive", "g4 inconclusive", "g5 new");
    assertThat(findGroup("g5").anomaly()).isEqualTo("crash");

    // No seed ran, so even a night on which everything is fixed is inconclusive.
    runNight(3, "");
    assertThat(listStatuses())
        .containsExactlyInAnyOrder(keptGroup + " fixed", "g4 fixed", "g5 fixed");

    // Only a night with seeds is a baseline.
    runCommand(
        0,
        "submit",
        writeCampaign("nightly", "", "duration: 3s"),
        "--seed",
        1,
        "--wait",
        "--out",
        "out");

    String lastNight = runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g4 regressed", "g5 fixed", keptGroup + " fixed");
    assertThat(findGroup("g4").introduced()).isTrue();
    runCommand(0, "group", "mute", "g4");
    runCommand(3, "submit", "--attach", lastNight, "--out", "out");
    assertThat(findGroup("g4").muted()).isTrue();

    // The open case needs its first build and its control. The other four bundles go.
    coordinator.close();
    coordinator = startIsofarm(directory, "coordinator", "--bundle-retention", "1s");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(listCampaignsWithBundle()).containsExactly(lastNight, firstNight));
    assertThat(client.listFindings(firstNight)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void mutingCoversAChangedBuildWithTheSameVariantUntilTheBugReturns(boolean usesBundle)
      throws Exception {
    hasBundle = usesBundle;
    Path campaign = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    uploadFinding(runCommand(0, "submit", campaign), "lost update", LOST_UPDATE);
    startWorker();
    runCommand(1, "submit", "--attach", "nightly", "--out", "out");
    runCommand(0, "group", "mute", "g1");

    // No seed runs, so a night without an unmuted failing group is inconclusive.
    runNight(3, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 still-failing");
    assertThat(findGroup("g1").muted()).isTrue();

    runNight(3, "");
    assertThat(findGroup("g1").muted()).isTrue();

    runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 regressed");
    assertThat(findGroup("g1").muted()).isFalse();
  }

  @Test
  void introducedBugFailsEveryRetryUntilItsBuildIsAccepted() throws Exception {
    hasBundle = false;
    Path first = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    uploadFinding(runCommand(0, "submit", first), "lost update", LOST_UPDATE);
    startWorker();
    runCommand(1, "submit", "--attach", "c1", "--out", "out");
    runGatedNight(3, writeCampaign("nightly", "", "duration: 0s"));
    assertThat(runCommand(0, "accept")).isEqualTo("c2");

    Path broken = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    runGatedNight(1, broken);
    runGatedNight(1, broken);
    assertThat(getSummary("c4").buildId()).isEqualTo(getSummary("c3").buildId());
    runCommand(0, "accept", "c4");

    // No seed runs, so a night whose failures are all covered is inconclusive.
    runGatedNight(3, writeCampaign("nightly", "--bug lost-update", "duration: 0s"));
    assertThat(getSummary("c5").buildId()).isNotEqualTo(getSummary("c4").buildId());
    assertThat(findGroup("g1").findDecision(List.of(FailOn.INTRODUCED))).isEmpty();
    assertThat(findGroup("g1").findDecision(List.of(FailOn.ANY))).isPresent();
  }

  @Test
  void buildThatIsNotStoredCanNeitherBeMutedNorAccepted() throws Exception {
    hasBundle = false;
    Path campaign = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    Path server = Files.move(directory.resolve("dist/server"), directory.resolve("server"));
    IsofarmProcess.Result submission = runIsofarm(directory, "submit", campaign);
    assertThat(submission.stderr()).contains("target.bundle", "did not start on this machine");
    Files.move(server, directory.resolve("dist/server"));
    uploadFinding("c1", "lost update", LOST_UPDATE);
    startWorker();
    runCommand(1, "submit", "--attach", "c1", "--out", "out");

    for (Object[] command :
        List.of(new Object[] {"accept"}, new Object[] {"group", "mute", "g1"})) {
      IsofarmProcess.Result result = runIsofarm(directory, command);
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.stderr()).contains("bundle");
    }
  }

  @Test
  void buildThatIsReplacedAfterItsSubmissionIsTestedAndAcceptedFromItsCopy() throws Exception {
    hasBundle = false;
    runCommand(0, "submit", writeCampaign("nightly", "", SEEDS), "--seed=1");
    writeCampaign("nightly", "--bug lost-update", SEEDS);
    startWorker();
    runCommand(0, "submit", "--attach", "c1", "--out", "out");

    runCommand(0, "accept");
  }

  private void runGatedNight(int expectedExitCode, Path campaign) throws Exception {
    runCommand(expectedExitCode, "submit", campaign, "--wait", "--out=out", "--fail-on=introduced");
  }

  @Test
  void campaignWhoseClientWasKilledIsNoReport() throws Exception {
    Path file = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    IsofarmProcess submitter = startIsofarm(directory, "submit", file, "--wait", "--out", "killed");
    await().atMost(TIMEOUT).until(() -> !client.listCampaigns().isEmpty());
    submitter.getHandle().destroyForcibly();
    submitter.waitForExit();
    uploadFinding("c1", "lost update", LOST_UPDATE);
    startWorker();
    await().atMost(TIMEOUT).until(() -> getSummary("c1").state() == CampaignState.FINISHED);

    runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 new");
    runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 still-failing");
    runCommand(1, "submit", "--attach", "c1", "--out", "out");
    assertThat(client.getReport("c2").groups())
        .extracting(GroupSummary::status)
        .containsExactly(GroupStatus.NEW);
  }

  @Test
  void newGroupNamesItsFirstBadBuildAndReplaysWithoutTheSubmittersFiles() throws Exception {
    for (String arguments : List.of("", "--unknown-option", "--bug lost-update")) {
      client.cancelCampaign(runCommand(0, "submit", writeCampaign("nightly", arguments, "")));
    }
    Path campaign = writeCampaign("nightly", "--bug lost-update", "duration: 0s");
    String caseId = uploadFinding(runCommand(0, "submit", campaign), "lost update", LOST_UPDATE);
    startWorker();
    runCommand(1, "submit", "--attach", "nightly", "--out", "out");

    assertThat(listStatuses()).containsExactly("g1 new");
    assertThat(findGroup("g1").firstBadBuild().campaignId()).isEqualTo("c3");
    assertThat(findGroup("g1").lastGoodBuild().campaignId()).isEqualTo("c1");

    assertThat(runCommand(0, "replay", caseId, "--campaign", writeCampaign("nightly", "", "")))
        .contains("The build differs");
    Files.delete(directory.resolve("dist/server"));
    Files.delete(directory.resolve("dist"));
    assertThat(runIsofarm(directory, "replay", "out/cases/" + caseId + ".json", "--yes").stderr())
        .contains("this machine does not have", "--config");
    assertThat(runIsofarm(directory, "replay", caseId, "--config", "isofarm-cluster/read").stderr())
        .contains("needs the triage or admin token");
    assertThat(runCommand(1, "replay", caseId, "--config", "isofarm-cluster/triage"))
        .contains("reproduced");
  }

  @Test
  @Tag("smoke")
  void baselineSeparatesAnAddedBugFromAnOldOneWithoutEarlierCampaign() throws Exception {
    hasBundle = false;
    Path baseline = writeCampaign("main", "--bug lost-update", "");
    Files.move(directory.resolve("dist"), directory.resolve("main"));
    Files.writeString(baseline, Files.readString(baseline).replace("./dist", "./main"));
    String id =
        runCommand(
            0,
            "submit",
            writeCampaign(
                "branch", "--bug lost-update,read-skew", "duration: 0s\nbaseline: main.yaml"));
    uploadFinding(id, "lost update", LOST_UPDATE);
    uploadFinding(id, "read skew", READ_SKEW);
    startWorker();

    assertThat(runCommand(1, "submit", "--attach", id, "--out", "out", "--fail-on", "introduced"))
        .contains(
            "First difference: step",
            "On the baseline: nil",
            "Anomalies found: 1 introduced group.");
    assertThat(readReport().get("groups"))
        .extracting(group -> group.get("anomaly").asText() + " " + group.get("introduced"))
        .containsExactly("read-skew true", "lost-update false");
    await().atMost(TIMEOUT).until(() -> webhookBodies.size() == 2);
    runCommand(0, "group", "mute", readReport().at("/groups/0/id").asText());
    assertThat(runCommand(3, "report", id, "--out", "out", "--fail-on", "introduced"))
        .contains("no seed completed");
  }

  @Test
  void pendingFindingCarriesOverAndRegressesWithoutBundle() throws Exception {
    hasBundle = false;
    String firstNight = runCommand(0, "submit", writeCampaign("nightly", "--bug lost-update", ""));
    uploadFinding(firstNight, "lost update", LOST_UPDATE);
    client.cancelCampaign(firstNight);
    runCommand(1, "report", "--out", "out");
    runCommand(0, "group", "annotate", readReport().at("/groups/0/id").asText(), "ticket 42");
    startWorker();

    runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 new");
    assertThat(readReport().at("/groups/0/note").asText()).isEqualTo("ticket 42");
    assertThat(readReport().at("/cases/0/label").asText()).isEqualTo("confirmed");
    assertThat(readReport().get("pending")).isEmpty();

    runNight(3, "");
    assertThat(readReport().at("/groups/0/verdict").asText()).isEqualTo("absent");

    runNight(1, "--bug lost-update");
    assertThat(listStatuses()).containsExactly("g1 regressed");
    assertThat(findGroup("g1").lastGoodBuild().campaignId()).isEqualTo("c3");
  }

  @Test
  void releasedDataFinishesItsWorkAndKeepsItsGroups() throws Exception {
    Path backup = IsofarmProcess.ROOT.resolve("testdata/format-1/snapshot/backup.zip");
    runCommand(0, "admin", "restore", backup);
    List<String> pendingIds =
        client.getReport("c3").pending().stream().map(FindingSummary::id).toList();
    // Resuming the campaign drains it without the rest of its minute of fuzzing.
    client.cancelCampaign("c3");
    try (FileSystem archive = FileSystems.newFileSystem(backup)) {
      ObjectNode submission =
          Json.MAPPER
              .readTree(Files.readAllBytes(archive.getPath("state.json")))
              .withObject("/state/campaigns/2/header/submission");
      client.submitCampaign(
          Json.MAPPER.treeToValue(submission.put("resume", true), Submission.class));
    }
    startWorker();

    runCommand(1, "submit", "--attach", "c3", "--out", "out");
    assertThat(getSummary("c3").seeds().completed()).isEqualTo(3);
    assertThat(client.getReport("c3").groups())
        .filteredOn(group -> group.status() == GroupStatus.NEW)
        .isNotEmpty()
        .allMatch(group -> !group.caseIds().isEmpty());
    assertThat(client.getReport("c3").cases())
        .extracting(CaseSummary::id)
        .containsAnyElementsOf(pendingIds);

    // The cancelled c3 delivered no verdict, so its new groups, and no others, are still new.
    List<String> unreportedStatuses = listStatuses();
    // The fix of g2 has ended its muting.
    assertThat(findGroup("g2").muted()).isFalse();
    runNight(1, "--bug read-skew,lost-update");
    assertThat(listStatuses())
        .contains("g1 still-failing", "g2 regressed")
        .noneMatch(status -> status.endsWith(" new") && !unreportedStatuses.contains(status));
    assertThat(findGroup("g1").caseIds()).isNotEmpty();
    assertThat(findGroup("g1").note()).isEqualTo("ticket 42");
    assertThat(findGroup("g2").caseIds()).isNotEmpty();
    assertThat(findGroup("g2").muted()).as("muting after the return of the bug").isFalse();
  }

  @Test
  void deadlineLeavesUnfinishedFindingPendingAndStartsTheQueuedCampaign() throws Exception {
    String shared = runCommand(0, "submit", writeCampaign("shared", "", "duration: 1h"));
    startWorker();
    await().atMost(TIMEOUT).until(() -> getSummary(shared).totals().seedCount() > 0);

    Instant deadline = Instant.now().plusSeconds(15).truncatedTo(ChronoUnit.SECONDS);
    String slow =
        runCommand(
            0,
            "submit",
            writeCampaign("slow", "--bug lost-update --start-delay 40s", "deadline: " + deadline));
    String findingId = uploadFinding(slow, "lost update", LOST_UPDATE);
    String queued = runCommand(0, "submit", "--queue", writeCampaign("queued", "", "duration: 1s"));
    runCommand(1, "submit", "--attach", slow, "--out", "out");

    assertThat(getSummary(slow).endedAt()).isAfterOrEqualTo(deadline);
    assertThat(readReport().get("cases")).isEmpty();
    assertThat(readReport().at("/pending/0/id").asText()).isEqualTo(findingId);
    assertThat(readReport().at("/pending/0/steps")).hasSize(LOST_UPDATE.size());
    assertThat(getSummary(shared).state()).isEqualTo(CampaignState.FUZZING);
    assertThat(getSummary(queued).state()).isEqualTo(CampaignState.QUEUED);

    runCommand(0, "cancel", shared);
    await().atMost(TIMEOUT).until(() -> getSummary(queued).state() == CampaignState.FINISHED);
    assertThat(getSummary(queued).startedAt()).isAfterOrEqualTo(getSummary(shared).endedAt());
  }

  private void startWorker() throws IOException {
    // The bundles in testdata start isofarm from the PATH.
    Map<String, String> environment =
        Map.of("PATH", IsofarmProcess.LAUNCHER.getParent() + ":" + System.getenv("PATH"));
    workers.add(
        new IsofarmProcess(
            environment, IsofarmProcess.LAUNCHER, directory, "worker", "--slots", 2));
  }

  /** Runs a campaign that only retests, and returns its id. */
  private String runNight(int expectedExitCode, String standinArguments) throws Exception {
    runCommand(
        expectedExitCode,
        "submit",
        writeCampaign("nightly", standinArguments, "duration: 0s"),
        "--wait",
        "--out",
        "out");
    return readReport().get("campaign_id").asText();
  }

  /** Returns the standard output. */
  private String runCommand(int expectedExitCode, Object... arguments) throws Exception {
    IsofarmProcess.Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isEqualTo(expectedExitCode);
    return result.stdout().strip();
  }

  /** Overwrites the bundle with a new build, as a CI job would. */
  private Path writeCampaign(String name, String standinArguments, String timing)
      throws IOException {
    Path server =
        Files.writeString(
            Files.createDirectories(directory.resolve("dist")).resolve("server"),
            "#!/bin/sh\n# build %d\nexec '%s' standin --engine snapshot %s \"$@\"\n"
                .formatted(++buildCount, IsofarmProcess.LAUNCHER, standinArguments));
    assertThat(server.toFile().setExecutable(true)).isTrue();
    return Files.writeString(
        directory.resolve(name + ".yaml"),
        """
        target:
          command: [./dist/server, --port, "{port}"]
          %s
        isolation: snapshot-isolation
        webhook: http://127.0.0.1:%d/
        %s
        """
            .formatted(
                hasBundle ? "bundle: dist" : "", webhookReceiver.getAddress().getPort(), timing));
  }

  private String uploadFinding(String campaignId, String fingerprintKey, List<Step> steps)
      throws InterruptedException {
    Campaign campaign = client.getDefinition(campaignId).campaign();
    RunOrigin origin =
        new RunOrigin(
            1,
            Json.MAPPER.createObjectNode(),
            "first",
            campaign.target(),
            campaign.isolation(),
            campaign.model());
    Counterexample counterexample =
        new Counterexample(steps, Checker.checkSteps(steps, campaign.model()).anomalies().get(0));
    return client.uploadFinding(
        campaignId,
        new FindingUpload(
            new Fingerprint(fingerprintKey, List.of()),
            FindingFormat.encodeFinding(new Finding(origin, counterexample)),
            "test",
            "",
            null));
  }

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }

  private List<String> listStatuses() throws IOException {
    return readReport()
        .get("groups")
        .valueStream()
        .map(group -> group.get("id").asText() + " " + group.get("status").asText())
        .toList();
  }

  private GroupSummary findGroup(String id) throws InterruptedException {
    return client.getReport("nightly").groups().stream()
        .filter(group -> group.id().equals(id))
        .findAny()
        .orElseThrow();
  }

  private CampaignSummary getSummary(String campaignId) throws InterruptedException {
    return client.getReport(campaignId).summary();
  }

  private List<String> listCampaignsWithBundle() throws InterruptedException {
    List<String> ids = new ArrayList<>();
    for (CampaignSummary campaign : client.listCampaigns()) {
      try {
        client.downloadBundle(campaign.bundleHash(), directory.resolve("bundle"));
        ids.add(campaign.id());
      } catch (ApiException e) {
        assertThat(e).hasMessageContaining("unknown bundle");
      }
    }
    return ids;
  }

  private static Step createStep(int session, Request request) {
    return new Step(session, request, Reply.OK, 0);
  }

  private static Step createRead(int session, String key, Reply reply) {
    return new Step(session, new Request(Verb.GET, key, ""), reply, 0);
  }

  private static Step createWrite(int session, String key, String value) {
    return createStep(session, new Request(Verb.PUT, key, value));
  }
}
