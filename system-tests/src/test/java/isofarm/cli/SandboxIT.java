package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import isofarm.standin.StandinCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SandboxIT {
  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private JsonNode readJson(String file) throws Exception {
    return Json.MAPPER.readTree(directory.resolve(file).toFile());
  }

  private JsonNode computeTraceHash(Path campaign, int seed, String output) throws Exception {
    Result result =
        runIsofarm(
            directory, "fuzz", campaign, "--seed", seed, "--operations=300", "--out", output);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve(output + "/history.jsonl")).content().contains("\"kill\"");
    return readJson(output + "/run.json").required("trace_hash");
  }

  private Path writeKillCampaign(String execution) throws Exception {
    return writeStandinCampaign(
        directory, "--engine durable", "serializable", "faults: [kill]", "execution: " + execution);
  }

  @Test
  void seedFixesTheTraceOfARunWithFaults() throws Exception {
    Path campaign = writeKillCampaign("sandbox");

    JsonNode hash = computeTraceHash(campaign, 1, "first");

    assertThat(hash.asText()).matches("\\p{XDigit}{16}");
    assertThat(computeTraceHash(campaign, 1, "second")).isEqualTo(hash);
    assertThat(computeTraceHash(campaign, 2, "other")).isNotEqualTo(hash);
    assertThat(computeTraceHash(writeKillCampaign("native"), 1, "native").isNull()).isTrue();
  }

  @Test
  void runInWhichAThreadSpinsIsRepeatedWithItsYieldPoint() throws Exception {
    Path spin =
        Files.writeString(
            directory.resolve("spin.py"),
            """
            import ctypes, threading
            libc, lock = ctypes.CDLL(None), ctypes.byref(ctypes.c_int())
            libc.pthread_spin_init(lock, 0)
            libc.pthread_spin_lock(lock)
            threading.Timer(0.001, libc.pthread_spin_unlock, [lock]).start()
            libc.pthread_spin_lock(lock)
            """);
    String script = "test -e \"$6/marker\" && python3 -S \"$0\"; : >\"$6/marker\"; exec \"$@\"";
    String wrapper = Json.MAPPER.writeValueAsString(List.of("sh", "-c", script, spin.toString()));
    Path campaign = writeKillCampaign("sandbox");
    Files.writeString(
        campaign,
        Files.readString(campaign).replace("command: [", "command: " + wrapper.replace(']', ',')));

    assertThat(computeTraceHash(campaign, 1, "out").asText()).matches("\\p{XDigit}{16}");
    assertThat(directory.resolve("out/schedule.jsonl")).content().contains("libc.so");
  }

  @Test
  void sandboxedTargetInheritsTheEnvironmentLikeANativeOne() throws Exception {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "exec \"$@\" $STANDIN_OPTIONS", "sh"));
    command.addAll(StandinCommand.build("--engine", "snapshot"));
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "{target: {command: %s}, isolation: snapshot-isolation, execution: sandbox}"
                .formatted(Json.MAPPER.writeValueAsString(command)));

    Result result =
        IsofarmProcess.runWithEnvironment(
            directory,
            Map.of("STANDIN_OPTIONS", "--bug lost-update"),
            "fuzz",
            campaign,
            "--seed=1",
            "--operations=2000",
            "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    assertThat(readJson("out/run.json").required("trace_hash").isTextual()).isTrue();
  }

  @Test
  void runWithRacesReplacesAnInheritedGoProcessorCount() throws Exception {
    String script = "test $GOMAXPROCS = 4 && set -- \"$@\" --bug lost-update; exec \"$@\"";
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    command.addAll(StandinCommand.build("--engine", "snapshot"));
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "{target: {command: %s}, isolation: snapshot-isolation, execution: sandbox, race_share: 1}"
                .formatted(Json.MAPPER.writeValueAsString(command)));

    Result result =
        IsofarmProcess.runWithEnvironment(
            directory,
            Map.of("GOMAXPROCS", "1"),
            "fuzz",
            campaign,
            "--seed=2",
            "--operations=2000",
            "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
  }

  @Test
  void campaignPublishesASandboxedCaseThatReplays() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine snapshot --bug lost-update",
            "snapshot-isolation",
            "execution: sandbox",
            "operations: 300",
            "disabled_features: [append, delete, scan]");

    Result result =
        runIsofarm(
            directory,
            "run",
            campaign,
            "--out=out",
            "--seed=1",
            "--duration=8s",
            "--workers=1",
            "--slots=2");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    JsonNode published = readJson("out/report.json").at("/cases/0");
    assertThat(published.get("execution").asText()).isEqualTo("sandbox");
    assertThat(published.get("label").asText()).isEqualTo("confirmed");
    String caseFile = "out/cases/" + published.get("id").asText() + ".json";
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", campaign).exitCode())
        .isEqualTo(1);
  }
}
