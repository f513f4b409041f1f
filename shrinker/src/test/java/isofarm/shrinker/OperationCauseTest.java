package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import org.junit.jupiter.api.Test;

/** The direction of a scan, or a savepoint, separates groups only if the failure depends on it. */
class OperationCauseTest {
  private static String computeCauseKey(Bug bug, String script) throws InterruptedException {
    InMemoryBuild build = InMemoryBuild.withBugs(bug);
    return build
        .createShrinker()
        .reduceFinding(build.recordFinding(script).counterexample(), 0)
        .orElseThrow()
        .cause()
        .key();
  }

  @Test
  void failureOfALimitHasOneCauseInBothDirections() throws Exception {
    String writes = "1 PUT %s 1; 1 COMMIT; 1 DELETE %1$s; 1 COMMIT; 1 PUT m 2; 1 SCAN a z ";

    assertThat(
            computeCauseKey(
                Bug.LIMIT_COUNTS_TOMBSTONES, writes.formatted("x") + "REVERSE LIMIT 1; 1 COMMIT"))
        .isEqualTo(
            computeCauseKey(
                Bug.LIMIT_COUNTS_TOMBSTONES, writes.formatted("b") + "LIMIT 1; 1 COMMIT"))
        .contains("scan-limit")
        .doesNotContain("reverse-scan");
  }

  @Test
  void savepointThatOnlyTakesTheSnapshotIsNoCondition() throws Exception {
    assertThat(
            computeCauseKey(
                Bug.LIMIT_UNMARKS_LAST_ROW,
                "1 PUT b 1; 1 PUT c 2; 1 COMMIT; 1 DELETE b; 2 SAVEPOINT s1; 1 COMMIT; 3 SCAN b z LIMIT 1;"
                    + "2 SCAN a d LIMIT 1; 2 DELETE c; 3 COMMIT; 2 COMMIT"))
        .contains("scan-limit")
        .doesNotContain("savepoint");
  }

  @Test
  void failureOfAReverseScanKeepsItsDirection() throws Exception {
    assertThat(
            computeCauseKey(
                Bug.REVERSE_RANGE_UNMARKED,
                "1 SCAN a z REVERSE LIMIT 1; 2 SCAN a z REVERSE LIMIT 1; 1 PUT m 1; 2 PUT n 2; 1 COMMIT; 2 COMMIT"))
        .contains("reverse-scan")
        .doesNotContain("scan-limit");
  }
}
