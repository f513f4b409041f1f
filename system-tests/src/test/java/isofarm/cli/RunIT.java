package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.base.Json;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The main job, through {@code isofarm run} and real processes. */
class RunIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }

  private List<JsonNode> listCases() throws IOException {
    return StreamSupport.stream(readReport().get("cases").spliterator(), false).toList();
  }

  private IsofarmProcess startCampaign(Path campaign, String duration) throws IOException {
    return IsofarmProcess.startCampaign(directory, campaign, duration, 2, 1);
  }

  private IsofarmProcess.Result runCampaign(Path campaign, String duration) throws Exception {
    try (IsofarmProcess run = startCampaign(campaign, duration)) {
      return run.waitForExit();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "snapshot, snapshot-isolation, lost-update, lost update",
    "snapshot, snapshot-isolation, read-skew, read skew",
    "serializable, serializable, write-skew, write skew",
    "locking, serializable, early-lock-release, ''"
  })
  void publishesShortCaseThatReplaysOnlyWithBug(
      String engine, String isolation, String bug, String expectedTitle) throws Exception {
    Path buggy = writeStandinCampaign(directory, "--engine " + engine + " --bug " + bug, isolation);
    IsofarmProcess.Result result = runCampaign(buggy, "8s");
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    JsonNode published =
        listCases().stream()
            .filter(row -> row.get("label").asText().equals("confirmed"))
            .min(Comparator.comparingInt(row -> row.get("operation_count").asInt()))
            .orElseThrow();
    assertThat(published.get("minimal").asBoolean()).isTrue();
    assertThat(readReport().get("groups").findValuesAsText("title"))
        .anyMatch(title -> title.contains(expectedTitle));
    assertThat(published.get("operation_count").asInt()).isBetween(2, 6);
    assertThat(result.stdout()).contains("replay out/cases/");
    Path caseFile = directory.resolve("out").resolve(published.get("file").asText());
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", buggy).exitCode())
        .isEqualTo(1);
    assertThat(
            runIsofarm(
                    directory,
                    "replay",
                    caseFile,
                    "--campaign",
                    writeStandinCampaign(directory, "--engine " + engine, isolation))
                .exitCode())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "snapshot, snapshot-isolation",
    "serializable, serializable",
    "locking, serializable"
  })
  void findsNothingInCorrectEngine(String engine, String isolation) throws Exception {
    IsofarmProcess.Result result =
        runCampaign(writeStandinCampaign(directory, "--engine " + engine, isolation), "8s");
    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
    assertThat(readReport().get("cases")).isEmpty();
    assertThat(readReport().get("pending")).isEmpty();
    assertThat(readReport().at("/totals/transaction_count").asLong()).isPositive();
  }

  @Test
  void seedCountEndsTheCampaignBeforeItsDuration() throws Exception {
    Path campaign = writeStandinCampaign(directory, "--engine snapshot", "snapshot-isolation");
    Files.writeString(campaign, "\noperations: 1000\ncore_time: 50h\n", StandardOpenOption.APPEND);

    IsofarmProcess.Result result =
        runIsofarm(
            directory,
            "run",
            campaign,
            "--seeds=3",
            "--seed=1",
            "--workers=1",
            "--slots=2",
            "--out=out");

    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
    assertThat(readReport().at("/seeds/issued").asInt()).isEqualTo(3);
    assertThat(readReport().at("/totals/fuzzing_slot_seconds").asDouble()).isPositive();
  }

  @Test
  void endedRunHasEditableGroupsAndCommandsForItsOwnDirectory() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory, "--engine snapshot --bug lost-update", "snapshot-isolation");
    runCampaign(campaign.getFileName(), "8s");
    JsonNode published = listCases().get(0);
    String groupId = published.get("group").asText();

    IsofarmProcess.Result edit = runIsofarm(directory, "group", "mute", groupId, "--out", "out");

    assertThat(edit.exitCode()).as(edit.stderr()).isZero();
    String page =
        Files.readString(directory.resolve("out/pages/" + published.get("id").asText() + ".html"));
    assertThat(page).contains("badge muted");
    String command = page.replaceFirst("(?s).*<code>([^<]* replay [^<]*)</code>.*", "$1");
    try (var replay = new IsofarmProcess(Path.of("sh"), directory.resolve("out"), "-c", command)) {
      assertThat(replay.waitForExit().stdout()).contains("reproduced");
    }
  }

  @Test
  void fuzzesAgainAndLeavesNoSecretsAfterKill() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine snapshot --bug lost-update --start-delay 500ms",
            "snapshot-isolation");
    JsonNode interruptedReport;
    try (IsofarmProcess run = startCampaign(campaign, "10s")) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> !readReport().get("pending").isEmpty());
      interruptedReport = readReport();
      Path configDirectory = run.awaitConfigDirectory();
      assertThat(configDirectory).isNotEmptyDirectory();
      stopAndAwaitDescendants(run, "KILL");
      assertThat(configDirectory).doesNotExist();
    }
    IsofarmProcess.Result result = runCampaign(campaign, "10s");
    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    assertThat(readReport().get("campaign_id")).isNotEqualTo(interruptedReport.get("campaign_id"));
    assertThat(readReport().at("/totals/transaction_count").asLong()).isPositive();
  }

  @Test
  void notifiesWebhookWithoutStoringItsUrl() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/secret-path",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try {
      String webhook =
          "webhook: http://127.0.0.1:" + server.getAddress().getPort() + "/secret-path";
      runCampaign(
          writeStandinCampaign(
              directory, "--engine snapshot --bug lost-update", "snapshot-isolation", webhook),
          "8s");
    } finally {
      server.stop(0);
    }

    assertThat(requestCount).hasPositiveValue();
    assertThat(Files.getPosixFilePermissions(directory.resolve("out/cluster")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (File file : FileUtils.listFiles(directory.resolve("out").toFile(), null, true)) {
      assertThat(
              Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains("secret-path"))
          .as("%s has the URL", file)
          .isFalse();
    }
  }

  @Test
  void stopsEveryProcessOnInterrupt() throws Exception {
    try (IsofarmProcess run =
        startCampaign(writeStandinCampaign(directory, "--engine locking", "serializable"), "1h")) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> readReport().at("/totals/seed_count").asInt() > 0);
      stopAndAwaitDescendants(run, "INT");
    }
  }

  private static void stopAndAwaitDescendants(IsofarmProcess run, String signal) throws Exception {
    List<ProcessHandle> descendants = run.getHandle().descendants().toList();
    assertThat(descendants).hasSizeGreaterThan(5);
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + run.getHandle().pid())
                .start()
                .waitFor())
        .isZero();
    run.waitForExit();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> descendants.stream().noneMatch(process -> process.info().command().isPresent()));
  }

  @Test
  void refusesOutputDirectoryWithComma() throws Exception {
    IsofarmProcess.Result result = runIsofarm(directory, "run", "--out", "a,b");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).hasLineCount(1).contains("must have no comma");
  }

  @Test
  void refusesBadCampaignFile() throws Exception {
    IsofarmProcess.Result result =
        runCampaign(
            writeStandinCampaign(directory, "--engine locking", "serializable", "sesions: 8"),
            "1h");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).hasLineCount(1).contains(".yaml:5: unknown key 'sesions'");
  }

  @Test
  void reportsCommandThatDoesNotStart() throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve("c.yaml"),
            "target:\n  command: [./missing-server, \"{port}\"]\nisolation: serializable\n");
    IsofarmProcess.Result result = runCampaign(campaign, "1h");
    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.stderr())
        .containsOnlyOnce("isofarm: ")
        .contains("missing-server")
        .doesNotContain("\tat ");
  }

  @Test
  void reportsUnsupportedLevel() throws Exception {
    IsofarmProcess.Result result =
        runCampaign(writeStandinCampaign(directory, "--engine snapshot", "serializable"), "1h");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr())
        .containsOnlyOnce("isofarm: ")
        .contains("serializable")
        .doesNotContain("\tat ");
  }

  @Test
  @Tag("smoke")
  void shipsBundleWithoutOutputDirectories() throws Exception {
    Path server =
        Files.writeString(
            Files.createDirectory(directory.resolve("dist")).resolve("server"),
            "#!/bin/sh\npwd >> '"
                + directory.resolve("directories")
                + "'\nexec '"
                + IsofarmProcess.LAUNCHER
                + "' standin \"$@\"\n");
    assertThat(server.toFile().setExecutable(true)).isTrue();
    Path campaign =
        Files.writeString(
            directory.resolve("c.yaml"),
            "target:\n  bundle: dist\n  command: [./server, --port, \"{port}\"]\nisolation: serializable\n");
    for (String output : List.of("dist/first", "dist/second")) {
      assertThat(
              runIsofarm(
                      directory,
                      "run",
                      campaign,
                      "--duration=8s",
                      "--workers=1",
                      "--slots=1",
                      "--out",
                      output)
                  .exitCode())
          .isZero();
    }
    Path bundle =
        Path.of(
            Files.readAllLines(directory.resolve("directories")).stream()
                .filter(line -> line.contains("/second/"))
                .findFirst()
                .orElseThrow());
    assertThat(bundle.resolve("first/cluster")).doesNotExist();
    assertThat(bundle.resolve("second")).doesNotExist();
    assertThat(Files.readAllLines(directory.resolve("directories")))
        .isNotEmpty()
        .allMatch(line -> line.matches(".*/w[12]/bundles/[0-9a-f]{64}"));
  }
}
