package isofarm.cli.sql;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess;
import isofarm.config.CampaignFile;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultTolerance;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlKillIT {
  private static final Path SEGMENTS = Path.of("/proc/sysvipc/shm");

  @TempDir private Path directory;

  @Test
  void postgresqlKeepsItsCommitsAcrossKills() throws Exception {
    Path campaign = SqlExample.POSTGRESQL.requireFile().resolveSibling("postgresql-kill.yaml");

    IsofarmProcess.Result result =
        runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=1500", "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("out/history.jsonl")).content().contains("\"kill\"");
  }

  @Test
  void postgresqlThatIsStoppedDuringAPauseLeavesNoSharedMemory() throws Exception {
    TargetSpec spec =
        SqlExample.POSTGRESQL
            .requireCampaign()
            .target()
            .withNodesAndFaults(1, List.of(FaultType.KILL, FaultType.PAUSE));
    List<Step> pause = List.of(new Step(0, new Action.Pause(1), Reply.OK, 0));
    String keyAndId;
    try (Target target = Targets.openTemporaryTarget(spec);
        Instance instance = target.startInstance()) {
      long processId =
          ((RoutingDriver) instance.getDriver()).getDeployment().listProcessIds().get(0);
      keyAndId =
          Files.readAllLines(Path.of("/proc/" + processId + "/cwd/postmaster.pid")).get(6).strip();
      assertThat(Files.readString(SEGMENTS)).containsIgnoringWhitespaces(keyAndId);
      ScheduleReplay.replaySchedule(instance, pause, ReplayObserver.NONE);
    }
    assertThat(Files.readString(SEGMENTS).replace(" ", ""))
        .doesNotContain(keyAndId.replace(" ", ""));
  }

  @ParameterizedTest
  @CsvSource({
    "MARIADB, KILL",
    "H2, KILL",
    "MARIADB, POWER_LOSS",
    "MYSQL, POWER_LOSS",
    "POSTGRESQL, POWER_LOSS"
  })
  void listingFaultMakesCommitsSurviveIt(SqlExample example, FaultType fault) throws Exception {
    TargetSpec spec = example.requireCampaign().target().withNodesAndFaults(1, List.of(fault));
    assertCommitSurvives(
        spec,
        "read-committed",
        new Action.Kill(1, fault == FaultType.POWER_LOSS),
        new Action.Start(1));
  }

  @ParameterizedTest
  @CsvSource({"MARIADB", "POSTGRESQL"})
  void commitSurvivesASandboxedPowerLoss(SqlExample example) throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    assertCommitSurvives(
        createSandboxedSpec(example, FaultType.POWER_LOSS),
        "read-committed",
        new Action.Kill(1, /* losesPower= */ true),
        new Action.Start(1));
  }

  /** The accounts are in Aria tables, whose recovery fails at a torn page. */
  @Test
  void mariadbRewritesNoAccountTableAfterItsFirstStart() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    TargetSpec spec = createSandboxedSpec(SqlExample.MARIADB, FaultType.KILL);
    List<Step> restart =
        Stream.of(new Action.Kill(1), new Action.Start(1), new Action.AwaitRecovery(1, 60_000))
            .map(action -> new Step(0, action, Reply.OK, 0))
            .toList();
    try (Target target = Targets.openTemporaryTarget(spec);
        Instance instance = target.startInstance()) {
      Path table =
          ((RoutingDriver) instance.getDriver())
              .getDeployment()
              .getDataDirectory(1)
              .resolve("mysql/global_priv.MAD");
      byte[] content = Files.readAllBytes(table);

      for (int count = 0; count < 2; count++) {
        assertThat(ScheduleReplay.replaySchedule(instance, restart, ReplayObserver.NONE).failures())
            .isEmpty();
      }

      assertThat(table).hasBinaryContent(content);
    }
  }

  private static TargetSpec createSandboxedSpec(SqlExample example, FaultType fault)
      throws Exception {
    return example
        .requireCampaign()
        .target()
        .withNodesAndFaults(1, List.of(fault))
        .withExecution(ExecutionMode.SANDBOX);
  }

  private static void assertCommitSurvives(TargetSpec spec, String level, Action... faults)
      throws Exception {
    Request begin = new Request(Verb.BEGIN, level, "");
    List<Action> actions =
        new ArrayList<>(List.of(begin, new Request(Verb.PUT, "x", "1"), Request.COMMIT));
    actions.addAll(List.of(faults));
    actions.addAll(List.of(begin, new Request(Verb.GET, "x", "")));
    List<Step> steps =
        actions.stream()
            .map(action -> new Step(action.hasSession() ? 1 : 0, action, Reply.OK, 0))
            .toList();

    try (Target target = Targets.openTemporaryTarget(spec);
        Instance instance = target.startInstance()) {
      assertThat(ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps())
          .last()
          .extracting(Step::reply)
          .isEqualTo(new Reply.Value("1"));
    }
  }

  @Test
  void restartAfterPauseKeepsCommits() throws Exception {
    TargetSpec spec =
        SqlExample.MARIADB
            .requireCampaign()
            .target()
            .withNodesAndFaults(1, List.of(FaultType.PAUSE), new FaultTolerance(null, true));
    // The ROLLBACK finds its connection closed, so the replay reconnects.
    assertCommitSurvives(
        spec,
        "read-committed",
        new Action.Pause(1),
        new Action.Resume(1),
        new Action.AwaitRecovery(1, 60_000),
        Request.ROLLBACK);
  }

  @Test
  void sqliteExampleRestarts() throws Exception {
    Path file = SqlExample.H2.requireFile().resolveSibling("sqlite.yaml");
    TargetSpec spec =
        CampaignFile.readCampaign(file).target().withNodesAndFaults(1, List.of(FaultType.KILL));
    assertCommitSurvives(spec, "serializable", new Action.Kill(1), new Action.Start(1));
  }

  /** One of these kills leaves an empty lock file, which only an operator may remove. */
  @Test
  void postgresqlRestartsAfterAKillAtEachEarlyOutputOfItsStart() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    TargetSpec spec =
        SqlExample.POSTGRESQL
            .requireCampaign()
            .target()
            .withNodesAndFaults(1, List.of(FaultType.KILL))
            .withExecution(ExecutionMode.SANDBOX);
    List<Action> faults = new ArrayList<>();
    for (int outputCount = 1; outputCount <= 4; outputCount++) {
      faults.addAll(
          List.of(
              new Action.Kill(1),
              new Action.Start(1),
              new Action.Kill(1, false, outputCount),
              new Action.AwaitRecovery(1, 1_000),
              new Action.Start(1),
              new Action.AwaitRecovery(1, 60_000)));
    }

    assertCommitSurvives(spec, "read-committed", faults.toArray(Action[]::new));
  }

  @Test
  void seedFixesTheTraceOfSandboxedPostgresql() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Path campaign =
        Files.writeString(
            directory.resolve("c.yaml"),
            "target: {protocol: postgresql, bin_dir: %s}\nisolation: serializable\nfaults: [kill]\nexecution: sandbox"
                .formatted(SqlExample.POSTGRESQL.requireCampaign().target().binDir()));

    for (String output : List.of("first", "second")) {
      IsofarmProcess.Result result =
          runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=300", "--out", output);
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }

    JsonNode hash =
        Json.MAPPER.readTree(directory.resolve("first/run.json").toFile()).get("trace_hash");
    assertThat(hash.isTextual()).isTrue();
    assertThat(directory.resolve("second/run.json")).content().contains(hash.asText());
    assertThat(directory.resolve("first/history.jsonl")).content().contains("\"kill\"");
  }

  @Test
  void clockStepsOfPostgresqlAreSafeInItsSignalHandler() throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve("c.yaml"),
            "target: {protocol: postgresql, bin_dir: %s, settings: {client_connection_check_interval: 1ms}}\nisolation: read-committed\nfaults: [clock]"
                .formatted(SqlExample.POSTGRESQL.requireCampaign().target().binDir()));

    IsofarmProcess.Result result =
        runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=5000", "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("out/history.jsonl")).content().contains("shift-clock");
  }
}
