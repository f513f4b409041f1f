package isofarm.report.export;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.report.Cases;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegressionTestScriptTest {
  @Test
  void scriptWaitsForABlockedStatementWhereItsReplyWasRecorded() {
    assertThat(listScriptLines(Cases.LOST_UPDATE))
        .endsWith("2* PUT x 2 => +OK", "1 COMMIT => +OK", "2 PING", "2 COMMIT => +OK");
  }

  /** A fixed build need not abort the transaction, whose locks would then block others. */
  @Test
  void scriptRollsBackWhereAnAbortWasRecorded() {
    String schedule =
        """
        1 BEGIN serializable
        2 BEGIN serializable
        1 PUT x 1
        2 GET x -> 1
        1 GET y -> -ABORTED ~1
        2 COMMIT
        1 BEGIN serializable
        1 GET z -> -ABORTED
        """;

    assertThat(listScriptLines(schedule))
        .endsWith(
            "1* GET y",
            "2 COMMIT => +OK",
            "1 ROLLBACK",
            "1 BEGIN serializable",
            "1 GET z",
            "1 ROLLBACK");
  }

  private static List<String> listScriptLines(String schedule) {
    return ExportFormat.GO
        .exportCase(Cases.createCase("a", schedule))
        .lines()
        .filter(line -> line.matches(" +\\d.*"))
        .map(String::strip)
        .toList();
  }
}
