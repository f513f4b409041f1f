package isofarm.cli.sql;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresqlStandbyIT {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"native", "auto"})
  void exampleHasNoFailureUnderItsFaults(String execution) throws Exception {
    IsofarmProcess.Result result = runSeed(readExample() + "execution: " + execution + "\n");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("out/history.jsonl")).content().contains("await-recovery");
  }

  @Test
  void standbyThatAppliesCommitsLateGivesAStaleRead() throws Exception {
    IsofarmProcess.Result result = runInRealTime("recovery_min_apply_delay: 500ms");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    assertThat(result.stdout()).containsIgnoringCase("stale");
  }

  @Test
  void standbyThatAppliesCommitsBeforeTheirRepliesGivesNoStaleRead() throws Exception {
    IsofarmProcess.Result result = runInRealTime("synchronous_commit: remote_apply");

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  /** With remote_apply, a task's lock would make commits wait for the standby's readers. */
  private IsofarmProcess.Result runInRealTime(String setting) throws Exception {
    return runSeed(
        readExample()
                .replace("nodes: 2", "nodes: 2\n  settings: {" + setting + "}")
                .replaceAll("faults: .*", "disabled_features: [maintain, delete]")
            + "model: strong-snapshot-isolation\n");
  }

  private static String readExample() throws Exception {
    return Files.readString(
        SqlExample.POSTGRESQL.requireFile().resolveSibling("postgresql-standby.yaml"));
  }

  private IsofarmProcess.Result runSeed(String campaignText) throws Exception {
    Path campaign = Files.writeString(directory.resolve("campaign.yaml"), campaignText);
    return runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=2000", "--out=out");
  }
}
