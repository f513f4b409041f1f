package isofarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.report.export.ExportFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The exit codes of an exported Java program. HSQLDB loses updates at read committed only. */
class JavaExportIT {
  private static final String MVCC_URL = "jdbc:hsqldb:mem:kv;hsqldb.tx=mvcc";
  private static final ReplayCounts RELIABLE = new ReplayCounts(20, 20);

  @TempDir Path directory;
  private String statements = "";

  @Test
  void failedConnectionIsInconclusive() throws Exception {
    assertExit(3, createLostUpdate("read-committed", ""), RELIABLE, "jdbc:unknown:kv");
  }

  @Test
  void uncitedDifferenceDoesNotHideAnomaly() throws Exception {
    Counterexample recorded = createLostUpdate("read-committed", "");
    List<Step> steps = new ArrayList<>(recorded.steps());
    steps.addAll(parseSteps("3 BEGIN read-committed\n3 GET x"));

    assertExit(1, new Counterexample(steps, recorded.failure()), RELIABLE, MVCC_URL);
  }

  @Test
  void databaseThatAbortsOrBlocksPasses() throws Exception {
    assertExit(0, createLostUpdate("serializable", ""), RELIABLE, MVCC_URL);
    assertExit(0, createLostUpdate("serializable", ""), RELIABLE, "jdbc:hsqldb:mem:kv");
  }

  @Test
  void largeValueCompiles() throws Exception {
    assertExit(0, createLostUpdate("serializable", "v".repeat(70_000)), RELIABLE, MVCC_URL);
  }

  @Test
  void oneRunDoesNotShowAbsenceOfFlakyFailure() throws Exception {
    assertExit(3, createLostUpdate("serializable", ""), new ReplayCounts(20, 9), MVCC_URL);
  }

  @Test
  void equalResultsDoNotReproduceCrash() throws Exception {
    List<Step> steps = parseSteps("1 BEGIN serializable\n1 PUT x 1\n1 COMMIT");

    assertExit(
        3, new Counterexample(steps, new TargetFailure.Crash("it exited")), RELIABLE, MVCC_URL);
  }

  @Test
  void lockWaitDoesNotReproduceHang() throws Exception {
    List<Step> steps =
        new ArrayList<>(
            parseSteps("1 BEGIN serializable\n2 BEGIN serializable\n1 PUT x 1\n2 PUT x 2"));
    steps.set(3, new Step(2, steps.get(3).action(), Reply.CLOSED, 0));

    assertExit(
        0,
        new Counterexample(steps, new TargetFailure.Hang("no reply")),
        RELIABLE,
        "jdbc:hsqldb:mem:kv");
  }

  @Test
  void abortDuringRecordedLockWaitIsInconclusive() throws Exception {
    Counterexample recorded = createLostUpdate("serializable", "");
    List<Step> steps = new ArrayList<>(recorded.steps());
    steps.set(6, new Step(2, steps.get(6).action(), Reply.OK, 1));
    steps.addAll(7, parseSteps("1 ROLLBACK"));

    assertExit(3, new Counterexample(steps, recorded.failure()), RELIABLE, MVCC_URL);
  }

  @Test
  void twoRowsOfOneKeyReproduce() throws Exception {
    String query = "SELECT v FROM isofarm_kv WHERE k = $key";
    statements = "get: '%1$s UNION ALL %1$s'".formatted(query);

    assertExit(1, createWrongRead("1", new Reply.Value("1 | 1")), RELIABLE, MVCC_URL);
  }

  @Test
  void emptyValueDoesNotReproduceAnAbsentRow() throws Exception {
    assertExit(0, createWrongRead("", Reply.NIL), RELIABLE, MVCC_URL);
  }

  /** A transaction puts {@code value}, and its read of that key gets {@code reply}. */
  private static Counterexample createWrongRead(String value, Reply reply) {
    List<Step> steps =
        new ArrayList<>(parseSteps("1 BEGIN serializable\n1 PUT x 1\n1 GET x\n1 COMMIT"));
    steps.set(1, new Step(1, new Request(Verb.PUT, "x", value), Reply.OK, 0));
    steps.set(2, new Step(1, steps.get(2).action(), reply, 0));
    return new Counterexample(
        steps, Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE).anomalies().get(0));
  }

  /** Every read is recorded as nil. */
  private static List<Step> parseSteps(String schedule) {
    return Schedules.parseSteps(schedule).stream()
        .map(
            step ->
                new Step(
                    step.session(),
                    step.action(),
                    step.hasVerb(Verb.GET) ? Reply.NIL : Reply.OK,
                    0))
        .toList();
  }

  private static Counterexample createLostUpdate(String level, String valueSuffix) {
    List<Step> steps =
        parseSteps(
            """
        1 BEGIN %1$s
        2 BEGIN %1$s
        1 GET x
        2 GET x
        1 PUT x 1%2$s
        1 COMMIT
        2 PUT x 2
        2 COMMIT
        """
                .formatted(level, valueSuffix));
    Failure anomaly = Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE).anomalies().get(0);
    return new Counterexample(steps, anomaly);
  }

  private void assertExit(
      int expectedCode, Counterexample recorded, ReplayCounts replays, String url)
      throws Exception {
    String driver = SqlExample.HSQLDB.requireCampaign().target().jdbc().driver().get(0);
    Campaign campaign =
        CampaignFile.readCampaign(
            Files.writeString(
                directory.resolve("c.yaml"),
                "isolation: serializable\ntarget: {protocol: jdbc, statement_timeout: 3s, driver: %s, url: '%s', statements: {%s}}"
                    .formatted(driver, MVCC_URL, statements)));
    RunOrigin origin = RunOrigin.forCampaign(campaign, 1, Json.MAPPER.createObjectNode(), "build");
    Path program =
        Files.writeString(
            directory.resolve("case.java"),
            ExportFormat.JAVA.exportCase(
                new Case("a", "g1", origin, recorded, Label.WITNESSED, replays, null, 0, "")));

    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                driver,
                program.toString(),
                url)
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedCode);
    assertThat(output).contains(expectedCode == 3 ? "INCONCLUSIVE" : "REPRODUCED");
  }
}
