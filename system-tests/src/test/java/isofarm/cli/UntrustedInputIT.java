package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a case file may run, and what a bundle may publish. */
class UntrustedInputIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"replay", "bisect"})
  void settingThatTheCampaignDoesNotListIsNotApplied(String command) throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve("a.yaml"), "target: {protocol: h2}\nisolation: read-committed\n");
    Path caseFile =
        writeCase(
            "{\"settings\": {\"INIT\": \"CALL 1\"}, \"alternatives\": {\"INIT\": [\"CALL 1\"]}}");

    IsofarmProcess.Result result = runIsofarm(directory, command, caseFile, "--campaign", campaign);

    assertThat(result.exitCode()).isEqualTo(command.equals("bisect") ? 125 : 3);
    assertThat(result.stdout() + result.stderr())
        .contains("INIT = CALL 1, which target.settings does not list");
  }

  @Test
  void promptShowsTheJdbcUrl() throws Exception {
    Path caseFile =
        writeCase(
            """
        {"protocol": "jdbc", "bundle": null, "directory": "/", "command": [],
         "jdbc": {"driver": ["h2.jar"], "url": "jdbc:h2:mem:kv;INIT=CALL 1", "statements": {}, "abort_errors": ""}}
        """);

    assertThat(runIsofarm(directory, "replay", caseFile).stderr())
        .contains("INIT=CALL 1", "Start it?");
  }

  @Test
  void bundleOmitsTheCampaignFileAndTheSecretsOfAClusterDirectory() throws Exception {
    runIsofarm(directory, "init", "--out", "cluster", "--hosts", "127.0.0.1");
    assertThat(directory.resolve("cluster/admin.token")).exists();
    Files.writeString(directory.resolve("server.key"), "a key of the target");
    Path campaign =
        IsofarmProcess.writeStandinCampaign(directory, "--engine serializable", "serializable");
    Files.copy(campaign, directory.resolve("baseline.yaml"));
    Files.writeString(
        campaign,
        Files.readString(campaign)
            .replace("target:\n", "baseline: baseline.yaml\ntarget:\n  bundle: .\n"));

    try (IsofarmProcess run = IsofarmProcess.startCampaign(directory, campaign, "3s", 1, 1)) {
      assertThat(run.waitForExit().exitCode()).isZero();
    }

    try (Stream<Path> files = Files.walk(directory.resolve("out/cluster/w1/bundles"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .contains("server.key")
          .doesNotContain(
              "admin.token",
              "worker.token",
              "ca.key",
              "r1.key",
              "baseline.yaml",
              campaign.getFileName().toString());
    }
  }

  @Test
  void passwordOfClientCommandReachesOnlyTheClient() throws Exception {
    Path campaign =
        IsofarmProcess.writeStandinCampaign(directory, "--engine serializable", "serializable");
    Files.writeString(
        campaign,
        Files.readString(campaign)
            + "\nclient_command: [sh, -c, 'echo $1 | tee -a received; exit 1', '{port}', --password=Marker6666]\n");

    try (IsofarmProcess run = IsofarmProcess.startCampaign(directory, campaign, "15s", 1, 1)) {
      IsofarmProcess.Result result = run.waitForExit();
      assertThat(result.exitCode()).isEqualTo(3);
      assertThat(result.stdout() + result.stderr()).doesNotContain("Marker6666");
    }

    assertThat(directory.resolve("received")).content().contains("--password=Marker6666");
    try (Stream<Path> files = Files.walk(directory.resolve("out"))) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(file)
                      .content(StandardCharsets.ISO_8859_1)
                      .doesNotContain("Marker6666"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "doctor a.yaml",
        "fuzz a.yaml --seed 1 --out out",
        "run a.yaml --slots 1 --out out"
      })
  void escapeSequenceInTargetLogIsPrintedAsText(String arguments) throws Exception {
    Files.writeString(directory.resolve("server.sh"), "printf '\\033]0;marker\\007\\n'; exit 1");
    Files.writeString(
        directory.resolve("a.yaml"),
        "target: {command: [sh, server.sh, '{port}']}\nisolation: serializable\n");

    IsofarmProcess.Result result = runIsofarm(directory, (Object[]) arguments.split(" "));

    assertThat(result.stdout() + result.stderr())
        .contains("\\x1b]0;marker")
        .doesNotContain("\u001b");
  }

  @Test
  void escapeSequenceInTheLogOfACrashOrAClientIsPrintedAsText() throws Exception {
    Path server = IsofarmProcess.ROOT.resolve("execution/src/test/resources/error_server.py");
    String print = "printf '\\033]0;marker\\007\\n'; ";
    Files.writeString(
        directory.resolve("server.sh"),
        print + "exec python3 '" + server + "' $1 crash-after-unknown");
    Files.writeString(
        directory.resolve("a.yaml"),
        "target: {command: [sh, server.sh, '{port}']}\nisolation: serializable\n");
    Files.writeString(directory.resolve("client.sh"), print + "exit 1");
    Files.writeString(
        directory.resolve("b.yaml"),
        Files.readString(directory.resolve("a.yaml"))
            + "client_command: [sh, client.sh, '{port}']\n");

    for (IsofarmProcess.Result result :
        List.of(
            runIsofarm(directory, "fuzz", "a.yaml", "--seed", 1, "--out", "fuzz"),
            runIsofarm(directory, "proxy", "b.yaml", "--out", "proxy"))) {
      assertThat(result.stdout() + result.stderr())
          .contains("\\x1b]0;marker")
          .doesNotContain("\u001b");
    }
  }

  private Path writeCase(String targetFields) throws IOException {
    Path source =
        IsofarmProcess.ROOT.resolve("testdata/format-3/report/cases/c1-5b731eaa75e5.json");
    ObjectNode root = (ObjectNode) Json.MAPPER.readTree(source.toFile());
    root.withObjectProperty("target").setAll((ObjectNode) Json.MAPPER.readTree(targetFields));
    return Files.writeString(directory.resolve("case.json"), root.toString());
  }
}
