package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clusters in which only the primary writes. {@code primary_server.py} explains the modes. */
class PrimaryOnlyIT {
  private static final String ELECTED = "elected";

  @TempDir private Path directory;
  private final List<Step> schedule = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"begin", "write", "commit"})
  void correctClusterPassesDoctorAndARun(String mode) throws Exception {
    Path campaign = writeCampaign("3", mode, true, "[]", "60s");

    IsofarmProcess.Result doctor = runIsofarm(directory, "doctor", campaign);
    IsofarmProcess.Result run = runSeed(campaign);

    assertThat(doctor.exitCode()).as(doctor.toString()).isZero();
    assertThat(run.exitCode()).as(run.toString()).isZero();
  }

  @Test
  void replicaThatLacksTheWritesGivesAStaleRead() throws Exception {
    IsofarmProcess.Result run = runSeed(writeCampaign("2", "write", false, "[]", "60s"));

    assertThat(run.exitCode()).as(run.toString()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(value = "replica-audit", withExceptions = AssertionError.class)
  void replicaThatLacksTheWritesFailsWithoutRealTimeOrder() throws Exception {
    Path campaign = writeCampaign("2", "write", false, "[]", "60s");
    Files.writeString(campaign, Files.readString(campaign).replace("strict-", ""));

    IsofarmProcess.Result run = runSeed(campaign);

    assertThat(run.exitCode()).as(run.toString()).isEqualTo(1);
  }

  @Test
  void clusterWithoutAPrimaryIsInconclusive() throws Exception {
    IsofarmProcess.Result run = runSeed(writeCampaign("9", "begin", true, "[]", "10s"));

    assertThat(run.exitCode()).as(run.toString()).isEqualTo(3);
    assertThat(run.stderr()).contains("committed no transaction", "NOTPRIMARY");
  }

  @Test
  void clusterThatCommitsOnlyReadsIsInconclusive() throws Exception {
    IsofarmProcess.Result run = runSeed(writeCampaign("2", "workload", true, "[]", "60s"));

    assertThat(run.exitCode()).as(run.toString()).isEqualTo(3);
    assertThat(run.stderr()).contains("read a committed write");
  }

  @ParameterizedTest
  @ValueSource(strings = {"begin", "write", "commit"})
  void sessionsFollowAFailover(String mode) throws Exception {
    Path campaign = writeCampaign(ELECTED, mode, true, "[kill]", "60s");
    try (Target target = Targets.openTemporaryTarget(CampaignFile.readCampaign(campaign).target());
        Instance instance = target.startInstance()) {
      RoutingDriver driver = (RoutingDriver) instance.getDriver();
      int oldPrimary = driver.findLeader(Duration.ofMinutes(1));
      addStep(0, new Action.Kill(oldPrimary));
      addStep(0, new Action.AwaitRecovery(oldPrimary % 3 + 1, 60_000));
      addStep(0, new Action.Start(oldPrimary));
      for (int node = 1; node <= 3; node++) {
        addStep(0, new Action.AwaitRecovery(node, 60_000));
      }
      addStep(1, new Action.Connect(oldPrimary));
      addRequests(1, "BEGIN serializable", "PUT k 1", "COMMIT");

      Replay replay = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);

      assertThat(replay.failures()).isEmpty();
      assertThat(replay.steps()).extracting(Step::reply).containsOnly(Reply.OK);
      assertThat(driver.findLeader(Duration.ofMinutes(1)))
          .isNotEqualTo(oldPrimary)
          .isEqualTo(driver.getNode(1));
    }
  }

  @Test
  void killOfTheFirstNodeEndsAMovedSessionAndItsLock() throws Exception {
    Path campaign = writeCampaign("3", "begin", true, "[kill]", "60s");
    addStep(1, new Action.Connect(2));
    addRequests(1, "BEGIN serializable", "PUT k 1");
    addStep(0, new Action.Kill(2));
    addStep(0, new Action.AwaitRecovery(3, 60_000));
    addStep(2, new Action.Connect(3));
    addRequests(2, "BEGIN serializable", "GET k", "PUT k 2", "COMMIT");
    try (Target target = Targets.openTemporaryTarget(CampaignFile.readCampaign(campaign).target());
        Instance instance = target.startInstance()) {
      Replay replay = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);

      assertThat(replay.steps())
          .filteredOn(step -> step.session() == 2)
          .extracting(Step::reply)
          .containsExactly(Reply.OK, Reply.OK, Reply.NIL, Reply.OK, Reply.OK);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 1"})
  void sessionThatHasCommittedMovesOnlyToAKnownPrimary(boolean killsPrimary, int expectedNode)
      throws Exception {
    Path campaign = writeCampaign("3", "write", true, "[kill]", "60s");
    addRequests(1, "BEGIN serializable read-only", "GET k", "COMMIT");
    if (killsPrimary) {
      addStep(0, new Action.Kill(3));
    }
    addRequests(
        1, "BEGIN serializable", "PUT k 1", "ROLLBACK", "BEGIN serializable", "GET k", "COMMIT");
    try (Target target = Targets.openTemporaryTarget(CampaignFile.readCampaign(campaign).target());
        Instance instance = target.startInstance()) {
      ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);

      assertThat(((RoutingDriver) instance.getDriver()).getNode(1)).isEqualTo(expectedNode);
    }
  }

  private void addStep(int session, Action action) {
    schedule.add(new Step(session, action, Reply.OK, 0));
  }

  private void addRequests(int session, String... requests) {
    for (String request : requests) {
      addStep(session, Request.parseWords(List.of(request.split(" ", -1)), 0));
    }
  }

  private IsofarmProcess.Result runSeed(Path campaign) throws Exception {
    return runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=2000", "--out=out");
  }

  /** With {@code sharesData}, the nodes of an instance use one database file. */
  private Path writeCampaign(
      String primary, String mode, boolean sharesData, String faults, String startTimeout)
      throws IOException {
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        target:
          nodes: 3
          command: [python3, %s, %s, "{port}", "%s", "{node}", %s, %s]
          start_timeout: %s
        isolation: serializable
        model: strict-serializable
        execution: native
        faults: %s
        """
            .formatted(
                IsofarmProcess.ROOT.resolve("system-tests/src/test/resources/primary_server.py"),
                IsofarmProcess.ROOT.resolve("examples/sqlite-shim"),
                sharesData
                    ? directory.resolve("{client_port:1}-{client_port:2}-{client_port:3}")
                    : "{data_dir}",
                primary,
                mode,
                startTimeout,
                faults));
  }
}
