package isofarm.cli.verdict;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.config.CampaignFile;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A case is absent only on a build that works. */
class ReplayEvidenceIT {
  private static final Path LOST_UPDATE_FILE =
      ROOT.resolve("testdata/format-1/report/cases/c1-8b4f6ea2bc75.json");

  @TempDir static Path reports;
  @TempDir Path directory;

  @BeforeAll
  static void writeReports() throws Exception {
    writeReport("lost-update", "c1-8b4f6ea2bc75.json");
    writeReport("read-skew", "c1-1842f0fb4e8a.json");
    writeCampaign(reports, Behavior.NO_VALIDATION);
  }

  /** Writes a report and an export of a released case, with a scan in a last transaction. */
  private static void writeReport(String name, String caseFile) throws Exception {
    Path report = Files.createDirectory(reports.resolve(name));
    JsonNode stored =
        Json.MAPPER.readTree(ROOT.resolve("testdata/format-1/report/cases/" + caseFile).toFile());
    Json.MAPPER
        .readTree(
            """
            [{"session": 1, "request": ["BEGIN", "snapshot-isolation"], "reply": "+OK"},
             {"session": 1, "request": ["SCAN", "a", "b"], "reply": []},
             {"session": 1, "request": ["COMMIT"], "reply": "+OK"}]
            """)
        .forEach(stored.withArrayProperty("steps")::add);
    Files.writeString(report.resolve("case.json"), stored.toString());
    Files.writeString(
        report.resolve("report.json"), "{\"format\": 1, \"cases\": [{\"file\": \"case.json\"}]}");
    Result export = runIsofarm(report, "export", "case.json", "--out=case.py");
    assertThat(export.exitCode()).as(export.stderr()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "lost-update, MANY_WRITERS_ABORT, 0, fixed",
    "lost-update, INTERMITTENT_VALIDATION, 1, still-failing",
    "lost-update, WRITES_FAIL, 1, inconclusive",
    "lost-update, SCANS_FAIL, 1, inconclusive",
    "lost-update, GARBAGE_READS, 1, inconclusive",
    "lost-update, SOME_CONFLICTS_CRASH, 1, inconclusive",
    "lost-update, ALL_OUTCOMES_UNKNOWN, 3, inconclusive",
    "lost-update, ALL_CONNECTIONS_DROP, 3, inconclusive",
    "lost-update, ALL_WRITERS_ABORT, 3, inconclusive",
    "read-skew, DROPPED_COMMITS, 3, inconclusive",
    "read-skew, ALL_COMMITS_DROPPED, 3, inconclusive",
    "read-skew, EMPTY_SNAPSHOTS, 3, inconclusive"
  })
  void replayRetestAndExportAgree(
      String reportName, Behavior behavior, int expectedExitCode, String expectedVerdict)
      throws Exception {
    Path report = reports.resolve(reportName);
    String campaign = "--campaign=" + writeCampaign(directory, behavior);
    String control = "--control=" + reports.resolve("campaign.yaml");

    Result replay = runIsofarm(report, "replay", "case.json", campaign, "--slots=2");
    Result retest = runIsofarm(report, "retest", ".", campaign, control, "--slots=2", "--json");
    Result export = runExport(report.resolve("case.py"));

    assertThat(List.of(replay, retest, export))
        .allSatisfy(result -> assertThat(result.exitCode()).isEqualTo(expectedExitCode));
    assertThat(retest.parseJson().at("/groups/0/verdict").asText()).isEqualTo(expectedVerdict);
    assertThat(export.stdout()).doesNotContain("Traceback");
  }

  @ParameterizedTest
  @CsvSource({"retest, .", "bisect, case.json"})
  void commandUsesTheModelOfItsCampaign(String command, String argument) throws Exception {
    Path campaign = writeCampaign(directory, Behavior.NO_VALIDATION);
    Path report = reports.resolve("lost-update");
    assertThat(runIsofarm(report, command, argument, "--campaign=" + campaign).exitCode()).isOne();
    Files.writeString(campaign, Files.readString(campaign) + "model: read-committed\n");

    Result result = runIsofarm(report, command, argument, "--campaign=" + campaign);

    assertThat(result.exitCode()).as(result.stdout()).isZero();
    assertThat(result.stdout()).contains("the model read-committed allows");
    assertThat(result.stderr()).contains("model read-committed of --campaign");
  }

  @ParameterizedTest
  @CsvSource({
    "MANY_WRITERS_ABORT, 0, system-out",
    "INTERMITTENT_VALIDATION, 1, failure",
    "ALL_WRITERS_ABORT, 3, error"
  })
  void directoryOfCasesRunsAsASuite(Behavior behavior, int expectedExitCode, String element)
      throws Exception {
    Files.createDirectories(directory.resolve("suite/old"));
    for (String path : List.of("suite/first.json", "suite/old/second.json")) {
      Files.copy(reports.resolve("lost-update/case.json"), directory.resolve(path));
    }
    Files.writeString(directory.resolve("suite/README.md"), "Not a case.");
    String campaign = "--campaign=" + writeCampaign(directory, behavior);

    Result retest =
        runIsofarm(directory, "retest", "suite", campaign, "--slots=2", "--junit=junit.xml");

    assertThat(retest.exitCode()).as(retest.toString()).isEqualTo(expectedExitCode);
    assertThat(directory.resolve("junit.xml"))
        .content()
        .contains(
            "tests=\"2\"",
            "name=\"first.json\"><" + element,
            "name=\"old/second.json\"><" + element);
  }

  @ParameterizedTest
  @CsvSource({"notes.txt, expected report.json", "broken.json, broken.json"})
  void suiteWithoutACaseOrWithAnInvalidOneIsRefused(String fileName, String expectedMessage)
      throws Exception {
    Files.writeString(Files.createDirectory(directory.resolve("suite")).resolve(fileName), "{}");
    Path earlierResults = Files.writeString(directory.resolve("junit.xml"), "<testsuite/>");
    String campaign = "--campaign=" + writeCampaign(directory, Behavior.PLAIN);

    Result retest = runIsofarm(directory, "retest", "suite", campaign, "--junit=junit.xml");

    assertThat(retest.exitCode()).isEqualTo(2);
    assertThat(retest.stderr()).contains(expectedMessage);
    assertThat(earlierResults).doesNotExist();
  }

  @Test
  void storedCommandIsNoControlAfterARebuildInPlace() throws Exception {
    Path campaign = writeCampaign(directory, Behavior.PLAIN);
    Files.writeString(
        campaign, Files.readString(campaign).replace("serializable", "snapshot-isolation"));
    ObjectNode stored = (ObjectNode) Json.MAPPER.readTree(LOST_UPDATE_FILE.toFile());
    stored.set("target", Json.MAPPER.valueToTree(CampaignFile.readCampaign(campaign).target()));
    Files.writeString(directory.resolve("case.json"), stored.toString());
    Files.copy(reports.resolve("lost-update/report.json"), directory.resolve("report.json"));

    Result retest = runIsofarm(directory, "retest", ".", "--campaign=" + campaign, "--yes");

    assertThat(retest.exitCode()).as(retest.stdout() + retest.stderr()).isZero();
    assertThat(retest.stdout()).contains("no control was replayed");
  }

  @Test
  void replayFailsIfOnlyANeighborHasTheAnomaly() throws Exception {
    Path campaign = writeCampaign(directory, Behavior.PLAIN);
    Files.writeString(directory.resolve("build.txt"), "skip_younger_validation 1\n");

    Result replay =
        runIsofarm(directory, "replay", LOST_UPDATE_FILE, "--campaign=" + campaign, "--json");

    assertThat(replay.exitCode()).as(replay.stdout()).isOne();
    assertThat(replay.parseJson().path("hits").asInt()).isZero();
    assertThat(replay.parseJson().path("variant").asText()).contains("neighbor");
  }

  /** Only the case's original finding has a scan. */
  @ParameterizedTest
  @CsvSource({"PLAIN, 125", "SCANS_FAIL, 0"})
  void bisectSkipsAFailureInAVariantUnlessTheControlHasIt(
      Behavior controlBehavior, int expectedExitCode) throws Exception {
    Case original = CaseFormat.readCase(reports.resolve("lost-update/case.json"));
    Files.write(
        Files.createDirectory(directory.resolve("findings")).resolve("c1-ab.finding"),
        FindingFormat.encodeFinding(new Finding(original.origin(), original.counterexample())));
    Path caseFile =
        Files.copy(
            LOST_UPDATE_FILE,
            Files.createDirectory(directory.resolve("cases")).resolve("c1-ab.json"));
    Path campaign = writeCampaign(directory, Behavior.SCANS_FAIL);
    Path control =
        writeCampaign(directory.resolve("control"), Behavior.NO_VALIDATION, controlBehavior);

    Result bisect =
        runIsofarm(directory, "bisect", caseFile, "--campaign=" + campaign, "--control=" + control);

    assertThat(bisect.exitCode()).as(bisect.stdout()).isEqualTo(expectedExitCode);
    assertThat(bisect.stdout()).contains("another bug");
  }

  private Result runExport(Path script) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("python3", script.toString(), "--"));
    command.addAll(Builds.createCommand(directory.resolve("export-starts")));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output, "");
  }

  private static Path writeCampaign(Path buildDirectory, Behavior... behaviors) throws IOException {
    Builds.writeBuild(buildDirectory, List.of(behaviors));
    String command =
        Json.MAPPER.writeValueAsString(Builds.createCommand(buildDirectory.resolve("starts")));
    return Files.writeString(
        buildDirectory.resolve("campaign.yaml"),
        "target:\n  command: " + command + "\nisolation: serializable\n");
  }
}
