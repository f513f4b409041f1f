package isofarm.cli.verdict;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.CoordinatorClient;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.cli.verdict.Behavior.Kind;
import isofarm.cli.verdict.Night.Ending;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs successive nights with one output directory. */
final class NightRunner {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final boolean usesBundle;
  private final String model;
  private int nightCount;

  NightRunner(Path directory, boolean usesBundle, String model) {
    this.model = model;
    this.directory = directory;
    this.usesBundle = usesBundle;
  }

  /** {@code groupEdits} maps a group's id to {@code mute} or {@code unmute}. */
  Result runNight(Night night, long seed, int fuzzSeconds, Map<String, String> groupEdits)
      throws IOException, InterruptedException {
    nightCount++;
    try (IsofarmProcess run =
        startIsofarm(
            directory,
            "run",
            writeCampaign(night, fuzzSeconds),
            "--out=out",
            "--seed=" + seed,
            "--workers=1",
            "--slots=2",
            "--fail-on=" + night.failOn())) {
      Path configDirectory = run.awaitConfigDirectory();
      CoordinatorClient client = new ClusterDirectory(configDirectory).openClient(Role.READ);
      // A paused `run` cannot start the remaining replicas.
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> groupEdits.isEmpty() || !client.listCampaigns().isEmpty());
      // The replicas keep serving while `run` is paused, so the edits precede its report.
      sendSignal(run, "-STOP");
      for (Map.Entry<String, String> edit : groupEdits.entrySet()) {
        Result result =
            runIsofarm(
                directory, "group", edit.getValue(), edit.getKey(), "--config", configDirectory);
        assertThat(result.exitCode()).as(result.stderr()).isZero();
      }
      sendSignal(run, "-CONT");
      if (night.ending() == Ending.KILLED) {
        killAfterFinding(run, client);
      }
      return run.waitForExit();
    }
  }

  JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }

  private void killAfterFinding(IsofarmProcess run, CoordinatorClient client) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !client.listFindings("c" + nightCount).isEmpty());
    List<ProcessHandle> children = run.getHandle().children().toList();
    run.close();
    await().atMost(TIMEOUT).until(() -> children.stream().allMatch(NightRunner::hasExited));
  }

  /** An orphan that PID 1 has not reaped is alive, but has no command. */
  private static boolean hasExited(ProcessHandle process) {
    return process.info().command().isEmpty();
  }

  private static void sendSignal(IsofarmProcess run, String signal)
      throws IOException, InterruptedException {
    String pid = Long.toString(run.getHandle().pid());
    assertThat(new ProcessBuilder("kill", signal, pid).start().waitFor()).isZero();
  }

  private Path writeCampaign(Night night, int fuzzSeconds) throws IOException {
    Path buildDirectory = usesBundle ? directory.resolve("bundle") : directory;
    Builds.writeBuild(buildDirectory, night.behaviors());
    ObjectNode campaign =
        Json.MAPPER
            .createObjectNode()
            .put("isolation", "serializable")
            .put("model", model)
            .put("duration", night.ending() == Ending.KILLED ? "1h" : fuzzSeconds + "s")
            .put("drain_timeout", chooseDrainTimeout(night));
    ObjectNode target =
        campaign
            .putObject("target")
            .put("statement_timeout", "3s")
            .putPOJO("command", Builds.createCommand(directory.resolve("starts")));
    if (night.behaviors().contains(Behavior.WRITE_LIMIT)) {
      target.putObject("limits").put("transaction_writes", 30);
    }
    if (usesBundle) {
      target.put("bundle", "bundle");
    }
    return Files.writeString(
        directory.resolve("nightly.yaml"), Json.MAPPER.writeValueAsString(campaign));
  }

  /** Only a correct build needs all of its retests for the expected exit code. */
  private static String chooseDrainTimeout(Night night) {
    if (night.ending() == Ending.TIMED_OUT) {
      return "1ms";
    }
    return night.isCorrectExcept(Kind.CORRECT) ? "7m" : "15s";
  }
}
