package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.cli.IsofarmProcess;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.CaseFormat;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.export.ExportFormat;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.sql.dialect.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The commands that a developer runs by hand, on SQL targets. */
class SqlCommandsIT {
  /** After a deadlock: a lost update, and a transaction that is left open. */
  private static final String SCHEDULE =
      Schedules.DEADLOCK
          + """
          1 BEGIN read-committed
          2 BEGIN read-committed
          1 GET x
          2 GET x
          1 PUT x 7
          2 PUT x 8
          1 COMMIT
          2 COMMIT
          3 BEGIN read-committed
          3 PUT {'} 9
          """;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MYSQL", "MARIADB", "H2"})
  void caseRunsAsScriptAndOnAttachedServer(SqlExample example) throws Exception {
    Campaign campaign = example.requireCampaign();
    Case recorded = recordCase(campaign);
    Path file = directory.resolve("case.json");
    CaseFormat.writeCase(file, recorded);
    try (RunningServer server = new RunningServer(campaign.target(), directory)) {
      assertThat(ExportRunner.runScript(ExportFormat.SQL.exportCase(recorded), server))
          .contains("error")
          .isEqualTo(ExportRunner.listRecordedResults(recorded.counterexample().steps()));

      Endpoint endpoint = server.endpoint;
      Map<String, String> account = Map.of("ISOFARM_SQL_PASSWORD", endpoint.password());
      int port = endpoint.address().getPort();
      IsofarmProcess.Result refused =
          IsofarmProcess.runIsofarm(directory, "replay", file, "--attach", port);
      assertThat(refused.exitCode()).isEqualTo(3);
      assertThat(refused.stderr()).contains("cannot attach", "ISOFARM_SQL_PASSWORD");
      assertThat(
              IsofarmProcess.runWithEnvironment(
                      directory, account, "replay", file, "--attach", port)
                  .stderr())
          .contains("has rows; --reset removes them");
      IsofarmProcess.Result replayed =
          IsofarmProcess.runWithEnvironment(
              directory,
              account,
              "replay",
              file,
              "--attach",
              port,
              "--reset",
              "--runs",
              3,
              "--json");
      assertThat(replayed.exitCode()).as(replayed.stderr()).isEqualTo(1);
      assertThat(replayed.parseJson().get("hits").asInt()).isEqualTo(3);
    }
  }

  @Test
  void specKeepsBlockingAndDeadlockVictim() throws Exception {
    Campaign campaign = SqlExample.POSTGRESQL.requireCampaign();
    String spec = ExportFormat.SPEC.exportCase(recordCase(campaign));
    try (RunningServer server = new RunningServer(campaign.target(), directory)) {
      assertThat(ExportRunner.runSpec(spec, server, directory))
          .containsOnlyOnce("ERROR:  deadlock detected")
          .containsPattern("step s1_9: .*<waiting \\.\\.\\.>")
          .containsPattern("x\\|3\ny\\|5\n");
    }
  }

  @Test
  void specExecutesClearAndSleep() throws Exception {
    Campaign campaign = SqlExample.POSTGRESQL.requireCampaign();
    List<Step> steps =
        new ArrayList<>(Schedules.parseSteps("1 BEGIN read-committed\n1 PUT c 0\n1 COMMIT"));
    steps.add(new Step(0, new Action.Clear(), Reply.OK, 0));
    steps.add(new Step(0, new Action.Sleep(1500), Reply.OK, 0));
    steps.addAll(Schedules.parseSteps(SCHEDULE));
    String spec = ExportFormat.SPEC.exportCase(recordCase(campaign, steps));
    try (RunningServer server = new RunningServer(campaign.target(), directory)) {
      long startNanos = System.nanoTime();

      assertThat(ExportRunner.runSpec(spec, server, directory))
          .contains("pg_sleep", "x|3\n")
          .doesNotContain("c|0\n");
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(1500));
    }
  }

  @Test
  @Tag("smoke")
  void doctorAcceptsPostgresql() throws IOException, InterruptedException {
    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(directory, "doctor", SqlExample.POSTGRESQL.requireFile());
    assertThat(result.exitCode()).as(result.stdout()).isZero();
    assertThat(result.stdout()).contains("postgresql 18.6", "maintain");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "protocol: postgresql, bin_dir: missing | 2 | missing has no executable postgres",
        "protocol: mysql, env: {PATH: /missing/bin} | 2 | mysqld is not on PATH; set target.bin_dir",
        "protocol: h2, bin_dir: . | 2 | expected one h2*.jar in target.bin_dir",
        "protocol: h2, settings: {no_such_setting: 1} | 3 | NO_SUCH_SETTING"
      })
  void misconfiguredServerGivesCause(String target, int exitCode, String message)
      throws IOException, InterruptedException {
    Path file =
        Files.writeString(
            directory.resolve("c.yaml"), "target: {" + target + "}\nisolation: serializable\n");
    IsofarmProcess.Result result = IsofarmProcess.runIsofarm(directory, "doctor", file);
    assertThat(result.stderr()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
  }

  private Case recordCase(Campaign campaign) throws InterruptedException {
    return recordCase(campaign, Schedules.parseSteps(SCHEDULE));
  }

  private Case recordCase(Campaign campaign, List<Step> schedule) throws InterruptedException {
    ConsistencyModel model = ConsistencyModel.SNAPSHOT_ISOLATION;
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      List<Step> steps = Schedules.runSchedule(instance, schedule);
      RunOrigin origin =
          new RunOrigin(
              0,
              Json.MAPPER.createObjectNode(),
              instance.getInfo().build(),
              campaign.target(),
              IsolationLevel.READ_COMMITTED,
              model);
      Counterexample counterexample =
          new Counterexample(steps, Checker.checkSteps(steps, model).anomalies().get(0));
      return new Case(
          "c1", "g1", origin, counterexample, Label.CONFIRMED, new ReplayCounts(1, 1), null, 0, "");
    }
  }
}
