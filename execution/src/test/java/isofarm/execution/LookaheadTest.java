package isofarm.execution;

import static isofarm.execution.TestTargets.createStandinSpec;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.IsolationLevel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.StandinCommand;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class LookaheadTest {
  private static final int TRANSACTION_COUNT = 600;

  @ParameterizedTest
  @ValueSource(strings = {"serializable", "locking"})
  void runIsSameBatchedUnbatchedAndReplayed(String engine) throws Exception {
    try (Target target = openStandin("--engine " + engine);
        Instance instance = target.startInstance()) {
      List<Step> batched = executeRun(target, true, TRANSACTION_COUNT).getSteps();

      assertThat(batched).anyMatch(step -> Reply.isAborted(step.reply()));
      assertThat(executeRun(target, false, TRANSACTION_COUNT).getSteps()).isEqualTo(batched);
      assertThat(ScheduleReplay.replaySchedule(instance, batched, ReplayObserver.NONE).steps())
          .isEqualTo(batched);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"serializable", "locking"})
  void divergingReplayIsSameBatchedAndUnbatched(String engine) throws Exception {
    try (Target target = openStandin("--engine " + engine);
        Instance instance = target.startInstance()) {
      List<Step> recorded = executeRun(target, true, 60).getSteps();
      for (int removedIndex = 0; removedIndex < 100; removedIndex++) {
        // Below 140 steps no transaction is retried, so no repair falls inside a batch.
        List<Step> schedule = new ArrayList<>(recorded.subList(removedIndex, removedIndex + 130));
        schedule.remove(removedIndex);
        Replay single = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);
        assertThat(instance.resetData()).isTrue();
        Replay batched =
            ScheduleReplay.replayInBatches(instance, schedule, AdaptiveTimeout.forSingleRun());
        assertThat(instance.resetData()).isTrue();

        assertThat(batched.steps()).isEqualTo(single.steps());
      }
    }
  }

  @Test
  void sendsOnlyValidStatementsDespiteUnpredictableReplies() throws Exception {
    try (Target target =
        openStandin(
            "--engine locking --timer-aborts 2 --jitter 2 --unknown-commits 2 --dropped-connections 0.5")) {
      Executor executor = executeRun(target, true, TRANSACTION_COUNT);

      assertThat(executor.listFailures()).isEmpty();
      assertThat(executor.getSteps())
          .noneMatch(
              step -> step.reply() instanceof Reply.Failure error && error.text().startsWith("ERR"))
          .filteredOn(step -> step.hasVerb(Verb.BEGIN))
          .hasSizeGreaterThan(TRANSACTION_COUNT / 2);
    }
  }

  @Test
  void recordsStepsOfBatchInWhichTargetCrashes() throws Exception {
    try (Target target = openStandin("--engine serializable --crashes 0.05")) {
      Executor executor = executeRun(target, true, Integer.MAX_VALUE);
      Reply lastReply = executor.getSteps().get(executor.getStepCount() - 1).reply();

      assertThat(executor.getFailure()).isInstanceOf(TargetFailure.Crash.class);
      assertThat(lastReply).isEqualTo(new Reply.Failure("UNKNOWN the batch got no reply"));
    }
  }

  @Test
  void hangHasSameSignatureBatchedAndUnbatched() throws Exception {
    try (Target target =
        Targets.openTemporaryTarget(
            TestTargets.createSpec(StandinCommand.build("--hangs", "1"), Duration.ofSeconds(2)))) {
      assertThat(executeRun(target, true, Integer.MAX_VALUE).getFailure())
          .isInstanceOf(TargetFailure.Hang.class)
          .isEqualTo(executeRun(target, false, Integer.MAX_VALUE).getFailure());
    }
  }

  @Test
  void disconnectCancelsUnpredictedWait() {
    Queue<Release> releases = new ArrayDeque<>();
    List<Reply> replies = new ArrayList<>();
    StatementSource generator =
        new StatementSource() {
          @Override
          public @Nullable Release chooseRelease() {
            return releases.poll();
          }

          @Override
          public void acceptReply(int session, Reply reply) {
            replies.add(reply);
          }
        };
    Lookahead lookahead = new Lookahead(generator, false);
    Release put = new Release(1, new Request(Verb.PUT, "k", "1"));
    // Trains the predictor until it assumes a PUT, which then gets no reply.
    for (int count = 0; count < 20; count++) {
      releases.add(put);
      assertThat(lookahead.chooseRelease()).isEqualTo(put);
      if (replies.size() > count) {
        break;
      }
      lookahead.acceptReply(1, Reply.OK);
    }
    Release disconnect = new Release(1, new Action.Disconnect());
    releases.addAll(List.of(put, disconnect));

    assertThat(lookahead.chooseRelease()).isEqualTo(disconnect);
    lookahead.acceptReply(1, Reply.CLOSED);
    assertThat(lookahead.chooseRelease()).isNull();
    assertThat(replies).endsWith(Reply.OK, Reply.CLOSED);
  }

  private static Target openStandin(String arguments) throws Exception {
    return Targets.openTemporaryTarget(createStandinSpec(arguments));
  }

  private static Executor executeRun(Target target, boolean sendsBatches, int transactionCount)
      throws InterruptedException {
    StatementSource source =
        new RandomTransactionSource(1, IsolationLevel.SERIALIZABLE, 8, 24, transactionCount);
    try (Instance instance = target.startInstance()) {
      Executor executor = new Executor(instance, new Lookahead(source, sendsBatches));
      executor.executeAllSteps();
      return executor;
    }
  }
}
