package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.target.resp.RespEncoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  static int awaitPort(IsofarmProcess proxy) throws IOException {
    await().atMost(TIMEOUT).until(() -> proxy.readStdout().contains("\n"));
    return Integer.parseInt(
        proxy
            .readStdout()
            .lines()
            .findFirst()
            .orElseThrow()
            .replace("listening on 127.0.0.1:", ""));
  }

  private String recordJedisSchedule(Path campaign, int seed) throws Exception {
    Path output = Files.createTempDirectory(directory, "out");
    try (IsofarmProcess proxy =
        startIsofarm(
            directory,
            "proxy",
            campaign,
            "--out",
            output,
            "--seed",
            seed,
            "--sessions",
            4,
            "--idle-timeout",
            "4s")) {
      JedisClient.runThreads(awaitPort(proxy), 4, "serializable");
      Result result = proxy.waitForExit();
      assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
    return Files.readString(output.resolve("schedule.jsonl"));
  }

  /** Returns a campaign line whose client is a shell script that has the port as $0. */
  private static String createShellClient(String script) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "redis-cli"))),
        "redis-cli is not installed");
    return "client_command: "
        + Json.MAPPER.writeValueAsString(List.of("sh", "-c", script, "{port}"));
  }

  @Test
  void seedFixesTheInterleavingOfJedisThreadsOnTheLockingEngine() throws Exception {
    Path campaign = writeStandinCampaign(directory, "--engine locking", "serializable");

    String schedule = recordJedisSchedule(campaign, 1);

    assertThat(schedule)
        .contains("\"blocked\"")
        .isEqualTo(recordJedisSchedule(campaign, 1))
        .isNotEqualTo(recordJedisSchedule(campaign, 2));
  }

  @Test
  void clientCommandIsTheWorkloadOfACampaignAndItsCaseReplaysWithoutIt() throws Exception {
    List<String> client =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            JedisClient.class.getName(),
            "{port}",
            "{sessions}",
            "{isolation}");
    String arguments = "--engine snapshot --bug lost-update";
    Path campaign =
        writeStandinCampaign(
            directory,
            arguments,
            "snapshot-isolation",
            "sessions: 4",
            "client_command: " + Json.MAPPER.writeValueAsString(client));

    Result result =
        runIsofarm(
            directory,
            "run",
            campaign,
            "--out",
            "out",
            "--duration",
            "4s",
            "--workers",
            2,
            "--slots",
            1);

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    JsonNode published =
        Json.MAPPER.readTree(directory.resolve("out/report.json").toFile()).at("/cases/0");
    assertThat(published.get("anomaly").asText()).isEqualTo("lost-update");
    assertThat(published.get("label").asText()).isEqualTo("confirmed");
    assertThat(published.get("operation_count").asInt()).isEqualTo(4);
    Path withoutClient = writeStandinCampaign(directory, arguments, "snapshot-isolation");
    assertThat(
            runIsofarm(
                    directory,
                    "replay",
                    "out/" + published.get("file").asText(),
                    "--campaign",
                    withoutClient)
                .exitCode())
        .isEqualTo(1);
  }

  @Test
  void featuresOmitWhatTheCampaignDisablesAndTheProxyCannotServe() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine locking",
            "serializable",
            "disabled_features: [delete]",
            createShellClient(
                "redis-cli -p $0 FEATURES > '" + directory.resolve("features") + "'"));

    runIsofarm(directory, "proxy", campaign, "--out", "out");

    assertThat(Files.readAllLines(directory.resolve("features")))
        .contains("append", "scan")
        .doesNotContain("delete", "delete-range", "batch", "waits", "reset");
  }

  @Test
  void redisCliProcessesAreInterleavedAndADisconnectionRollsBack() throws Exception {
    String client =
        createShellClient(
            """
        for name in a b; do
          for i in 1 2 3 4 5; do printf 'begin serializable\\nGET %s\\nPUT %s v%s\\nCOMMIT\\n' $name $name $i; done | redis-cli -p $0 &
        done
        wait
        printf 'BEGIN serializable\\nPUT c 1\\n' | redis-cli -p $0
        """);
    Path campaign =
        writeStandinCampaign(
            directory, "--engine locking", "serializable", "strategy: uniform", client);

    Result result =
        runIsofarm(
            directory, "proxy", campaign, "--out", "out", "--sessions", 2, "--idle-timeout", "4s");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    List<String> schedule = Files.readAllLines(directory.resolve("out/schedule.jsonl"));
    assertThat(schedule).filteredOn(line -> line.contains("COMMIT")).hasSize(10);
    assertThat(schedule.subList(0, 20))
        .anyMatch(line -> line.contains("\"a\""))
        .anyMatch(line -> line.contains("\"b\""));
    assertThat(schedule).last().asString().contains("ROLLBACK");
  }

  @Test
  @Tag("smoke")
  void repeatedValuesAreChecked() throws Exception {
    String client =
        createShellClient(
            "for v in 1 2 1 2; do printf 'BEGIN serializable\\nGET x\\nPUT x %s\\nCOMMIT\\n' $v; done | redis-cli -p $0");

    Result result =
        runIsofarm(
            directory,
            "proxy",
            writeStandinCampaign(directory, "--engine serializable", "serializable", client),
            "--out",
            "out");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
  }

  @Test
  void clientCommandThatDoesNotStartIsReported() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine serializable",
            "serializable",
            "client_command: [./no-such-client]");

    Result result = runIsofarm(directory, "proxy", campaign, "--out", "out");

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.stderr()).contains("without running a statement", "./no-such-client");
  }

  @Test
  void invalidRequestsAreRefusedAndSigtermStillWritesTheRecording() throws Exception {
    Path campaign = writeStandinCampaign(directory, "--engine serializable", "serializable");
    try (IsofarmProcess proxy =
            startIsofarm(
                directory,
                "proxy",
                campaign,
                "--out",
                "out",
                "--keep-listening",
                "--idle-timeout",
                "100ms");
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), awaitPort(proxy))) {
      RespEncoder encoder = new RespEncoder();
      for (String request :
          List.of(
              "GET x",
              "BEGIN read-committed",
              "BEGIN serializable",
              "RESET",
              "PUT x",
              "COMMIT",
              "ROLLBACK",
              "BEGIN serializable",
              "GET x",
              "PUT x 1",
              "COMMIT")) {
        socket
            .getOutputStream()
            .write(
                ISO_8859_1
                    .decode(encoder.encodeRequest(List.of(request.split(" "))))
                    .toString()
                    .getBytes(ISO_8859_1));
      }
      socket.getOutputStream().write("garbage\r\n".getBytes(ISO_8859_1));
      List<String> replies =
          new String(socket.getInputStream().readAllBytes(), ISO_8859_1).lines().toList();
      proxy.getHandle().destroy();

      assertThat(replies)
          .map(reply -> reply.split(" ", 2)[0])
          .containsExactly(
              "-ERR", "-ERR", "+OK", "-ERR", "-ERR", "-ERR", "+OK", "+OK", "$-1", "+OK", "+OK",
              "-ERR");
      assertThat(proxy.waitForExit().exitCode()).isZero();
      assertThat(Files.readAllLines(directory.resolve("out/schedule.jsonl")))
          .filteredOn(line -> line.contains("request"))
          .hasSize(6);
    }
  }
}
