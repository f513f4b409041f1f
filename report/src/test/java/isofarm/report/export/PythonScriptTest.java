package isofarm.report.export;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.LocalReplayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.report.Cases;
import isofarm.report.Programs;
import isofarm.standin.StandinCommand;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Records cases on the stand-in, and runs their scripts with the bug on and off. */
class PythonScriptTest {
  private static final String BLOCKED_READ_SKEW =
      """
      3 BEGIN serializable
      1 BEGIN serializable
      2 BEGIN serializable
      3 GETFORUPDATE x
      1 GET x ~2
      2 PUT x 1 ~1
      3 COMMIT
      2 COMMIT
      1 GET x
      1 COMMIT
      """;

  private static final String PAUSED_COMMIT =
      """
      1 YIELDS ON
      1 BEGIN snapshot-isolation
      1 PUT x 1
      1 PUT y 2
      1 COMMIT
      1 RESUME
      2 BEGIN snapshot-isolation
      2 GET x
      2 GET y
      2 COMMIT
      1 RESUME
      """;

  private static final String LOST_UPDATE = Cases.LOST_UPDATE.replace(" ~1", "");

  @TempDir private Path directory;

  private record Result(int exitCode, String output) {}

  static Stream<Arguments> listBugs() {
    String specialKey = " k\"\\\u0001\u00ff";
    return Stream.of(
        Arguments.of("lost-update", "--engine snapshot", LOST_UPDATE.replace(" x", specialKey)),
        Arguments.of("write-skew", "--engine serializable --features none", Cases.WRITE_SKEW),
        Arguments.of(
            "phantom",
            "--engine serializable",
            Cases.WRITE_SKEW.replace("GET x", "SCAN x xx").replace("GET y", "SCAN y yy")),
        Arguments.of("group-grant-overrun", "--engine locking", BLOCKED_READ_SKEW),
        Arguments.of("publish-before-install", "--engine snapshot", PAUSED_COMMIT));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listBugs")
  void scriptExitsWith1OnlyWhileBugIsOn(String bug, String engine, String schedule)
      throws Exception {
    List<String> faultyCommand = buildCommand(engine + " --bug " + bug);
    Path script = exportScript(recordSchedule(faultyCommand, schedule));

    Result faulty = runScript(script, faultyCommand);
    assertThat(faulty.exitCode()).as(faulty.output()).isEqualTo(1);
    assertThat(faulty.output()).contains("\nreproduced: ");
    Result fixed = runScript(script, buildCommand(engine));
    assertThat(fixed.exitCode()).as(fixed.output()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"--crashes 100, 1", "--crashes 0, 0"})
  void failureScriptExitsWith1OnlyIfServerFails(String noise, int expectedExitCode)
      throws Exception {
    List<Step> steps = Cases.parseSteps("1 BEGIN serializable -> -CLOSED");
    Path script =
        Files.writeString(directory.resolve("failure.py"), PythonScript.renderFailureScript(steps));

    Result result = runScript(script, buildCommand(noise));
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
    assertThat(result.output()).contains("reproduced: ");
  }

  @Test
  void serverThatDoesNotStartIsInconclusive() throws Exception {
    Result result =
        runScript(exportScript(Cases.parseSteps(LOST_UPDATE)), buildCommand("--engine unknown"));
    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.output()).contains("exited with status 2");
  }

  @Test
  void missingServerIsUsageError() throws Exception {
    assertThat(runScript(exportScript(Cases.parseSteps(LOST_UPDATE)), List.of()).exitCode())
        .isEqualTo(2);
  }

  private static List<String> buildCommand(String arguments) {
    return StandinCommand.build(arguments.split(" "));
  }

  private List<Step> recordSchedule(List<String> command, String schedule) throws Exception {
    try (Target target = Targets.openTarget(TargetSpec.forCommand(command), directory);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      return replayer.replaySchedule(Cases.parseSteps(schedule), ReplayMode.FRESH).get().steps();
    }
  }

  private Path exportScript(List<Step> steps) throws Exception {
    String script =
        ExportFormat.PYTHON.exportCase(
            Cases.createCase("a", steps, Protocol.RESP, Cases.SPECIAL_TEXT + "\nsecond line"));
    return Files.writeString(directory.resolve("case.py"), script);
  }

  private Result runScript(Path script, List<String> serverCommand) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(Programs.requireProgram("python3").toString(), script.toString(), "--"));
    command.addAll(serverCommand);
    Path output = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    return new Result(process.waitFor(), Files.readString(output));
  }
}
