package isofarm.execution;

import static isofarm.execution.TestTargets.LONG_TIMEOUT;
import static isofarm.execution.TestTargets.createSpec;
import static isofarm.execution.TestTargets.createStandinSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.LocalReplayer;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.StandinCommand;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ExecutorTest {
  @TempDir Path workDirectory;

  private static StatementSource createSource(int transactionCount) {
    return new RandomTransactionSource(1, IsolationLevel.SERIALIZABLE, 8, 6, transactionCount);
  }

  private Executor executeRun(TargetSpec spec, StatementSource source) throws InterruptedException {
    try (Target target = Targets.openTarget(spec, workDirectory);
        Instance instance = target.startInstance()) {
      Executor executor = new Executor(instance, source);
      executor.executeAllSteps();
      return executor;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"serializable", "locking"})
  void oneSeedGivesOneScheduleDespiteJitter(String engine) throws Exception {
    List<Step> expected =
        executeRun(createStandinSpec("--engine " + engine), createSource(300)).getSteps();

    Executor executor =
        executeRun(
            createStandinSpec("--engine " + engine + " --jitter 20 --max-jitter 3ms"),
            createSource(300));

    assertThat(executor.getFailure()).isNull();
    assertThat(executor.getSteps()).isEqualTo(expected).hasSizeGreaterThan(600);
  }

  @Test
  void lockingScheduleHasBlockedStepsAndDeadlocksAndReplaysExactly() throws Exception {
    TargetSpec spec = createStandinSpec("--engine locking");
    List<Step> schedule = executeRun(spec, createSource(500)).getSteps();
    assertThat(schedule).anyMatch(Step::isBlocked).anyMatch(step -> Reply.isAborted(step.reply()));

    try (Target target = Targets.openTarget(spec, workDirectory);
        InstancePool pool = new InstancePool(target, 1);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      for (ReplayMode mode :
          List.of(ReplayMode.FRESH, ReplayMode.ACCELERATED, ReplayMode.ACCELERATED)) {
        Replay replay = replayer.replaySchedule(schedule, mode).get();
        assertThat(replay.steps()).isEqualTo(schedule);
        assertThat(replay.firstDivergentStep()).isEqualTo(-1);
      }
    }
  }

  @Test
  void pausingDoesNotChangeTheSchedule() throws Exception {
    TargetSpec spec = createStandinSpec("--engine locking");
    List<Step> expected = executeRun(spec, createSource(100)).getSteps();

    try (Target target = Targets.openTarget(spec, workDirectory);
        Instance instance = target.startInstance()) {
      Executor executor = new Executor(instance, createSource(100));
      int prefixesWithUnansweredSteps = 0;
      for (int stepCount = 7; executor.executeSteps(stepCount, LONG_TIMEOUT); stepCount += 7) {
        assertThat(executor.getSteps()).hasSize(stepCount);
        prefixesWithUnansweredSteps +=
            executor.getSteps().stream().anyMatch(step -> step.reply().equals(Reply.CLOSED))
                ? 1
                : 0;
      }
      assertThat(executor.getSteps()).isEqualTo(expected);
      assertThat(prefixesWithUnansweredSteps).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"waits=true", "waits=false"})
  void independentServerWhoseDeadlocksEndByLockTimeoutRunsToTheEnd(String property)
      throws Exception {
    Executor executor =
        executeRun(
            TestTargets.createThreadedSpec(LONG_TIMEOUT, property, "lockTimeoutMillis=300"),
            createSource(30));

    assertThat(executor.getFailure()).isNull();
    assertThat(executor.getSteps())
        .anyMatch(Step::isBlocked)
        .noneMatch(step -> step.reply().equals(Reply.CLOSED))
        .filteredOn(step -> step.request().verb() == Verb.BEGIN)
        .hasSize(30);
  }

  @Test
  void crashEndsTheRunAndKeepsItsSteps() throws Exception {
    Executor executor = executeRun(createStandinSpec("--crashes 1"), createSource(100_000));

    assertThat(executor.getFailure()).isInstanceOf(TargetFailure.Crash.class);
    assertThat(executor.getFailure().cause()).contains("exited with code 134");
    assertThat(executor.getSteps()).last().extracting(Step::reply).isEqualTo(Reply.CLOSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"waits", "none"})
  void hangEndsTheRunAfterTheStatementTimeout(String features) throws Exception {
    TargetSpec spec =
        createSpec(
            StandinCommand.build("--hangs", "5", "--features", features), Duration.ofSeconds(2));

    Executor executor = executeRun(spec, createSource(100_000));

    assertThat(executor.getFailure()).isInstanceOf(TargetFailure.Hang.class);
    assertThat(executor.getSteps()).isNotEmpty();
  }

  @Test
  void replyOfTheWrongTypeIsAnErrorReply() throws Exception {
    Executor executor =
        executeRun(
            TestTargets.createThreadedSpec(LONG_TIMEOUT, "waits=true", "defect=integer-put"),
            createSource(10));

    assertThat(executor.getFailure()).isInstanceOf(TargetFailure.ErrorReply.class);
    assertThat(executor.getFailure().cause()).contains("answered PUT", "expected +OK");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 GET x",
        "1 COMMIT",
        "1 RESUME",
        "1 YIELDS ON",
        "1 MAINTAIN gc",
        "1 BEGIN\n1 BEGIN",
        "1 BEGIN\n2 BEGIN linearizable",
        "1 BEGIN\n1 SCAN a b",
        "1 BEGIN\n1 DELETE x\n1 GET corrupt"
      })
  void errorReplyToAnInvalidStatementIsNoFailure(String script) throws Exception {
    Iterator<Step> steps = TestTargets.parseSteps(script).iterator();
    Executor executor =
        executeRun(
            TestTargets.createThreadedSpec(LONG_TIMEOUT, "waits=true"),
            new StatementSource() {
              @Override
              public Release chooseRelease() {
                Step step = steps.hasNext() ? steps.next() : null;
                return step == null ? null : new Release(step.session(), step.action());
              }

              @Override
              public void acceptReply(int session, Reply reply) {}
            });

    assertThat(executor.getSteps())
        .last()
        .extracting(Step::reply)
        .isInstanceOf(Reply.Failure.class);
    assertThat(executor.listFailures()).isEmpty();
  }

  @Test
  void droppedConnectionsAreRepliesAndTheRunGoesOn() throws Exception {
    Executor executor =
        executeRun(
            createStandinSpec("--engine locking --dropped-connections 5"), createSource(300));

    assertThat(executor.hasTerminalFailure()).isFalse();
    assertThat(executor.getSteps())
        .anyMatch(step -> step.reply().equals(Reply.CLOSED))
        .anyMatch(step -> step.session() > 8);
  }

  @Test
  void interruptStopsAWaitingExecutor() throws Exception {
    try (Target target =
            Targets.openTarget(createStandinSpec("--statement-delay 600s"), workDirectory);
        Instance instance = target.startInstance()) {
      Executor executor = new Executor(instance, createSource(1));
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
          .execute(Thread.currentThread()::interrupt);

      assertThatThrownBy(executor::executeAllSteps).isInstanceOf(InterruptedException.class);
    }
  }
}
