package isofarm.cli.verdict;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.cli.verdict.Behavior.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Single runs at read committed, which permits every stale read. */
class LostWriteIT {
  @TempDir private Path directory;

  private Result fuzzBuild(Behavior behavior, int operationCount, String... faults)
      throws Exception {
    Builds.writeBuild(directory, List.of(behavior));
    ObjectNode campaign =
        Json.MAPPER.createObjectNode().put("isolation", "read-committed").putPOJO("faults", faults);
    campaign
        .putObject("target")
        .put("statement_timeout", "3s")
        .putPOJO("command", Builds.createCommand(directory.resolve("starts")));
    Files.writeString(directory.resolve("campaign.yaml"), Json.MAPPER.writeValueAsString(campaign));
    return runIsofarm(
        directory,
        "fuzz",
        "campaign.yaml",
        "--seed=1",
        "--operations=" + operationCount,
        "--out=out");
  }

  static Stream<Behavior> listBehaviors() {
    return Stream.of(Behavior.values())
        .filter(each -> each.kind == Kind.LOST_WRITES || each.kind == Kind.STALE_READS);
  }

  @ParameterizedTest
  @MethodSource("listBehaviors")
  void lostWritesFailAndStaleReadsDoNot(Behavior behavior) throws Exception {
    Result result = fuzzBuild(behavior, 4_000);
    boolean isLost = behavior.kind == Kind.LOST_WRITES;

    assertThat(result.exitCode()).as(result.toString()).isIn(isLost ? List.of(1) : List.of(0, 3));
    assertThat(result.stdout().contains("lost-")).as(result.toString()).isEqualTo(isLost);
  }

  @Test
  void killOfAStoreWithoutALogLosesCommits() throws Exception {
    Result result = fuzzBuild(Behavior.PLAIN, 400, "kill");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    assertThat(result.stdout()).contains("lost-commit");
  }

  @Test
  void correctBuildNeverWaits() throws Exception {
    assertThat(fuzzBuild(Behavior.SOME_COMMITS_DELAYED, 4_000).exitCode()).isZero();
    assertThat(directory.resolve("out/history.jsonl"))
        .content()
        .doesNotContain("quiesce", "~audit");
  }
}
