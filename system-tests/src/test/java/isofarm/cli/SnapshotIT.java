package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.history.format.FindingFormat;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotIT {
  private static final Path SERVER = Path.of("src/test/resources/timer_server.py").toAbsolutePath();

  private static Result runCampaign(Path directory, String option, int seedCount, String... flags)
      throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "isolation: serializable\nexecution: sandbox\nrace_share: 0\noperations: 100\n"
            + "drain_timeout: 10s\nseeds: %d\ntarget:\n  command: ".formatted(seedCount)
            + Json.MAPPER.writeValueAsString(
                List.of("python3", SERVER.toString(), "{port}", option)));
    List<String> arguments =
        new ArrayList<>(List.of("run", "campaign.yaml", "--workers=1", "--slots=1", "--out=out"));
    arguments.addAll(List.of(flags));
    return runIsofarm(directory, arguments.toArray());
  }

  /** A restore does not reset the options of a socket, so this correct server crashes after one. */
  @Test
  void failureThatOnlyASnapshotHasIsNoFinding(@TempDir Path directory) throws Exception {
    // The warning needs two runs on a restored snapshot. Of these seeds, 6, 13 and 15 have one.
    Result result = runCampaign(directory, "socket-option", 16, "--seed=1");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.stdout()).contains("16 issued, 16 completed");
    assertThat(directory.resolve("out/cluster/w1.log"))
        .content()
        .contains("the target failed on a snapshot, but not on a real start");
  }

  @Test
  void realFailureDoesNotAdmitOneOfItsKindThatOnlyASnapshotHas(@TempDir Path directory)
      throws Exception {
    Result result = runCampaign(directory, "garbage", 12);

    assertThat(result.exitCode()).as(result.toString()).isOne();
    List<String> replies = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory.resolve("out/findings"))) {
      for (Path file : files.toList()) {
        FindingFormat.decodeFinding(Files.readAllBytes(file))
            .counterexample()
            .steps()
            .forEach(step -> replies.add(step.reply().toString()));
      }
    }
    assertThat(replies)
        .anyMatch(reply -> reply.contains("real"))
        .noneMatch(reply -> reply.contains("restored"));
    assertThat(directory.resolve("out/cases")).isNotEmptyDirectory();
    assertThat(result.stdout()).doesNotContain("not-minimal");
  }

  /** A run has at most one garbage read, and would have many on a snapshot that has been used. */
  @Test
  void laterSightingsThatOnlyASnapshotHasAreNotCounted(@TempDir Path directory) throws Exception {
    Result result = runCampaign(directory, "later-garbage", 8, "--seed=1");

    assertThat(result.exitCode()).as(result.toString()).isOne();
    assertThat(result.stdout()).containsPattern("Sightings +[1-8] in the histories");
  }
}
