package isofarm.cli.sql;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.format.CaseFormat;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The default search finds the known anomalies of real databases, and nothing in correct ones. */
class RealAnomaliesIT {
  private static final int CLEAN_RUN_COUNT = 3;

  @TempDir Path directory;

  @Test
  void postgresql12HasG2ItemWhichCurrentReleaseFixes() throws Exception {
    SqlExample faulty = SqlExample.POSTGRESQL_12_3;
    SqlExample fixed = SqlExample.POSTGRESQL;
    Path fixedFile = fixed.requireFile();
    // Through a scan the same bug is G2, which this test would have to discard.
    Campaign example = faulty.requireCampaign();
    Campaign campaign = example.withSearch(example.search().withDisabledFeatures(List.of("scan")));
    Finding finding =
        SqlCases.fuzzUntil(campaign, directory, found -> found.containsKey("write-skew"))
            .get("write-skew");
    assertThat(((Anomaly) finding.counterexample().failure()).adyaClass()).isEqualTo("G2-item");
    Path output = directory.resolve("out");
    Path caseFile = SqlCases.shrinkFinding(faulty, finding, output);
    assertThat(CaseFormat.readCase(caseFile).counterexample().steps())
        .filteredOn(step -> step.request().verb().isOperation())
        .hasSizeLessThanOrEqualTo(6);

    IsofarmProcess.Result retest =
        runIsofarm(
            directory,
            "retest",
            output,
            "--campaign",
            fixedFile,
            "--control",
            faulty.requireFile(),
            "--json");
    assertThat(retest.exitCode()).as(retest.stderr()).isZero();
    assertThat(retest.parseJson().at("/groups/0/verdict").asText()).isEqualTo("fixed");

    checkScriptReproduces(faulty, caseFile);
    String spec = runIsofarm(directory, "export", caseFile, "--format", "spec").stdout();
    try (RunningServer faultyServer =
            new RunningServer(faulty.requireCampaign().target(), directory);
        RunningServer fixedServer =
            new RunningServer(fixed.requireCampaign().target(), directory)) {
      assertThat(ExportRunner.runSpec(spec, faultyServer, directory))
          .contains("COMMIT")
          .doesNotContain("ERROR");
      assertThat(ExportRunner.runSpec(spec, fixedServer, directory))
          .contains("ERROR:  could not serialize access");
    }
  }

  /** A case takes about a hundred starts, which are slow on MySQL, so only one is shrunk there. */
  @ParameterizedTest
  @CsvSource({"MYSQL, 1", "MARIADB, 3"})
  void innodbRepeatableReadHasLostUpdateAndReadSkew(SqlExample example, int caseCount)
      throws Exception {
    List<String> expected =
        List.of("lost-update", "read-skew", SqlCases.READ_SKEW_WITH_WRITE_CONFLICT);
    Map<String, Finding> findings =
        SqlCases.fuzzUntil(
            example.requireCampaign(), directory, found -> found.keySet().containsAll(expected));
    for (String anomaly : expected.subList(0, caseCount)) {
      Path caseFile =
          SqlCases.shrinkToAnyAnomaly(example, findings.get(anomaly), directory.resolve(anomaly));
      checkScriptReproduces(example, caseFile);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MYSQL, innodb-lost-update",
    "MARIADB, innodb-lost-update",
    "MARIADB, innodb-read-skew",
    "MARIADB, innodb-read-skew-with-write-conflict",
    "MARIADB, innodb-read-skew-with-append",
    "H2, h2-write-skew"
  })
  void storedFindingKeepsItsTypeAndItsCycle(SqlExample example, String name) throws Exception {
    checkScriptReproduces(
        example,
        SqlCases.shrinkFinding(
            example, SqlCases.readStoredFinding(name), directory.resolve("out")));
  }

  @Test
  void postgresqlRepeatableReadHasDuplicateRow() throws Exception {
    Campaign campaign =
        Campaign.forTarget(
            "repeatable-read",
            SqlExample.POSTGRESQL.requireCampaign().target(),
            IsolationLevel.REPEATABLE_READ,
            ConsistencyModel.SNAPSHOT_ISOLATION);

    assertThat(SqlCases.fuzzUntil(campaign, directory, found -> found.containsKey("duplicate-row")))
        .containsKey("duplicate-row");
  }

  /** The first read takes the snapshot, and is an anomaly of its own together with the delete. */
  @Test
  void rowThatStaysVisibleAfterOwnDeleteKeepsItsNameWhenShrunk() throws Exception {
    Campaign campaign = SqlExample.MARIADB.requireCampaign();
    List<Step> steps;
    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance()) {
      steps =
          Schedules.runSchedule(
              instance,
              """
          1 BEGIN repeatable-read
          1 PUT k 1
          1 COMMIT
          1 BEGIN repeatable-read
          1 GET k
          2 BEGIN repeatable-read
          2 DELETE k
          2 COMMIT
          1 DELETE k
          1 GET k
          1 COMMIT
          """);
    }
    Finding finding =
        SqlCases.createFinding(
            campaign, steps, anomaly -> anomaly.anomaly().equals("read-after-delete"));

    checkScriptReproduces(
        SqlExample.MARIADB,
        SqlCases.shrinkFinding(SqlExample.MARIADB, finding, directory.resolve("out")));
  }

  @Test
  void h2SerializableHasWriteSkew() throws Exception {
    Finding finding =
        SqlCases.fuzzUntil(
                SqlExample.H2.requireCampaign(),
                directory,
                found -> found.containsKey("write-skew"))
            .get("write-skew");
    checkScriptReproduces(
        SqlExample.H2,
        SqlCases.shrinkToAnyAnomaly(SqlExample.H2, finding, directory.resolve("out")));
  }

  /**
   * MariaDB 10.11.19 violates snapshot isolation through secondary indexes, but not
   * serializability.
   */
  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MARIADB", "MARIADB_SNAPSHOT_ISOLATION"})
  void correctDatabaseHasNoAnomaly(SqlExample example) throws InterruptedException {
    boolean isSnapshot = example == SqlExample.MARIADB_SNAPSHOT_ISOLATION;
    Campaign campaign =
        isSnapshot
            ? example.requireCampaign()
            : Campaign.forTarget(
                "serializable",
                example.requireCampaign().target(),
                IsolationLevel.SERIALIZABLE,
                ConsistencyModel.SERIALIZABLE);
    List<String> disabledFeatures = isSnapshot ? List.of("access-paths") : List.of();
    // Lock waits make a serializable run on MariaDB twice as slow.
    int runLimit = example == SqlExample.MARIADB ? 1 : CLEAN_RUN_COUNT;
    AtomicInteger runCount = new AtomicInteger();
    assertThat(
            SqlCases.fuzzUntil(
                    campaign.withSearch(campaign.search().withDisabledFeatures(disabledFeatures)),
                    directory,
                    found -> runCount.incrementAndGet() == runLimit)
                .keySet())
        .isEmpty();
  }

  private void checkScriptReproduces(SqlExample example, Path caseFile)
      throws IOException, InterruptedException, SQLException {
    Campaign campaign = example.requireCampaign();
    Case exported = CaseFormat.readCase(caseFile);
    String script = runIsofarm(directory, "export", caseFile).stdout();
    try (RunningServer server = new RunningServer(campaign.target(), directory)) {
      assertThat(ExportRunner.runScript(script, server))
          .as(script)
          .isNotEmpty()
          .isEqualTo(ExportRunner.listRecordedResults(exported.counterexample().steps()));
    }
  }
}
