package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the code blocks of the manual's guides. docs/testing.md describes their annotations. */
class GuidesIT {
  private static final Pattern CODE_BLOCK =
      Pattern.compile(
          "(?m)(?<skipped>^<!-- not run: .*\n)?^```(?<language>\\w+)\n(?<text>(?s:.*?))^```$");
  private static final Pattern FILE_NAME = Pattern.compile("\\A# (\\S+\\.yaml)\n");
  private static final Pattern EXIT_CODE = Pattern.compile("# exit code (\\d+)$");

  /** Exits at the first unexpected exit code, and stops the background jobs at any exit. */
  private static final String SCRIPT_PROLOGUE =
      """
      trap 'kill $(jobs -p) 2> /dev/null; wait' EXIT
      assert_exit_code() {
        [ "$1" = "$2" ] && return
        echo "line $((BASH_LINENO[0] - 1)): exit code $1, expected $2" >&2
        exit 1
      }
      """;

  /** A code block, with the name of its file, or with {@code fileName} empty for commands. */
  private record CodeBlock(String fileName, String text) {
    boolean runsDemonstration() {
      return text.startsWith("isofarm run --out demo");
    }
  }

  @TempDir Path directory;

  @Test
  void gatePassesAndThenFailsForARegression() throws Exception {
    runBlocks(
        readBlocks("getting-started.md").stream()
            .filter(block -> !block.runsDemonstration())
            .toList());

    assertThat(directory.resolve("nightly/junit.xml")).exists();
    assertThat(directory.resolve("nightly/summary.md")).content().contains("introduced", "muted");
  }

  @Test
  void caseOfTheDemonstrationIsReplayedAndExported() throws Exception {
    List<CodeBlock> blocks = new ArrayList<>(readBlocks("getting-started.md"));
    blocks.removeIf(block -> !block.runsDemonstration());
    blocks.addAll(readBlocks("reading-a-case.md"));

    assertThat(runBlocks(blocks).stdout()).contains("reproduced: ", "absent: ");
  }

  @Test
  void shimIsCheckedAndShowsAKnownAnomaly() throws Exception {
    assertThat(runBlocks(readBlocks("connecting.md")).stdout())
        .contains("The target is ready for a campaign.", "write-skew");
  }

  @Test
  void targetsRunWithFaults() throws Exception {
    assertThat(runBlocks(readBlocks("faults.md")).stdout()).contains("survives SIGKILL");
    assertThat(directory.resolve("one-run/history.jsonl")).exists();
  }

  @Test
  void localClusterRunsACampaignAndIsBackedUp() throws Exception {
    runBlocks(readBlocks("cluster.md"));

    assertThat(directory.resolve("report/report.json")).exists();
    assertThat(directory.resolve("farm.zip")).exists();
  }

  @Test
  void exampleHistoryIsChecked() throws Exception {
    assertThat(runBlocks(readBlocks("checking.md")).stdout()).contains("write-skew");
  }

  private static List<CodeBlock> readBlocks(String pageName) throws IOException {
    List<CodeBlock> blocks = new ArrayList<>();
    Matcher block =
        CODE_BLOCK.matcher(Files.readString(IsofarmProcess.ROOT.resolve("docs").resolve(pageName)));
    while (block.find()) {
      if (block.group("skipped") != null) {
        continue;
      }
      Matcher fileName = FILE_NAME.matcher(block.group("text"));
      if (block.group("language").equals("sh")) {
        blocks.add(new CodeBlock("", block.group("text")));
      } else if (fileName.find()) {
        blocks.add(new CodeBlock(fileName.group(1), block.group("text")));
      }
    }
    return blocks;
  }

  /** Runs {@code blocks} in one shell, in a directory that has a clone's launcher and examples. */
  private Result runBlocks(List<CodeBlock> blocks) throws IOException, InterruptedException {
    Files.createSymbolicLink(directory.resolve("isofarm"), IsofarmProcess.LAUNCHER);
    Files.createSymbolicLink(
        directory.resolve("examples"), IsofarmProcess.ROOT.resolve("examples"));
    String script = formatScript(blocks);
    Files.writeString(directory.resolve("guide.sh"), script);
    Map<String, String> environment = Map.of("PATH", directory + ":" + System.getenv("PATH"));
    // `timeout` signals the whole process group, which includes the guide's background jobs.
    try (IsofarmProcess shell =
        new IsofarmProcess(environment, Path.of("timeout"), directory, "7m", "bash", "guide.sh")) {
      Result result = shell.waitForExit();
      assertThat(result.exitCode())
          .as("script:%n%s%nstdout:%n%s%nstderr:%n%s", script, result.stdout(), result.stderr())
          .isZero();
      return result;
    }
  }

  private static String formatScript(List<CodeBlock> blocks) {
    StringBuilder script = new StringBuilder(SCRIPT_PROLOGUE);
    for (CodeBlock block : blocks) {
      if (!block.fileName().isEmpty()) {
        script.append("cat > %s <<'EOF'\n%sEOF\n".formatted(block.fileName(), block.text()));
        continue;
      }
      for (String command : block.text().lines().toList()) {
        Matcher exitCode = EXIT_CODE.matcher(command);
        String expectedExitCode = exitCode.find() ? exitCode.group(1) : "0";
        script
            .append(command)
            .append("\nassert_exit_code $? ")
            .append(expectedExitCode)
            .append('\n');
      }
    }
    return script.toString();
  }
}
