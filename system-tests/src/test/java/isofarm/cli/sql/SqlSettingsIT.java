package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.cli.IsofarmProcess;
import isofarm.config.CampaignFile;
import isofarm.config.FaultType;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.sql.AttachedSqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers whose settings differ from those of the examples. */
class SqlSettingsIT {
  @TempDir Path directory;

  private Path writeCampaign(SqlExample example, String settings) throws IOException {
    TargetSpec spec = example.requireCampaign().target();
    return Files.writeString(
        directory.resolve("c.yaml"),
        "target: {protocol: %s, %s settings: {%s}}\nisolation: repeatable-read\n"
            .formatted(
                spec.protocol(),
                spec.binDir() == null ? "" : "bin_dir: " + spec.binDir() + ",",
                settings));
  }

  @ParameterizedTest
  @CsvSource({
    "MYSQL, performance_schema: OFF",
    "MYSQL, innodb_deadlock_detect: OFF",
    "MARIADB, innodb_deadlock_detect: OFF"
  })
  void deadlockEndsWithAnAbortAndIsNoHang(SqlExample example, String settings) throws Exception {
    TargetSpec spec = CampaignFile.readCampaign(writeCampaign(example, settings)).target();
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance()) {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance, Schedules.parseSteps(Schedules.DEADLOCK), ReplayObserver.NONE);

      assertThat(replay.failures()).isEmpty();
      assertThat(replay.steps())
          .extracting(Step::reply)
          .anyMatch(Reply::isAborted)
          .doesNotContain(Reply.CLOSED);
    }
  }

  @Test
  void writeThatStatementLoggingRefusesAtAWeakerLevelIsAnAbort() throws Exception {
    Path file = writeCampaign(SqlExample.MARIADB, "log_bin: binlog, binlog_format: STATEMENT");
    try (Target target = Targets.openTarget(CampaignFile.readCampaign(file).target(), directory);
        Instance instance = target.startInstance()) {
      assertThat(
              Schedules.runSchedule(instance, "1 BEGIN read-committed\n1 PUT x 1").get(1).reply())
          .matches(Reply::isAborted);
    }
  }

  @Test
  void mariadbSyncsItsBinaryLogUnderPowerLoss() throws Exception {
    TargetSpec spec =
        CampaignFile.readCampaign(writeCampaign(SqlExample.MARIADB, "log_bin: binlog"))
            .target()
            .withNodesAndFaults(1, List.of(FaultType.POWER_LOSS));
    List<Step> steps =
        new ArrayList<>(Schedules.parseSteps("1 BEGIN serializable\n1 PUT x 1\n1 COMMIT"));
    for (Action action :
        List.of(
            new Action.Kill(1, true), new Action.Start(1), new Action.AwaitRecovery(1, 60_000))) {
      steps.add(new Step(0, action, Reply.OK, 0));
    }
    steps.addAll(Schedules.parseSteps("2 BEGIN serializable\n2 GET x"));
    try (Target target = Targets.openTemporaryTarget(spec);
        Instance instance = target.startInstance()) {
      assertThat(ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps())
          .extracting(Step::reply)
          .contains(new Reply.Value("1"));
    }
  }

  @Test
  void h2ModeThatRefusesLimitServesALimitedScan() throws Exception {
    Path file = writeCampaign(SqlExample.H2, "MODE: Oracle");
    Request scan = new Request(Verb.SCAN, "a", "z").withScanOptions(new ScanOptions(false, 1));
    List<Step> steps =
        new ArrayList<>(Schedules.parseSteps("1 BEGIN read-committed\n1 PUT b 1\n1 PUT c 2"));
    steps.add(new Step(1, scan, Reply.OK, 0));
    try (Target target = Targets.openTarget(CampaignFile.readCampaign(file).target(), directory);
        Instance instance = target.startInstance()) {
      assertThat(ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps())
          .extracting(Step::reply)
          .contains(new Reply.Rows(List.of("b", "1")));
    }
  }

  @Test
  void h2AppliesSettingsThatItDoesNotStore() throws Exception {
    Path file = writeCampaign(SqlExample.H2, "MODE: MySQL, QUERY_CACHE_SIZE: 0");
    try (RunningServer server =
            new RunningServer(CampaignFile.readCampaign(file).target(), directory);
        Connection connection = server.openConnection();
        ResultSet row =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT COUNT(*) FROM information_schema.settings WHERE (setting_name, setting_value)"
                        + " IN (('MODE', 'MySQL'), ('QUERY_CACHE_SIZE', '0'))")) {
      row.next();
      assertThat(row.getInt(1)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "fuzz --seed=1 --out=out, IGNORECASE: TRUE, does not distinguish",
    "doctor, COLLATION: ENGLISH, misorders"
  })
  void collationIsInvalidInput(String command, String settings, String message) throws Exception {
    writeCampaign(SqlExample.H2, settings);

    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(directory, (Object[]) (command + " c.yaml").split(" "));

    assertThat(result.stderr()).contains(message + " keys that differ in letter case");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "loose-innodb-snapshot-isolation: 1, snapshot-isolation",
    "innodb_snapshot_isolation: OFF, read-committed"
  })
  void mariadbItselfDecidesItsDefaultModel(String settings, String model) throws IOException {
    Path file = writeCampaign(SqlExample.MARIADB, settings);

    assertThat(CampaignFile.readCampaign(file, Targets::querySetting).model()).hasToString(model);
  }

  /**
   * The case is a failure only under snapshot isolation. Whether it recurs depends on the server.
   */
  @ParameterizedTest
  @ValueSource(strings = {"retest suite", "bisect suite/case.json", "replay suite/case.json"})
  void caseIsJudgedByTheModelThatMariadbItselfDecides(String command) throws Exception {
    writeCampaign(SqlExample.MARIADB, "loose_innodb_snapshot_isolation: ON");
    Files.copy(
        Path.of("src/test/resources/mariadb-case.json"),
        Files.createDirectory(directory.resolve("suite")).resolve("case.json"));

    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(
            directory, (Object[]) (command + " --campaign c.yaml").split(" "));

    assertThat(result.exitCode()).as(result.toString()).isBetween(0, 1);
    assertThat(result.toString()).doesNotContain("read-committed");
  }

  @Test
  void bisectSkipsAMariadbThatCannotBeAskedForItsModel() throws Exception {
    writeCampaign(SqlExample.MARIADB, "loose_innodb_snapshot_isolation: ON, no_such_option: 1");
    Path file = Path.of("src/test/resources/mariadb-case.json").toAbsolutePath();

    IsofarmProcess.Result result =
        IsofarmProcess.runIsofarm(directory, "bisect", file, "--campaign", "c.yaml");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(125);
  }

  @ParameterizedTest
  @ValueSource(strings = {"IMMEDIATE", "DEFERRED"})
  void corruptionErrorOfAWriteOrACommitIsAFailure(String triggerTime) throws Exception {
    try (RunningServer server =
            new RunningServer(SqlExample.POSTGRESQL.requireCampaign().target(), directory);
        Connection connection = server.openConnection();
        Instance instance =
            new AttachedSqlServer(
                    Protocol.POSTGRESQL, server.endpoint, Duration.ofMinutes(1), false)
                .startInstance()) {
      connection
          .createStatement()
          .execute(
              """
          CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN RAISE index_corrupted USING message = 'bad block ' || txid_current(); END$$;
          CREATE CONSTRAINT TRIGGER fail AFTER INSERT ON isofarm_kv DEFERRABLE INITIALLY %s
            FOR EACH ROW EXECUTE FUNCTION fail()"""
                  .formatted(triggerTime));
      List<Step> schedule =
          Schedules.parseSteps("1 BEGIN serializable\n1 PUT x 1\n1 COMMIT\n".repeat(2));

      assertThat(ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).failures())
          .containsExactly(
              new TargetFailure.ErrorReply(
                  "the target answered a valid statement with -ERR XX002 bad block ?"));
    }
  }

  @Test
  void sigtermDuringFuzzIsNoInternalErrorAndNoCrash() throws Exception {
    try (IsofarmProcess fuzz =
        IsofarmProcess.startIsofarm(
            directory,
            "fuzz",
            SqlExample.MARIADB.requireFile(),
            "--seed=1",
            "--operations=5000000",
            "--out=out")) {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> (fuzz.readStdout() + fuzz.readStderr()).contains(".finding"));
      fuzz.getHandle().destroy();

      IsofarmProcess.Result result = fuzz.waitForExit();
      assertThat(result.stdout() + result.stderr())
          .doesNotContain("internal error", "Exception", "crash", "error-reply");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL, standard_conforming_strings: \"off\"",
    "MARIADB, completion_type: CHAIN",
    "MYSQL, completion_type: RELEASE"
  })
  void settingDoesNotChangeTheMeaningOfStatements(SqlExample example, String settings)
      throws Exception {
    TargetSpec spec = CampaignFile.readCampaign(writeCampaign(example, settings)).target();
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance()) {
      assertThat(
              Schedules.runSchedule(
                  instance,
                  "1 BEGIN serializable\n1 PUT a\0 1\n1 PUT b 2\n1 COMMIT\n1 BEGIN serializable\n1 SCAN a z"))
          .extracting(Step::reply)
          .containsOnly(Reply.OK, new Reply.Rows(List.of("a\0", "1", "b", "2")));
    }
  }

  @ParameterizedTest
  @CsvSource({"POSTGRESQL", "MARIADB"})
  void resetOfAttachedServerRemovesOnlyRowsAndIndexesOfSteps(SqlExample example) throws Exception {
    TargetSpec spec = example.requireCampaign().target();
    try (RunningServer server = new RunningServer(spec, directory);
        Connection connection = server.openConnection()) {
      AttachedSqlServer attached =
          new AttachedSqlServer(spec.protocol(), server.endpoint, Duration.ofMinutes(1), true);
      try (Instance instance = attached.startInstance()) {
        assertThat(
                Schedules.runSchedule(
                    instance,
                    "1 MAINTAIN secondary-index\n1 BEGIN serializable\n1 PUT x 1\n1 COMMIT"))
            .extracting(Step::reply)
            .containsOnly(Reply.OK);
      }
      connection
          .createStatement()
          .execute(
              "CREATE INDEX user_index ON isofarm_kv (k); CREATE VIEW user_view AS SELECT k FROM isofarm_kv");

      attached.startInstance().close();

      assertThat(connection.createStatement().executeQuery("SELECT k FROM user_view").next())
          .isFalse();
      List<String> indexNames = new ArrayList<>();
      ResultSet rows = connection.getMetaData().getIndexInfo(null, null, "isofarm_kv", false, true);
      while (rows.next()) {
        indexNames.add(rows.getString("INDEX_NAME"));
      }
      assertThat(indexNames).hasSize(2).contains("user_index");
    }
  }
}
