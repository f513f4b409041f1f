package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BisectIT {
  private static final String CORRECT = "";
  private static final String BROKEN = "exit 1";

  /** Only every 25th process has the bug, which the 20 replays of a confirmed case would miss. */
  private static final String FLAKY =
      "echo >>../starts; [ $(($(wc -l <../starts) % 25)) = 0 ] && set -- --bug lost-update \"$@\"";

  @TempDir Path directory;

  @Test
  void gitFindsTheCommitOfAFlakyBugPastABrokenCommit() throws Exception {
    Path repository = Files.createDirectory(directory.resolve("repository"));
    Files.writeString(
        repository.resolve("nightly.yaml"),
        "target:\n  command: [sh, server, --port, '{port}']\nisolation: snapshot-isolation\n");
    runShell("git init -q && git config user.name test && git config user.email test@localhost");
    List<String> versions = List.of(CORRECT, CORRECT, BROKEN, CORRECT, FLAKY, FLAKY);
    for (int index = 0; index < versions.size(); index++) {
      Files.writeString(
          repository.resolve("server"),
          "# %d\n%s\nexec '%s' standin --engine snapshot \"$@\"\n"
              .formatted(index, versions.get(index), IsofarmProcess.LAUNCHER));
      runShell("git add . && git commit -qm 'version " + index + "'");
    }

    String output =
        runShell(
            ("git bisect start HEAD HEAD~5 && git bisect run '%s' bisect '%s'"
                    + " --campaign nightly.yaml --slots 1 --build 'rm -f ../starts' && git bisect log")
                .formatted(IsofarmProcess.LAUNCHER, writeFlakyCase()));

    assertThat(output)
        .containsPattern("# skip: .* version 2")
        .containsPattern("# first bad commit: .* version 4");
  }

  @Test
  void failedBuildSkipsTheCommitAndUsageErrorEndsTheBisection() throws Exception {
    Path file = writeFlakyCase();
    assertThat(runIsofarm(directory, "bisect", file, "--campaign=c", "--build=exit 2").exitCode())
        .isEqualTo(125);
    assertThat(runIsofarm(directory, "bisect", file).exitCode()).isEqualTo(128);
    assertThat(runIsofarm(directory, "bisect", file, "--campaign=c").exitCode()).isEqualTo(128);
    assertThat(runIsofarm(directory, "bisect", "missing", "--campaign=c").exitCode())
        .isEqualTo(128);
  }

  private Path writeFlakyCase() throws Exception {
    Path stored = IsofarmProcess.ROOT.resolve("history/src/test/resources/format-1/case.json");
    ObjectNode flaky = (ObjectNode) Json.MAPPER.readTree(stored.toFile());
    flaky.put("label", "flaky").withObject("/replays").put("runs", 20).put("hits", 9);
    return Files.writeString(directory.resolve("case.json"), flaky.toString());
  }

  private String runShell(String script) throws Exception {
    try (IsofarmProcess shell =
        new IsofarmProcess(Path.of("sh"), directory, "-c", "cd repository && " + script)) {
      Result result = shell.waitForExit();
      assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
      return result.stdout();
    }
  }
}
