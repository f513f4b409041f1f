package isofarm.report.export;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.LocalReplayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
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

  private static String formatTransaction(String... operations) {
    return "1 BEGIN snapshot-isolation\n1 " + String.join("\n1 ", operations) + "\n1 COMMIT\n";
  }

  static Stream<Arguments> listBugs() {
    String specialKey = " k\"\\\u0001\u00ff";
    return Stream.of(
        Arguments.of("lost-update", "--engine snapshot", LOST_UPDATE.replace(" x", specialKey)),
        Arguments.of("write-skew", "--engine serializable --features none", Cases.WRITE_SKEW),
        Arguments.of(
            "phantom",
            "--engine serializable",
            Cases.WRITE_SKEW.replace("GET x", "SCAN x xx").replace("GET y", "SCAN y yy")),
        Arguments.of(
            "reverse-range-unmarked",
            "--engine serializable",
            Cases.WRITE_SKEW
                .replace("GET x", "SCAN x xx REVERSE LIMIT 2")
                .replace("GET y", "SCAN y yy REVERSE")),
        Arguments.of(
            "range-delete-skips-own-inserts",
            "--engine snapshot",
            formatTransaction("PUT x 1", "DELETERANGE a z", "GET x")),
        Arguments.of(
            "savepoint-keeps-overwrites",
            "--engine snapshot",
            formatTransaction(
                "PUT x 1", "SAVEPOINT s", "PUTIF x 1 2", "ROLLBACKTO s", "PUTIF x 2 3")),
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

  @Test
  void valueOfAConditionalPutThatNowSucceedsIsNoGarbage() throws Exception {
    Path script =
        exportScript(
            Cases.parseSteps(
                formatTransaction("PUT x 1")
                    + formatTransaction("PUTIF x 1 2 -> 0")
                    + formatTransaction("GET x -> 2")));

    Result result = runScript(script, buildCommand("--engine snapshot"));

    // The proof cites too few of the case's operations for the script to show absence.
    assertThat(result.exitCode()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("merely raised a threshold");
  }

  @Test
  void buildWithoutPausePointsIsInconclusive() throws Exception {
    String arguments = "--engine snapshot --bug publish-before-install";
    Path script = exportScript(recordSchedule(buildCommand(arguments), PAUSED_COMMIT));

    Result result = runScript(script, buildCommand(arguments + " --features append,scan,waits"));

    assertThat(result.exitCode()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("did not pause");
  }

  @ParameterizedTest
  @CsvSource({"--crashes 100, 1", "--crashes 0, 3"})
  void failureScriptExitsWith1OnlyIfServerFails(String noise, int expectedExitCode)
      throws Exception {
    List<Step> steps = Cases.parseSteps("1 BEGIN serializable -> -CLOSED");
    Path script =
        Files.writeString(directory.resolve("failure.py"), PythonScript.renderFailureScript(steps));

    Result result = runScript(script, buildCommand(noise));
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
    assertThat(result.output())
        .contains(expectedExitCode == 1 ? "reproduced: " : "export the case of this failure");
  }

  @ParameterizedTest
  @CsvSource({"4, true", "3, false", "0, false"})
  void sandboxedCaseRunsAloneOnlyIfItFailedUnderAllOtherSeeds(int hitCount, boolean runsAlone)
      throws Exception {
    List<Step> steps =
        new ArrayList<>(Cases.parseSteps("1 BEGIN serializable\n1 PUT x 1 -> -CLOSED"));
    steps.add(0, new Step(0, new Action.Seed(1), Reply.OK, 0));
    Case crash =
        new Case(
            "a",
            "g1",
            Cases.createCase("a", LOST_UPDATE).origin(),
            new Counterexample(steps, new TargetFailure.Crash("it exited")),
            Label.WITNESSED,
            new ReplayCounts(10, 10, new ReplayCounts(4, hitCount)),
            null,
            0,
            "");
    Path script =
        Files.writeString(directory.resolve("crash.py"), ExportFormat.PYTHON.exportCase(crash));

    Result broken = runScript(script, buildCommand("--crashes 100"));
    Result fixed = runScript(script, buildCommand("--crashes 0"));

    assertThat(broken.exitCode()).as(broken.output()).isEqualTo(runsAlone ? 1 : 3);
    assertThat(fixed.exitCode()).as(fixed.output()).isEqualTo(runsAlone ? 0 : 3);
    assertThat(fixed.output()).contains(runsAlone ? "not reproduced" : "needs `isofarm replay`");
  }

  @Test
  void sandboxedCaseWithALongVirtualSleepDoesNotSleepInRealTime() {
    List<Step> steps =
        new ArrayList<>(Cases.parseSteps("1 BEGIN serializable\n1 PUT x 1 -> -CLOSED"));
    steps.add(0, new Step(0, new Action.Seed(1), Reply.OK, 0));
    steps.add(2, new Step(0, new Action.Sleep(7_200_000), Reply.OK, 0));
    Case crash =
        new Case(
            "a",
            "g1",
            Cases.createCase("a", LOST_UPDATE).origin(),
            new Counterexample(steps, new TargetFailure.Crash("it exited")),
            Label.WITNESSED,
            new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
            null,
            0,
            "");

    assertThat(ExportFormat.PYTHON.exportCase(crash).lines())
        .filteredOn(line -> line.contains("sleep=7200"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "the target printed a report of UBSan: signed integer overflow, CASE_FILE_BASE64 =",
    "the target exited with code 1 during its start, CASE_FILE_BASE64 =",
    "the target printed a report of AddressSanitizer: SEGV, ABSENCE_OBSTACLE = \"only",
    "the target exited with code 1, ABSENCE_OBSTACLE = \"\""
  })
  void scriptShowsTheAbsenceOnlyOfACrashThatItsClientWouldSee(String cause, String expectedText) {
    Case crash =
        new Case(
            "a",
            "g1",
            Cases.createCase("a", LOST_UPDATE).origin(),
            new Counterexample(
                Cases.parseSteps("1 BEGIN serializable\n1 PUT x 1"),
                new TargetFailure.Crash(cause)),
            Label.WITNESSED,
            new ReplayCounts(20, 20),
            null,
            0,
            "");

    assertThat(ExportFormat.PYTHON.exportCase(crash)).contains(expectedText);
  }

  @Test
  void crashCaseWithASleepIsRenderedAndExported() throws Exception {
    List<Step> steps =
        new ArrayList<>(Cases.parseSteps("1 BEGIN serializable\n1 PUT x 1 -> -CLOSED"));
    steps.add(1, new Step(0, new Action.Sleep(5), Reply.OK, 0));
    Case template = Cases.createCase("a", LOST_UPDATE);
    Case crash =
        new Case(
            "a",
            "g1",
            template.origin(),
            new Counterexample(steps, new TargetFailure.Crash("it exited")),
            Label.WITNESSED,
            template.replays(),
            null,
            0,
            "");
    Path script =
        Files.writeString(directory.resolve("crash.py"), ExportFormat.PYTHON.exportCase(crash));

    assertThat(script).content().contains("sleep 5 ms", "The target failed: it exited.");
    assertThat(runScript(script, buildCommand("--crashes 100")).exitCode()).isEqualTo(1);
    assertThat(runScript(script, buildCommand("--crashes 0")).exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "--timer-aborts 100, 3",
    "--unknown-commits 100, 3",
    "--dropped-connections 100, 3",
    "--crashes 10, 1"
  })
  void brokenServerWithoutTheAnomalyDoesNotPass(String noise, int expectedExitCode)
      throws Exception {
    Result result = runScript(exportScript(Cases.parseSteps(LOST_UPDATE)), buildCommand(noise));

    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "b'garbage', a value that no commit wrote",
    "str('-ERR index corrupted'), -ERR index corrupted"
  })
  void wrongReadIsAFailure(String pythonReply, String expectedOutput) throws Exception {
    Path script = exportScript(Cases.parseSteps(LOST_UPDATE));
    // The stand-in has no such defect, so the script's decoder replaces each nil.
    Files.writeString(
        script,
        Files.readString(script).replaceFirst("(number < 0:\\s+return) None", "$1 " + pythonReply));

    Result result = runScript(script, buildCommand("--engine snapshot"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains(expectedOutput).doesNotContain("Traceback");
  }

  @Test
  void droppedCommitsInOneSerialRunAreInconclusive() throws Exception {
    Path script = exportScript(Cases.parseSteps(LOST_UPDATE));
    // The stand-in has no such defect, so the script's second serial run sends ROLLBACK for COMMIT.
    Files.writeString(
        script,
        Files.readString(script)
            .replaceFirst(
                "def add_prefix.*\n",
                "$0    if (request, prefix) == (['COMMIT'], '!1;'): return ['ROLLBACK']\n"));

    Result result = runScript(script, buildCommand("--engine snapshot"));

    assertThat(result.exitCode()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("without concurrency, GET got None");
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
    return runPython(
        Stream.concat(Stream.of(script.toString(), "--"), serverCommand.stream()).toList());
  }

  /** CI installs the oldest version that the scripts support. */
  private static Path findOldestPython() {
    Path oldest = Path.of("/opt/isofarm-databases/python-3.8/bin/python3.8");
    return Files.exists(oldest) || Boolean.parseBoolean(System.getenv("CI"))
        ? oldest
        : Programs.requireProgram("python3");
  }

  private Result runPython(List<String> arguments) throws Exception {
    List<String> command = new ArrayList<>(arguments);
    command.add(0, findOldestPython().toString());
    Path output = directory.resolve("output.txt");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().put("ISOFARM", directory.resolve("missing").toString());
    return new Result(builder.start().waitFor(), Files.readString(output));
  }
}
