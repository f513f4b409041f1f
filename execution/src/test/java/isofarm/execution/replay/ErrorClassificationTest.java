package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.config.Limit;
import isofarm.execution.Executor;
import isofarm.execution.LimitGuard;
import isofarm.execution.StatementSource;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which errors, unknown outcomes and delays are failures of the target. */
@Timeout(120)
class ErrorClassificationTest {
  private static final String TWO_COMMITS =
      "1 BEGIN\n1 PUT x 1\n1 COMMIT\n1 BEGIN\n1 PUT x 2\n1 PUT y 2\n1 DELETE z\n1 COMMIT";

  @TempDir Path directory;
  private Target target;
  private Instance instance;

  private void startServer(String mode, String targetKeys, String... campaignLines)
      throws Exception {
    Path script = Path.of(getClass().getResource("/error_server.py").toURI());
    String text =
        "target: {command: [python3, -S, '%s', '{port}', '%s', '%s'], %s}\nisolation: serializable\n%s"
            .formatted(
                script,
                mode,
                directory.resolve("starts"),
                targetKeys,
                String.join("\n", campaignLines));
    target =
        Targets.openTarget(
            CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text))
                .target(),
            directory);
    instance = target.startInstance();
  }

  @AfterEach
  void stopServer() {
    instance.close();
    target.close();
  }

  private Executor executeRun(String lines, Map<Limit, Long> guardedLimits)
      throws InterruptedException {
    StatementSource source =
        new ScheduleSource(TestTargets.parseSteps(lines), ReplayObserver.NONE, false);
    Executor executor = new Executor(instance, LimitGuard.guardSource(source, guardedLimits));
    executor.executeAllSteps();
    UnknownOutcomeCheck.checkRun(instance, executor, () -> {});
    return executor;
  }

  @ParameterizedTest
  @CsvSource({
    "multi-key-unknown, UNKNOWN no record ?, the target answered a valid statement with -UNKNOWN no record ?",
    "close-at-delete, CLOSED at DELETE, the target closed the connection at a valid delete",
    "rare-unknown, UNKNOWN no record ?,",
    "outage, UNKNOWN no record ?,"
  })
  void unknownOutcomeIsCountedAndFailsOnlyIfItReplays(String mode, String text, String cause)
      throws Exception {
    startServer(mode, "");
    Executor executor = executeRun(TWO_COMMITS, Map.of());
    assertThat(executor.getErrorCounts()).isEqualTo(Map.of(text, 1L));
    assertThat(executor.getFailure())
        .isEqualTo(cause == null ? null : new TargetFailure.ErrorReply(cause));
  }

  @ParameterizedTest
  @CsvSource({"multi-key-unknown, 1", "rare-unknown, 0"})
  void recordedOutcomeMustRecurToReproduce(String mode, int failureCount) throws Exception {
    startServer(mode, "");
    List<Step> schedule = TestTargets.parseSteps(TWO_COMMITS + " -> -UNKNOWN no record 17");
    Replay replay = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);
    assertThat(replay.steps()).isEqualTo(schedule);
    assertThat(replay.failures()).hasSize(failureCount);
  }

  /** Each fingerprint key gets its own findings and reductions. */
  @Test
  void numberThatDiffersInEachRunGivesFewKeys() throws Exception {
    startServer("id-ERR", "");
    Set<String> keys = new TreeSet<>();

    for (int index = 0; index < 40; index++) {
      String cause = executeRun("1 BEGIN\n1 COMMIT", Map.of()).getFailure().cause();
      keys.add(instance.getErrorTemplates().generalizeText("COMMIT", cause));
    }

    assertThat(keys).hasSizeLessThan(20);
  }

  @Test
  void idleTimeoutWithMessageIsNoFailure() throws Exception {
    startServer("idle-timeout", "");
    Executor executor = executeRun("1 BEGIN\n0 sleep 1500\n1 PUT x 1\n2 BEGIN", Map.of());
    assertThat(executor.getErrorCounts()).containsOnlyKeys("CLOSED at PUT");
    assertThat(instance.getUnknownOutcomeRates().getOutcomeCount()).isZero();
    assertThat(executor.listFailures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "COMMIT -ERR too large, , PUT k%d 1, 30, 0",
    "COMMIT -ERR too large, , PUT k%d 1, 2, 1",
    "COMMIT -ERR corrupt page, , PUT k%d 1, 30, 1",
    "COMMIT -ERR 2101, transaction_writes: 29, PUT k%d 1, 30, 0",
    "COMMIT -ERR too large, transaction_writes: 30, PUT k%d 1, 30, 1",
    "COMMIT -ERR 2103, value_bytes: 9, APPEND k %d, 10, 0",
    "COMMIT -ERR 2103, value_bytes: 10, APPEND k %d, 10, 1",
    "SCAN -ERR 2104, scan_rows: 2, PUT k%d 1, 3, 0",
    "SCAN -ERR 2104, scan_rows: 3, PUT k%d 1, 3, 1"
  })
  void errorBeyondLimitIsNoFailure(
      String mode, String limit, String write, int writeCount, int failureCount) throws Exception {
    startServer(mode, limit == null ? "" : "limits: {" + limit + "}");
    Executor executor = executeRun(formatTransaction(write, writeCount), Map.of());
    assertThat(executor.getErrorCounts()).hasSize(1);
    assertThat(executor.listFailures()).hasSize(failureCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "50, 0"})
  void byteLimitExcusesOnlyARangeDeleteThatCanExceedIt(int rowCount, int failureCount)
      throws Exception {
    startServer("DELETERANGE -ERR 2101", "limits: {transaction_bytes: 200}");
    String inserts =
        IntStream.range(0, rowCount)
            .mapToObj("1 BEGIN\n1 PUT k%d 1\n1 COMMIT\n"::formatted)
            .collect(Collectors.joining());

    Executor executor = executeRun(inserts + "1 BEGIN\n1 DELETERANGE a z", Map.of());

    assertThat(executor.listFailures()).hasSize(failureCount);
    assertThat(instance.getExcuses().takeCounts().containsKey(Excuse.ERROR_BEYOND_LIMIT))
        .isEqualTo(failureCount == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "SCAN -ERR 2104, scan_rows: 2, SCAN a z",
    "PUT -ERR key too large, '', PUT aKeyThatHasMoreThanThirtyTwoBytesInAll 1"
  })
  void limitRefusalBeforeAWaitForRecoveryIsNoHang(String mode, String limit, String operation)
      throws Exception {
    startServer(mode, "limits: {" + limit + "}", "faults: [kill]");
    String lines =
        "1 BEGIN;1 APPEND a 1;1 APPEND b 1;1 APPEND c 1;1 COMMIT;1 BEGIN;1 "
            + operation
            + ";0 await 1";

    Executor executor = executeRun(lines.replace(';', '\n'), Map.of());

    assertThat(executor.getErrorCounts()).hasSize(1);
    assertThat(executor.listFailures()).isEmpty();
  }

  @Test
  void codesOfLimitRefusalsDoNotReplaceAnErrorCode() throws Exception {
    startServer("short-keys-error", "limits: {key_bytes: 14}");
    String refusals =
        IntStream.range(15, 20)
            .mapToObj(length -> "\n1 GET " + "k".repeat(length))
            .collect(Collectors.joining());

    assertThat(
            executeRun(
                    "1 BEGIN\n1 DELETE x" + refusals.replace("\n", "\n1 ROLLBACK\n1 BEGIN\n"),
                    Map.of())
                .listFailures())
        .containsExactly(
            new TargetFailure.ErrorReply(
                "the target answered a valid statement with -ERR request failed (4100)"));
  }

  @Test
  void repetitionsStayWithinTheDeclaredKeyLength() throws Exception {
    startServer("short-keys-close", "limits: {key_bytes: 14}");

    assertThat(executeRun("2000 BEGIN\n2000 DELETE 123456789", Map.of()).listFailures())
        .containsExactly(
            new TargetFailure.ErrorReply("the target closed the connection at a valid delete"));
  }

  @ParameterizedTest
  @CsvSource({"'', ERR too many leaked pages", "'limits: {transaction_writes: 29}',"})
  void refusalOfALargeTransactionNeedsADeclaredLimit(String targetKeys, String undeclaredLimit)
      throws Exception {
    startServer("COMMIT -ERR too many leaked pages", targetKeys);

    Executor executor = executeRun(formatTransaction("PUT k%d 1", 30), Map.of());

    assertThat(executor.getUndeclaredLimit()).isEqualTo(undeclaredLimit);
  }

  @ParameterizedTest
  @CsvSource({
    "first-commit-timed-out, 30, , 0",
    "COMMIT -UNKNOWN transaction too large, 30, UNKNOWN transaction too large, 0",
    "COMMIT -UNKNOWN transaction too large, 1, , 1"
  })
  void unknownCommitThatNamesALimitIsToleratedIfItIsRare(
      String mode, int writeCount, String undeclaredLimit, int failureCount) throws Exception {
    startServer(mode, "");

    Executor executor = executeRun(formatTransaction("PUT k%d 1", writeCount), Map.of());

    assertThat(executor.getUndeclaredLimit()).isEqualTo(undeclaredLimit);
    assertThat(executor.listFailures()).hasSize(failureCount);
  }

  @Test
  void guardRollsBackAtDeclaredLimit() throws Exception {
    startServer("correct", "");
    Executor executor =
        executeRun("1 BEGIN\n1 PUT x 1\n1 GET x\n1 PUT y 1", Map.of(Limit.TRANSACTION_WRITES, 1L));
    assertThat(executor.getSteps())
        .extracting(step -> step.request().verb())
        .containsExactly(Verb.BEGIN, Verb.PUT, Verb.GET, Verb.ROLLBACK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow-commit", "slow-commit-with-waits"})
  void largeCommitMayExceedStatementTimeout(String mode) throws Exception {
    startServer(mode, "statement_timeout: 1s");
    Executor executor = executeRun(formatTransaction("PUT k%d 1", 700), Map.of());
    assertThat(executor.listFailures()).isEmpty();
    assertThat(executor.getSteps().get(executor.getStepCount() - 1).reply()).isEqualTo(Reply.OK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"full-disk", "full-disk-after-warning", "PUT -ERR No space left on device"})
  void messageOfAFullDiskExplainsNoFailure(String mode) throws Exception {
    startServer(mode, "");
    assertThat(executeRun(TWO_COMMITS, Map.of()).listFailures()).hasSize(1);
  }

  private static String formatTransaction(String write, int writeCount) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> "1 " + write.formatted(index))
        .collect(Collectors.joining("\n", "1 BEGIN\n", "\n1 SCAN a z\n1 COMMIT"));
  }

  /** Each run is too short to decide the lower rates alone. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          close DELETE 0.33                     | closed the connection at a valid delete
          close DELETE 0.1                      | closed the connection at a valid delete
          close DELETE 0.04                     | closed the connection at a valid delete
          close COMMIT 0.3                      | closed the connection at a valid commit
          close BEGIN 0.1                       | closed the connection at a valid begin
          close BEGIN,GET,PUT,DELETE,COMMIT 0.1 | closed the connection at a valid
          unknown COMMIT 0.3                    | answered a valid statement with -UNKNOWN
          """)
  void frequentUnknownOutcomeIsFailure(String mode, String cause) throws Exception {
    startServer(mode, "");

    assertThat(executeRunsUntilFailure(40))
        .isNotEmpty()
        .allSatisfy(failure -> assertThat(failure.cause()).contains(cause));
  }

  @Test
  @ExpectedToFail(value = "known-14", withExceptions = AssertionError.class)
  void defectThatLeavesEachTwentiethCommitUnknownIsFailure() throws Exception {
    startServer("unknown COMMIT 0.05", "");

    assertThat(executeRunsUntilFailure(40)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close BEGIN,GET,PUT,DELETE,COMMIT 0.01", "unknown COMMIT 0.1"})
  void toleratedRateOfUnknownOutcomesIsNoFailure(String mode) throws Exception {
    startServer(mode, "");

    assertThat(executeRunsUntilFailure(40)).isEmpty();
    assertThat(instance.getUnknownOutcomeRates().getOutcomeCount()).isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({"close-first-delete-after-pause, 0", "close-every-3, 1"})
  void connectionThatAFaultLeftStaleMayClose(String mode, int failureCount) throws Exception {
    startServer(mode, "", "faults: [pause]");
    String transactions = "1 BEGIN\n1 DELETE x\n1 COMMIT\n".repeat(6);

    Executor executor =
        executeRun(
            ("0 pause 1\n0 resume 1\n0 await 1\n" + transactions).repeat(30).strip(), Map.of());

    assertThat(executor.getErrorCounts().get("CLOSED at DELETE")).isGreaterThanOrEqualTo(20);
    assertThat(executor.listFailures()).hasSize(failureCount);
  }

  private List<TargetFailure> executeRunsUntilFailure(int runCount) throws InterruptedException {
    String transactions = "1 BEGIN\n1 GET x\n1 PUT x 1\n1 DELETE y\n1 COMMIT\n".repeat(50).strip();
    for (int run = 0; run < runCount; run++) {
      Executor executor = executeRun(transactions, Map.of());
      if (!executor.listFailures().isEmpty()) {
        return executor.listFailures();
      }
      instance.close();
      instance = target.startInstance();
    }
    return List.of();
  }

  @Test
  void replayInANewProcessMeasuresTheRateOfARecordedOutcome() throws Exception {
    startServer("close-every-25", "");
    List<Step> schedule = TestTargets.parseSteps("1 BEGIN\n1 DELETE x -> -CLOSED");

    assertThat(ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).failures())
        .containsExactly(
            new TargetFailure.ErrorReply("the target closed the connection at a valid delete"));
  }

  @Test
  void blockIsRepeatedUntilItsOwnStatementClosesTheConnection() throws Exception {
    startServer("close GET,PUT,DELETE 0.3", "");
    RaceBlock block =
        new RaceBlock(
            TestTargets.parseSteps("1 BEGIN\n1 GET x\n1 PUT x 1\n1 DELETE x -> -CLOSED"),
            new Action.Repeat(1000, 1, 0));

    assertThat(
            ScheduleReplay.replaySchedule(instance, block.toSchedule(), ReplayObserver.NONE)
                .failures())
        .contains(TargetFailure.ErrorReply.forClosedConnection(Verb.DELETE));
  }

  @Test
  void sessionsKeepTheirConnectionsAfterARefusedReset() throws Exception {
    startServer("close-with-reset", "", "faults: [kill]");

    Executor executor =
        executeRun("1 BEGIN\n2 BEGIN\n2 ROLLBACK\n1 PUT x 1\n1 COMMIT\n0 clear\n2 BEGIN", Map.of());

    assertThat(executor.getErrorCounts()).containsOnlyKeys("CLOSED at COMMIT");
  }

  @ParameterizedTest
  @CsvSource({"snapshot, 0", "serializable, 1"})
  void refusalIsExcusedOnlyForALevelThatWasNeverAccepted(String level, int failureCount)
      throws Exception {
    startServer("one-begin", "");

    Executor executor = executeRun("1 BEGIN\n2 BEGIN " + level, Map.of());

    assertThat(executor.listFailures()).hasSize(failureCount);
    assertThat(instance.getExcuses().takeCounts())
        .isEqualTo(failureCount == 0 ? Map.of(Excuse.REFUSED_LEVEL, 1L) : Map.of());
  }

  @ParameterizedTest
  @CsvSource({"snapshot, 0", "serializable, 1"})
  void refusalIsFailureOnceItsLevelIsAccepted(String laterLevel, int failureCount)
      throws Exception {
    startServer("first-begin-fails", "");

    assertThat(executeRun("1 BEGIN\n2 BEGIN " + laterLevel, Map.of()).listFailures())
        .hasSize(failureCount);
  }

  @Test
  void rareUnknownOutcomeIsCountedAsExcused() throws Exception {
    startServer("rare-unknown", "");

    assertThat(executeRun(TWO_COMMITS, Map.of()).listFailures()).isEmpty();
    assertThat(instance.getExcuses().takeCounts()).containsOnlyKeys(Excuse.RARE_UNKNOWN_OUTCOME);
  }

  @Test
  void connectionsThatACrashClosesAreNotCounted() throws Exception {
    startServer("crash-after-warning", "");

    executeRun(TWO_COMMITS, Map.of());

    assertThat(instance.getUnknownOutcomeRates().getOutcomeCount()).isZero();
  }

  @Test
  void fullDiskMessageOfTheStartExplainsNoCrash() throws Exception {
    startServer("crash-after-warning", "");

    assertThat(executeRun(TWO_COMMITS, Map.of()).listFailures())
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNKNOWN", "ERR"})
  void transactionIdInAnErrorIsNoCode(String prefix) throws Exception {
    startServer("id-" + prefix, "");

    assertThat(executeRun((TWO_COMMITS + "\n").repeat(3).strip(), Map.of()).listFailures())
        .containsExactly(
            new TargetFailure.ErrorReply(
                "the target answered a valid statement with -" + prefix + " commit failed (?)"));
  }

  @Test
  void crashInRepetitionIsFailure() throws Exception {
    startServer("crash-after-unknown", "");

    assertThat(executeRun(TWO_COMMITS, Map.of()).listFailures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 5"));
  }

  @Test
  void repeatedLargeGarbageEndsTheRun() throws Exception {
    startServer("garbage", "");

    Executor executor = executeRun("1 BEGIN" + "\n1 GET x".repeat(20), Map.of());

    assertThat(executor.getFailure()).isInstanceOf(TargetFailure.ErrorReply.class);
    assertThat(executor.getStepCount()).isLessThan(10);
  }

  @Test
  void idleTimeoutBesideSlowStatementIsNoFailure() throws Exception {
    startServer("idle-timeout-with-waits", "");

    Executor executor = executeRun("1 BEGIN\n2 BEGIN\n2 GET y\n2 COMMIT\n1 PUT x 1", Map.of());

    assertThat(executor.getErrorCounts()).containsKey("CLOSED at PUT");
    assertThat(executor.listFailures()).isEmpty();
  }

  @Test
  void connectionThatASlowStatementClosesIsFailure() throws Exception {
    startServer("slow-read-closes-others-with-waits", "");

    Executor executor = executeRun("1 BEGIN\n2 BEGIN\n2 GET y\n2 COMMIT\n1 PUT x 1", Map.of());

    assertThat(executor.listFailures())
        .containsExactly(
            new TargetFailure.ErrorReply("the target closed the connection at a valid put"));
  }

  @ParameterizedTest
  @CsvSource({
    "1 PUT y examplepassword, {secret:DB_PASSWORD}",
    "1 PUT x example, {secret:DB_PASSWORD}",
    "1 PUT x examplepassword, examplepassword",
    "1 PUT x example;1 APPEND x password, examplepassword"
  })
  void returnedSecretIsMaskedUnlessTheRunWroteIt(String writes, String expectedValue)
      throws Exception {
    startServer("return-secret", "env: {DB_PASSWORD: examplepassword}");

    List<Step> steps =
        executeRun(("1 BEGIN;" + writes + ";1 GET x;1 SCAN a z").replace(';', '\n'), Map.of())
            .getSteps();

    assertThat(steps)
        .extracting(Step::reply)
        .endsWith(
            new Reply.Value(expectedValue),
            new Reply.Rows(List.of("{secret:DB_PASSWORD}", "1", "x", expectedValue)));
  }

  @Test
  void secretInAnErrorReplyIsMasked() throws Exception {
    startServer(
        "PUT -ERR cannot log in with examplepassword", "env: {DB_PASSWORD: examplepassword}");

    Executor executor = executeRun(TWO_COMMITS, Map.of());

    assertThat(executor.getErrorCounts().keySet()).containsExactly("ERR cannot log in with ?");
    assertThat(executor.getSteps())
        .extracting(Step::reply)
        .contains(new Reply.Failure("ERR cannot log in with {secret:DB_PASSWORD}"));
  }
}
