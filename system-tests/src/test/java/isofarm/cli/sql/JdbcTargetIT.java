package isofarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.export.ExportFormat;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs embedded engines through {@code protocol: jdbc}. */
class JdbcTargetIT {
  private static final String COMPRESS_TABLE =
      "CALL SYSCS_UTIL.SYSCS_COMPRESS_TABLE('APP', 'ISOFARM_KV', 0)";

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"DERBY", "HSQLDB", "DUCKDB"})
  void statementsKeepBytewiseOrderAndReportRowCounts(SqlExample example)
      throws InterruptedException {
    List<Step> steps =
        runSchedule(
            example.requireCampaign(),
            """
        1 BEGIN %1$s
        1 PUT a\0 1
        1 PUT B 2
        1 APPEND a 3,
        1 APPEND a 4,
        1 PUT c 5
        1 COMMIT
        2 BEGIN %1$s
        2 DELETE c
        2 DELETE c
        2 SCAN A z
        2 COMMIT
        """
                .formatted(example.requireCampaign().isolation()));

    assertThat(steps.subList(8, 12))
        .extracting(Step::reply)
        .containsExactly(
            Reply.ROW_DELETED,
            Reply.UNCHANGED,
            new Reply.Rows(List.of("B", "2", "a", "3,4,", "a\0", "1")),
            Reply.OK);
  }

  /** Without the default {@code create}, Derby would look for the deadlock only after 20 s. */
  @Test
  void undetectedDeadlockAbortsTheLastWaiter() throws IOException, InterruptedException {
    List<Step> steps =
        runSchedule(
            readWithKeys(
                SqlExample.DERBY,
                "statements: {create: 'CREATE TABLE isofarm_kv (k VARCHAR(9) PRIMARY KEY, v VARCHAR(9), write_id INT)'}"),
            Schedules.DEADLOCK);

    assertThat(steps.get(8).isBlocked()).isTrue();
    assertThat(steps.get(9).reply()).isEqualTo(new Reply.Failure("ABORTED deadlock victim"));
    assertThat(steps.get(12).reply()).isEqualTo(new Reply.Rows(List.of("x", "3", "y", "5")));
  }

  @Test
  void hsqldbRestartsAtOnceAfterAKill() throws Exception {
    SqlExample.HSQLDB.requireFile();
    Path file =
        Files.writeString(
            directory.resolve("c.yaml"),
            """
            target:
              protocol: jdbc
              driver: /opt/isofarm-databases/jdbc/hsqldb.jar
              url: "jdbc:hsqldb:file:{data_dir}/kv"
            isolation: serializable
            faults: [kill]
            """);
    List<Step> schedule =
        new ArrayList<>(Schedules.parseSteps("1 BEGIN serializable\n1 PUT x 1\n1 COMMIT"));
    for (Action action :
        List.of(new Action.Kill(1), new Action.Start(1), new Action.AwaitRecovery(1, 60_000))) {
      schedule.add(new Step(0, action, Reply.OK, 0));
    }
    schedule.addAll(Schedules.parseSteps("2 BEGIN serializable\n2 GET x"));
    TargetSpec spec = CampaignFile.readCampaign(file).target();
    try (Target target =
            Targets.openTemporaryTarget(
                Sandbox.findUnavailabilityCause().isEmpty()
                    ? spec.withExecution(ExecutionMode.SANDBOX)
                    : spec);
        Instance instance = target.startInstance()) {
      assertThat(ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).steps())
          .extracting(Step::reply)
          .contains(new Reply.Value("1"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DERBY", "HSQLDB"})
  void disconnectCancelsLockWait(SqlExample example) throws InterruptedException {
    List<Step> schedule =
        new ArrayList<>(
            Schedules.parseSteps(
                """
        1 BEGIN read-committed
        1 PUT x 0
        1 PUT y 0
        1 COMMIT
        1 BEGIN read-committed
        2 BEGIN read-committed
        1 PUT x 1
        2 PUT y 2
        2 PUT x 2
        3 BEGIN read-committed
        3 PUT y 3
        """));
    schedule.set(8, new Step(2, schedule.get(8).action(), Reply.CLOSED, 1));
    schedule.add(9, new Step(2, new Action.Disconnect(), Reply.OK, 0));
    schedule.add(10, new Step(0, new Action.Sleep(1000), Reply.OK, 0));
    try (Target target = Targets.openTarget(example.requireCampaign().target(), directory);
        Instance instance = target.startInstance()) {
      // A replay adds a ROLLBACK of session 1 if session 3 is left waiting.
      assertThat(ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).steps())
          .isEqualTo(schedule);
    }
  }

  @Test
  void invalidStatementIsNamed() throws IOException {
    Campaign campaign = readWithKeys(SqlExample.HSQLDB, "statements: {scan: SELEKT}");

    assertThatThrownBy(() -> runSchedule(campaign, "1 ROLLBACK"))
        .hasMessageContaining("target.statements.scan: unexpected token: SELEKT");
  }

  @Test
  void commandStartsServerOfClientDriver() throws IOException, InterruptedException {
    SqlExample.HSQLDB.requireFile();
    Campaign campaign =
        CampaignFile.readCampaign(
            Files.writeString(
                directory.resolve("c.yaml"),
                """
        target:
          protocol: jdbc
          driver: %1$s
          command: [%2$s/bin/java, -cp, %1$s, org.hsqldb.server.Server, --address, 127.0.0.1,
                    --port, "{port}", --database.0, "mem:kv", --dbname.0, kv]
          url: "jdbc:hsqldb:hsql://127.0.0.1:{port}/kv"
        isolation: serializable
        """
                    .formatted(
                        "/opt/isofarm-databases/jdbc/hsqldb.jar",
                        System.getProperty("java.home"))));

    assertThat(runSchedule(campaign, "1 BEGIN serializable\n1 PUT k 1\n1 GET k").get(2).reply())
        .isEqualTo(new Reply.Value("1"));
  }

  @Test
  void exportedProgramReproducesLostUpdateOfDuckDb() throws IOException, InterruptedException {
    Campaign campaign = SqlExample.DUCKDB.requireCampaign();
    List<Step> steps =
        runSchedule(
            campaign,
            """
        1 BEGIN snapshot-isolation
        1 PUT \\u" 1
        1 COMMIT
        1 BEGIN snapshot-isolation
        2 BEGIN snapshot-isolation
        1 GET \\u"
        2 GET \\u"
        2 DELETE \\u"
        2 COMMIT
        1 PUT \\u" 2
        1 COMMIT
        """);
    Path program =
        Files.writeString(
            directory.resolve("case.java"),
            ExportFormat.JAVA.exportCase(SqlCases.createCase(campaign, steps)));

    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                campaign.target().jdbc().driver().get(0),
                program.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith("\nREPRODUCED\n");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "connect: SET SCHEMA app, create: 'CREATE SCHEMA app; CREATE TABLE app.",
        "connect: 'CREATE SCHEMA IF NOT EXISTS app; SET SCHEMA app', create: 'CREATE TABLE "
      })
  void connectRunsForCreateTasksAndReset(String statements)
      throws IOException, InterruptedException {
    Campaign campaign =
        readWithKeys(
            SqlExample.HSQLDB,
            "statements: {maintain: DELETE FROM isofarm_kv WHERE 1 = 0, "
                + statements
                + "isofarm_kv (k VARCHAR(9) PRIMARY KEY, v VARCHAR(9), write_id INT)'}");
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      assertThat(Schedules.runSchedule(instance, "1 MAINTAIN maintain").get(0).reply())
          .isEqualTo(Reply.OK);
      assertThat(instance.resetData()).isTrue();
    }
  }

  @Test
  void checkpointOfDuckDbBesideAWriterIsSkipped() throws IOException, InterruptedException {
    Campaign campaign = readWithKeys(SqlExample.DUCKDB, "statements: {maintain: CHECKPOINT}");
    String writer = "1 BEGIN snapshot-isolation\n1 PUT x 1\n";

    assertThat(runSchedule(campaign, writer + "1 COMMIT\n" + writer + "2 MAINTAIN maintain"))
        .extracting(Step::reply)
        .containsOnly(Reply.OK);
  }

  /** Derby does not detect the deadlock of two such tasks, and has no lock timeout here. */
  @Test
  void taskOfDerbyBesideAnotherIsSkipped() throws IOException, InterruptedException {
    List<Step> steps =
        runSchedule(
            readWithKeys(SqlExample.DERBY, "statements: {maintain: \"" + COMPRESS_TABLE + "\"}"),
            "1 BEGIN serializable\n1 PUT x 1\n2 MAINTAIN maintain\n3 MAINTAIN maintain\n1 COMMIT");

    assertThat(steps).extracting(Step::reply).containsOnly(Reply.OK);
    assertThat(steps.subList(2, 4)).filteredOn(Step::isBlocked).hasSizeLessThan(2);
  }

  /** Derby queues the write behind the task's request for the table's lock. */
  @Test
  void disconnectCancelsTheLockWaitOfATask() throws IOException, InterruptedException {
    Campaign campaign =
        readWithKeys(SqlExample.DERBY, "statements: {maintain: \"" + COMPRESS_TABLE + "\"}");
    List<Step> schedule =
        new ArrayList<>(
            Schedules.parseSteps(
                """
        1 BEGIN read-committed
        1 PUT x 1
        2 MAINTAIN maintain
        3 BEGIN read-committed
        3 PUT y 3
        """));
    schedule.set(2, new Step(2, schedule.get(2).action(), Reply.CLOSED, 1));
    schedule.add(3, new Step(2, new Action.Disconnect(), Reply.OK, 0));
    schedule.add(4, new Step(0, new Action.Sleep(1000), Reply.OK, 0));
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      // A replay adds a ROLLBACK of session 1 if session 3 is left waiting.
      assertThat(ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).steps())
          .isEqualTo(schedule);
    }
  }

  @Test
  void lockTimeoutInsideAProcedureSkipsTheTask() throws IOException, InterruptedException {
    String task =
        "CALL SYSCS_UTIL.SYSCS_SET_DATABASE_PROPERTY('derby.locks.waitTimeout', '0'); "
            + COMPRESS_TABLE;

    assertThat(
            runSchedule(
                readWithKeys(SqlExample.DERBY, "statements: {maintain: \"" + task + "\"}"),
                "1 BEGIN serializable\n1 PUT x 1\n2 MAINTAIN maintain"))
        .extracting(Step::reply)
        .containsOnly(Reply.OK);
  }

  @Test
  void commandLineHasNeitherUrlNorPassword() throws IOException, InterruptedException {
    Campaign campaign = readWithKeys(SqlExample.DERBY, "settings: {user: app, password: hidden-1}");
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      assertThat(instance.resetData()).isTrue();
      assertThat(
              ProcessHandle.current()
                  .descendants()
                  .map(child -> child.info().commandLine().orElse("")))
          .filteredOn(line -> line.contains("JdbcShim"))
          .isNotEmpty()
          .allSatisfy(line -> assertThat(line).doesNotContain("hidden-1", "jdbc:derby"));
    }
  }

  @Test
  void optionalStatementsAddTheirOperations() throws InterruptedException {
    List<Step> steps =
        runSchedule(
            SqlExample.HSQLDB_OPERATIONS.requireCampaign(),
            """
            1 BEGIN snapshot-isolation
            1 PUT x 1
            1 PUT y 2
            1 PUTIF y 1 3
            1 PUTIF y 2 4
            1 SAVEPOINT s
            1 DELETERANGE y z
            1 SCAN a z REVERSE
            1 ROLLBACKTO s
            1 SCAN a z REVERSE LIMIT 1
            """);

    assertThat(steps.subList(3, 10))
        .extracting(Step::reply)
        .containsExactly(
            Reply.MISMATCHED,
            Reply.MATCHED,
            Reply.OK,
            Reply.OK,
            new Reply.Rows(List.of("x", "1")),
            Reply.OK,
            new Reply.Rows(List.of("y", "4")));
  }

  private Campaign readWithKeys(SqlExample example, String targetKeys) throws IOException {
    String text =
        Files.readString(example.requireFile())
            .replace("target:\n", "target:\n  " + targetKeys + "\n");
    return CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
  }

  private List<Step> runSchedule(Campaign campaign, String lines) throws InterruptedException {
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      return Schedules.runSchedule(instance, lines);
    }
  }
}
