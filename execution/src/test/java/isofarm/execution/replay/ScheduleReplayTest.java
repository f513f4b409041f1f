package isofarm.execution.replay;

import static isofarm.execution.TestTargets.LONG_TIMEOUT;
import static isofarm.execution.TestTargets.createStandinSpec;
import static isofarm.execution.TestTargets.parseSteps;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.execution.Executor;
import isofarm.execution.RandomTransactionSource;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ScheduleReplayTest {
  private static final String WAKE_UP_CHAIN =
      """
      1 BEGIN
      2 BEGIN
      3 BEGIN
      1 PUT x 1
      2 PUT x 2 ~2
      3 GET x -> 2 ~2
      1 COMMIT
      2 COMMIT
      3 COMMIT
      """;

  private static final String DEADLOCK =
      """
      1 BEGIN
      2 BEGIN
      1 PUT x 1
      2 PUT y 2
      1 PUT y 3
      2 PUT x 4
      """;

  @TempDir Path workDirectory;
  private Map<Excuse, Long> excuseCounts;

  private Replay replaySteps(TargetSpec spec, List<Step> schedule) throws InterruptedException {
    try (Target target = Targets.openTarget(spec, workDirectory);
        Instance instance = target.startInstance()) {
      Replay replay = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);
      excuseCounts = instance.getExcuses().takeCounts();
      return replay;
    }
  }

  /** Also checks that the recorded steps need no repair when they are replayed in turn. */
  private Replay replayOnStandin(String arguments, String schedule) throws InterruptedException {
    Replay replay = replaySteps(createStandinSpec(arguments), parseSteps(schedule));
    Replay second = replaySteps(createStandinSpec(arguments), replay.steps());
    assertThat(second.steps()).isEqualTo(replay.steps());
    assertThat(second.firstDivergentStep()).isEqualTo(-1);
    return replay;
  }

  @ParameterizedTest
  @CsvSource({
    "waits=true,delayMillis=0",
    "waits=true,delayMillis=20",
    "waits=false,delayMillis=0",
    "waits=false,delayMillis=20"
  })
  void independentServerReplaysAChainOfWakeUps(String waits, String delay) throws Exception {
    Replay replay =
        replaySteps(
            TestTargets.createThreadedSpec(LONG_TIMEOUT, waits, delay), parseSteps(WAKE_UP_CHAIN));

    assertThat(replay.steps()).isEqualTo(parseSteps(WAKE_UP_CHAIN));
    assertThat(replay.firstDivergentStep()).isEqualTo(-1);
  }

  @Test
  void waitForCycleIsNotQuiescentUntilTheLockTimeoutEndsIt() throws Exception {
    Replay replay =
        replaySteps(
            TestTargets.createThreadedSpec(LONG_TIMEOUT, "waits=true", "lockTimeoutMillis=1000"),
            parseSteps(DEADLOCK + "3 BEGIN"));

    assertThat(replay.steps().subList(4, 6)).anyMatch(step -> Reply.isAborted(step.reply()));
    assertThat(replay.steps().get(5).delay()).isZero();
  }

  @Test
  void deadlockThatTheTargetNeverResolvesIsCancelledInsteadOfWaitingForever() throws Exception {
    Replay replay =
        replaySteps(
            TestTargets.createThreadedSpec(Duration.ofSeconds(2), "waits=true"),
            parseSteps(DEADLOCK));

    // This server's blocked threads do not notice a closed connection, so the other waiter hangs.
    assertThat(replay.steps().get(5).reply()).isEqualTo(Reply.CLOSED);
    assertThat(replay.failure().cause()).contains("did not answer PUT");
  }

  @Test
  void deadlockWithLaterWaitersIsNoHangOnATargetWithoutWaits() throws Exception {
    Replay replay =
        replaySteps(
            TestTargets.createThreadedSpec(Duration.ofSeconds(3), "noticesClose=true"),
            parseSteps(DEADLOCK + "3 BEGIN\n3 GET x\n4 BEGIN\n4 GET x\n1 COMMIT"));

    assertThat(replay.failures()).isEmpty();
    assertThat(replay.steps()).endsWith(parseSteps("1 COMMIT").get(0));
    assertThat(excuseCounts).containsKey(Excuse.CANCELLED_WAIT);
  }

  @Test
  void stepsOfANewlyBlockedSessionWaitWhileOthersGoOn() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine locking",
            """
        1 BEGIN
        2 BEGIN
        1 PUT x 1
        2 PUT x 2
        2 COMMIT
        1 COMMIT
        """);

    assertThat(replay.sourceIndexes()).containsExactly(0, 1, 2, 3, 5, 4);
    assertThat(replay.firstDivergentStep()).isEqualTo(3);
  }

  @Test
  void holderThatNeverEndsIsRolledBack() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine locking",
            """
        1 BEGIN
        2 BEGIN
        1 PUT x 1
        2 GET x -> 1 ~9
        2 COMMIT
        """);

    assertThat(replay.steps().subList(3, 6))
        .isEqualTo(parseSteps("2 GET x -> nil ~1\n1 ROLLBACK\n2 COMMIT"));
    assertThat(replay.sourceIndexes()).containsExactly(0, 1, 2, 3, -1, 4);
  }

  @Test
  void restOfANewlyAbortedTransactionIsSkipped() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine locking",
            DEADLOCK + "1 COMMIT\n2 GET y\n2 COMMIT\n2 BEGIN\n2 GET x\n2 COMMIT");

    assertThat(Reply.isAborted(replay.steps().get(5).reply())).isTrue();
    assertThat(replay.sourceIndexes()).containsExactly(0, 1, 2, 3, 4, 5, 6, 9, 10, 11);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-ABORTED timer", "-CLOSED"})
  void transactionThatEndedInTheRecordingReleasesItsLocksAtTheSameStep(String recordedReply)
      throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine locking",
            "1 BEGIN\n1 PUT x 1 -> " + recordedReply + "\n2 BEGIN\n2 GET x -> nil\n2 COMMIT");

    assertThat(replay.steps())
        .isEqualTo(parseSteps("1 BEGIN\n1 PUT x 1\n1 ROLLBACK\n2 BEGIN\n2 GET x -> nil\n2 COMMIT"));
    assertThat(replay.firstDivergentStep()).isEqualTo(1);
  }

  @Test
  void errorIsFollowedByRollback() throws Exception {
    Replay replay =
        replayOnStandin(
            "--features none", "1 BEGIN\n1 DELETE x\n1 PUT x 1\n1 COMMIT\n1 BEGIN\n1 COMMIT");

    assertThat(replay.sourceIndexes()).containsExactly(0, 1, -1, 4, 5);
    assertThat(replay.failures()).as("DELETE needs a feature that the target lacks").isEmpty();
    assertThat(replay.steps().get(2).request()).isEqualTo(Request.ROLLBACK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"waits", "none"})
  void disconnectCancelsABlockedStatementAndReleasesLocks(String features) throws Exception {
    String schedule =
        """
        1 connect 1
        1 BEGIN
        2 BEGIN
        3 BEGIN
        1 PUT x 1
        2 PUT x 2 -> -CLOSED ~2
        0 sleep 5
        2 disconnect
        3 GET x -> nil ~1
        1 disconnect
        3 COMMIT
        """;

    assertThat(replayOnStandin("--engine locking --features " + features, schedule).steps())
        .isEqualTo(parseSteps(schedule));
  }

  @Test
  void disconnectFollowsAStatementThatNoLongerBlocksAndItsSessionReconnects() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine locking",
            "1 BEGIN\n1 PUT x 1 -> -CLOSED ~1\n1 disconnect\n1 COMMIT\n1 BEGIN\n1 GET x");

    assertThat(replay.steps())
        .isEqualTo(parseSteps("1 BEGIN\n1 PUT x 1\n1 disconnect\n2 BEGIN\n2 GET x -> nil"));
  }

  @Test
  void sleepLetsALockTimeoutExpire() throws Exception {
    List<Step> schedule =
        parseSteps(
            "1 BEGIN\n2 BEGIN\n1 PUT x 1\n2 GET x -> -ABORTED lock timeout ~1\n0 sleep 3000\n1 COMMIT");
    TargetSpec spec =
        TestTargets.createThreadedSpec(LONG_TIMEOUT, "waits=true", "lockTimeoutMillis=1500");

    assertThat(replaySteps(spec, schedule).steps()).isEqualTo(schedule);
  }

  @Test
  void errorRepliesToValidStatementsAreOneFailureAndTheReplayContinues() throws Exception {
    Replay replay =
        replaySteps(
            TestTargets.createThreadedSpec(LONG_TIMEOUT),
            parseSteps("1 BEGIN\n1 GET corrupt1\n2 BEGIN\n2 PUT corrupt2 1\n3 BEGIN\n3 COMMIT"));

    assertThat(replay.failures())
        .containsExactly(
            new TargetFailure.ErrorReply(
                "the target answered a valid statement with -ERR checksum mismatch in page ?"));
    assertThat(replay.isComplete()).isTrue();
    assertThat(replay.steps()).endsWith(parseSteps("3 COMMIT").get(0));
  }

  @Test
  void reusedInstanceWithoutResetShowsNoKeyOfAPackedSchedule() throws Exception {
    try (Target target =
            Targets.openTarget(TestTargets.createThreadedSpec(LONG_TIMEOUT), workDirectory);
        Instance instance = target.startInstance()) {
      String packedKey = "_1_x";
      ScheduleReplay.replaySchedule(
          instance,
          parseSteps("1 BEGIN\n1 PUT " + packedKey + " 1\n1 COMMIT"),
          ReplayObserver.NONE);
      List<Step> read = parseSteps("1 BEGIN\n1 GET x -> nil");

      assertThat(instance.resetData()).isTrue();
      assertThat(ScheduleReplay.replaySchedule(instance, read, ReplayObserver.NONE).steps())
          .isEqualTo(read);
    }
  }

  @Test
  void surplusResumeIsDropped() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine serializable", "1 BEGIN\n1 PUT x 1 -> +YIELD p\n1 RESUME\n1 COMMIT");

    assertThat(replay.steps()).isEqualTo(parseSteps("1 BEGIN\n1 PUT x 1\n1 COMMIT"));
  }

  @Test
  void pausedStatementIsFinished() throws Exception {
    Replay replay =
        replayOnStandin(
            "--engine serializable",
            "1 YIELDS ON\n1 BEGIN\n1 PUT x 1\n1 COMMIT\n2 BEGIN\n2 GET x -> 1");

    assertThat(replay.steps()).anyMatch(step -> step.request().equals(Request.RESUME));
    assertThat(replay.steps()).last().extracting(Step::reply).isEqualTo(new Reply.Value("1"));
  }

  @Test
  void racedStepsAreOutstandingTogether() throws Exception {
    String schedule = "1 BEGIN\n2 BEGIN\n1 PUT x 1 ~1 &\n2 PUT y 2\n1 COMMIT ~1 &\n2 COMMIT";

    assertThat(replayOnStandin("--engine locking", schedule).steps())
        .isEqualTo(parseSteps(schedule));
  }

  @Test
  void raceEndsWhereItsPartnerWasRemoved() throws Exception {
    Replay replay = replayOnStandin("--engine locking", "1 BEGIN\n1 PUT x 1 ~1 &\n1 COMMIT ~1 &");

    assertThat(replay.steps()).isEqualTo(parseSteps("1 BEGIN\n1 PUT x 1\n1 COMMIT"));
  }

  @Test
  void blockStartsNoSecondRaceAfterABlockedStatement() throws Exception {
    List<Step> steps =
        parseSteps(
            """
            1 BEGIN
            2 BEGIN
            3 BEGIN
            1 PUT x 1
            1 PUT y 2 &
            2 PUT x 3 &
            2 COMMIT &
            3 PUT z 4 &
            1 COMMIT
            3 COMMIT
            """);
    // A statement that replies before the next one is sent is not recorded as raced.
    RaceBlock block = new RaceBlock(steps, new Action.Repeat(500, 1, 0));

    Replay replay = replaySteps(createStandinSpec("--engine locking"), block.toSchedule());

    assertThat(replay.listTraces())
        .flatMap(trace -> trace.replay().steps())
        .filteredOn(Step::raced)
        .extracting(Step::session)
        .containsOnly(1);
  }

  @Test
  void sessionThatLosesItsConnectionContinuesUnderANewNumber() throws Exception {
    Replay replay =
        replaySteps(
            createStandinSpec("--dropped-connections 20"),
            parseSteps("1 YIELDS ON\n" + "1 BEGIN\n1 GET x\n1 COMMIT\n".repeat(100)));

    assertThat(replay.failure()).isNull();
    assertThat(replay.steps()).filteredOn(step -> step.request().verb() == Verb.BEGIN).hasSize(100);
    assertThat(replay.steps())
        .filteredOn(step -> step.session() == 2)
        .first()
        .extracting(Step::request)
        .isEqualTo(Request.YIELDS_ON);
  }

  @Test
  void randomSubsetsOfARecordingReplayToValidRepeatableSchedules() throws Exception {
    SplittableRandom random = new SplittableRandom(7);
    try (Target target = Targets.openTarget(createStandinSpec("--engine locking"), workDirectory);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      Instance instance = pool.acquireFreshInstance();
      Executor executor =
          new Executor(
              instance, new RandomTransactionSource(2, IsolationLevel.SERIALIZABLE, 5, 3, 25));
      executor.executeAllSteps();
      pool.releaseInstance(instance);
      for (int trial = 0; trial < 100; trial++) {
        List<Step> subset =
            executor.getSteps().stream().filter(step -> random.nextInt(6) > 0).toList();

        Replay replay = replayer.replaySchedule(subset, ReplayMode.ACCELERATED).get();
        Replay second = replayer.replaySchedule(replay.steps(), ReplayMode.ACCELERATED).get();

        assertThat(replay.steps())
            .as("trial %d", trial)
            .allMatch(
                step -> !(step.reply() instanceof Reply.Failure) || Reply.isAborted(step.reply()));
        assertThat(Traces.areEqual(second.steps(), replay.steps())).as("trial %d", trial).isTrue();
        assertThat(second.sourceIndexes())
            .isEqualTo(IntStream.range(0, replay.steps().size()).toArray());
      }
    }
  }

  @Test
  void largeReplyIsAFailureUnlessAsMuchWasWritten() throws Exception {
    String value = "v".repeat(2 << 20);
    List<Step> schedule = parseSteps("1 BEGIN\n1 GET x\n1 GET huge\n1 COMMIT");
    schedule.add(1, new Step(1, new Request(Verb.PUT, "x", value), Reply.OK, 0));

    Replay replay = replaySteps(TestTargets.createThreadedSpec(LONG_TIMEOUT), schedule);

    assertThat(replay.failure().cause()).contains("reply of over 1 MiB");
    assertThat(replay.steps())
        .extracting(Step::reply)
        .containsExactly(Reply.OK, Reply.OK, new Reply.Value(value), Reply.CLOSED);
  }
}
