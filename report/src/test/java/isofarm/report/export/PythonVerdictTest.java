package isofarm.report.export;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.config.Protocol;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.report.Cases;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An exported script exits 1 only for a reproduction, and 0 only if it ran and judged the trigger.
 */
class PythonVerdictTest {
  private static final String SERVER = "../system-tests/src/test/resources/overlap_server.py";
  private static final String OVERLAP =
      "1 BEGIN serializable\n2 BEGIN serializable\n1 PUT x 1\n2 PUT x 2 -> ";

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"overlap=hang, 1", "locking=1, 0"})
  void hangIsDistinguishedFromLockWait(String option, int expectedCode) throws Exception {
    assertExit(
        expectedCode,
        createFailureCase(OVERLAP + "-CLOSED ~1\n1 ROLLBACK", new TargetFailure.Hang("no reply")),
        option);
  }

  @ParameterizedTest
  @CsvSource({
    "overlap=-INTERNAL assertion 7, 1",
    "overlap=:1, 1",
    "overlap=garbage, 1",
    "overlap=-ERR too many locks, 3",
    "put=+OK 1 row, 0"
  })
  void repliesAreJudgedAsByReplay(String option, int expectedCode) throws Exception {
    assertExit(
        expectedCode, createErrorCase("INTERNAL assertion 5", "INTERNAL assertion ?"), option);
  }

  @Test
  void recordedErrorThatNamesLimitIsReproduced() throws Exception {
    assertExit(
        1,
        createErrorCase("ERR too many locks: 5", "ERR too many locks: ?"),
        "overlap=-ERR too many locks: 6");
  }

  @Test
  void transactionThatWasAbortedInRecordingIsRolledBack() throws Exception {
    Case skew =
        Cases.createCase("a", "1 BEGIN serializable\n1 PUT z 1 -> -ABORTED\n" + Cases.WRITE_SKEW);

    assertExit(0, skew);
    assertExit(1, skew, "unchecked=.*");
  }

  @Test
  void stepsAfterUnrecordedLockWaitStillRun() throws Exception {
    Case ownWrites =
        Cases.createCase(
            "a",
            """
        1 BEGIN serializable
        2 BEGIN serializable
        1 GET z -> nil
        2 GET z -> nil
        1 COMMIT
        2 PUT x 1
        2 PUT y 1
        2 COMMIT
        2 BEGIN serializable
        2 GET x -> 1
        2 GET y -> nil
        2 COMMIT
        """);

    assertExit(1, ownWrites, "locking=1", "dropped=y");
    assertExit(0, ownWrites, "locking=1");
  }

  @Test
  void deadlockThatServerLeavesToClientsIsNoHang() throws Exception {
    assertExit(0, Cases.createCase("a", Cases.WRITE_SKEW), "locking=1");
  }

  @Test
  void readBeforeDeferredCommitIsNotStale() throws Exception {
    String schedule =
        """
        1 BEGIN serializable
        2 BEGIN serializable
        1 GET z -> nil
        2 GET z -> nil
        2 PUT x 1
        2 COMMIT
        3 BEGIN serializable
        3 GET x -> nil
        3 COMMIT
        """;

    assertExit(
        0,
        Cases.createCase(
            "a",
            Cases.parseSteps(schedule),
            Protocol.RESP,
            "1",
            ConsistencyModel.STRICT_SERIALIZABLE),
        "locking=1");
  }

  @ParameterizedTest
  @CsvSource({"GET, GETFORUPDATE", "serializable, snapshot-isolation"})
  void missingFeatureOrLevelIsInconclusive(String word, String replacement) throws Exception {
    String schedule = Cases.LOST_UPDATE.replace("snapshot-isolation", "serializable");

    assertExit(3, Cases.createCase("a", schedule.replace(word, replacement)));
  }

  @Test
  void runningServerShowsAbsenceOnlyWithReset() throws Exception {
    Case skew = Cases.createCase("a", Cases.WRITE_SKEW);
    String port = startServer("reset=1");

    assertThat(runScript(3, skew, List.of("--port", port))).contains("absence needs --reset");
    assertThat(runScript(3, skew, List.of("--port", port))).contains("not empty");
    assertThat(runScript(0, skew, List.of("--port", port, "--reset"))).contains("not reproduced");
  }

  @Test
  void refusalOfPrefixedKeyIsNoReproduction() throws Exception {
    Case skew = Cases.createCase("a", Cases.WRITE_SKEW.replace(" x", " " + "x".repeat(256)));

    assertThat(runScript(3, skew, List.of("--port", startServer("reset=1"))))
        .contains("key too long");
  }

  @Test
  void lockTimeoutDoesNotHideAnomalyAfterLockWait() throws Exception {
    Case lostUpdate =
        Cases.createCase(
            "a",
            """
        1 BEGIN serializable
        2 BEGIN serializable
        1 GET x -> nil
        1 PUT x 1
        2 GET x -> nil ~1
        1 COMMIT
        2 PUT x 2
        2 COMMIT
        """);

    assertExit(1, lostUpdate, "locking=1", "lock_timeout=0.4", "stale_wait=1");
    assertExit(0, lostUpdate, "locking=1", "lock_timeout=0");
  }

  @Test
  void oneProcessDoesNotShowAbsenceOfFlakyFailure() throws Exception {
    Case skew = Cases.createCase("a", Cases.WRITE_SKEW);
    Case flaky =
        new Case(
            "a",
            "g1",
            skew.origin(),
            skew.counterexample(),
            Label.FLAKY,
            new ReplayCounts(20, 12),
            null,
            0,
            "");

    assertThat(runScript(3, flaky, List.of("--port", startServer("reset=1"), "--reset")))
        .contains("flaky failure needs");
  }

  @Test
  void listenerOfAnotherProgramIsNotTheServer() throws Exception {
    Case skew = Cases.createCase("a", Cases.WRITE_SKEW);

    assertThat(runWithTakenPort(0, skew, 1)).contains("not reproduced");
  }

  @Test
  void serverWithoutAddressReuseIsStartedAgain() throws Exception {
    String server =
        """
        import asyncio, functools, runpy, sys
        asyncio.start_server = functools.partial(asyncio.start_server, reuse_address=False)
        runpy.run_path(sys.argv.pop(1))
        """;
    List<String> arguments = List.of("--", "python3", "-c", server, SERVER, "{port}");

    assertThat(runScript(0, Cases.createCase("a", Cases.WRITE_SKEW), arguments))
        .contains("without reserved ports");
  }

  @ParameterizedTest
  @CsvSource({"SEGV, 1, 3", "SEGV, 2, 1", "ABRT, 1, 0", "ABRT, 2, 1", "KILL, 2, 0"})
  void crashDuringAStartIsNoPortProblem(String signal, int failingStart, int expectedCode)
      throws Exception {
    String wrapper =
        "ulimit -c 0; echo >> $0/starts; [ $(wc -l < $0/starts) = %d ] && kill -%s $$; exec python3 $1 $2"
            .formatted(failingStart, signal);

    runScript(
        expectedCode,
        Cases.createCase("a", Cases.WRITE_SKEW),
        List.of("--runs=3", "--", "sh", "-c", wrapper, directory.toString(), SERVER, "{port}"));
  }

  @Test
  void commandMayLeaveTheServerInTheBackground() throws Exception {
    List<String> arguments = List.of("--", "sh", "-c", "python3 $0 $1 & exit 0", SERVER, "{port}");

    assertThat(runScript(0, Cases.createCase("a", Cases.WRITE_SKEW), arguments))
        .contains("not reproduced");
  }

  @Test
  void serverWhoseListenerAlwaysBelongsToAnotherProgramIsJudged() throws Exception {
    Case skew = Cases.createCase("a", Cases.WRITE_SKEW);

    assertThat(runWithTakenPort(1, skew, 0)).contains("reproduced");
  }

  /**
   * At start number {@code takenStart}, or at each if it is 0, the server never binds its port, and
   * a process outside of the node listens on it and has defects.
   */
  private String runWithTakenPort(int expectedCode, Case exported, int takenStart)
      throws Exception {
    Path processIds = Files.createFile(directory.resolve("foreign-pids"));
    resources.add(
        () ->
            Files.readAllLines(processIds)
                .forEach(
                    id -> ProcessHandle.of(Long.parseLong(id)).ifPresent(ProcessHandle::destroy)));
    String wrapper =
        """
        echo >> "$0/starts"
        [ $1 = 0 ] || [ $1 = "$(wc -l < "$0/starts")" ] || exec python3 $2 $3
        env -u ISOFARM_EXPORT_NODE setsid python3 $2 $3 'unchecked=.*' overlap=garbage &
        echo $! >> "$0/foreign-pids"
        exec sleep 600
        """;
    return runScript(
        expectedCode,
        exported,
        List.of(
            "--",
            "sh",
            "-c",
            wrapper,
            directory.toString(),
            Integer.toString(takenStart),
            SERVER,
            "{port}"));
  }

  private String startServer(String option) throws Exception {
    Socket reservation = new Socket();
    resources.add(reservation);
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    String port = Integer.toString(reservation.getLocalPort());
    Process server = new ProcessBuilder("python3", SERVER, port, option).start();
    resources.add(() -> server.destroyForcibly().waitFor());
    // With --port, the script does not wait for the server's start.
    while (true) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), reservation.getLocalPort()).close();
        return port;
      } catch (ConnectException e) {
        assertThat(server.isAlive()).isTrue();
        Thread.sleep(10);
      }
    }
  }

  private static Case createErrorCase(String text, String maskedText) {
    return createFailureCase(
        OVERLAP + "-" + text,
        new TargetFailure.ErrorReply("the target answered a valid statement with -" + maskedText));
  }

  private static Case createFailureCase(String schedule, TargetFailure failure) {
    return createFailureCase(Cases.parseSteps(schedule), failure);
  }

  private static Case createFailureCase(List<Step> steps, TargetFailure failure) {
    Case template = Cases.createCase("a", Cases.WRITE_SKEW);
    return new Case(
        "a",
        "g1",
        template.origin(),
        new Counterexample(steps, failure),
        Label.WITNESSED,
        template.replays(),
        null,
        0,
        "");
  }

  private void assertExit(int expectedCode, Case exported, String... serverOptions)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of("--", "python3", SERVER, "{port}"));
    arguments.addAll(List.of(serverOptions));
    assertThat(runScript(expectedCode, exported, arguments))
        .contains(expectedCode == 3 ? "inconclusive: " : "reproduced: ");
  }

  /** Checks the exit code, and returns the output. */
  private String runScript(int expectedCode, Case exported, List<String> arguments)
      throws Exception {
    Path script =
        Files.writeString(directory.resolve("case.py"), ExportFormat.PYTHON.exportCase(exported));
    List<String> command =
        new ArrayList<>(List.of("python3", script.toString(), "--runs=2", "--timeout=3"));
    command.addAll(arguments);
    Path log = directory.resolve("output.txt");
    int exitCode =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    String output = Files.readString(log);
    assertThat(exitCode).as(output).isEqualTo(expectedCode);
    return output;
  }
}
