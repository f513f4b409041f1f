package isofarm.shrinker.slice;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * One replay of a native history in the sandbox, with its timers but without a race. If that fails,
 * the bug needs the history's volume, and a race of the same build must not take its place. A
 * native replay cannot tell, since a wide race recurs at the same statement.
 */
final class SerialControl implements AutoCloseable {
  /** With these, virtual time passes about as fast as real time did in the native run. */
  private static final int STEPS_PER_SLEEP = 2_500;

  private static final int SLEEP_MILLIS = 500;

  private final FailureMatcher matcher;
  private final Schedule schedule;
  private final CompletableFuture<Replay> replay;
  private @Nullable Boolean hasOwnProof;

  /** Queues the replay, which takes as long as the run did. A block is replayed once. */
  SerialControl(ConsistencyModel model, Recording finding, Replayer replayer) {
    matcher = new FailureMatcher(model, finding, Criterion.OWN_PROOF);
    Schedule history =
        finding.schedule().removeSteps(step -> step.action() instanceof Action.Repeat);
    ScheduleEditor editor = RaceWindow.createEditor(history);
    for (int index = STEPS_PER_SLEEP; index < history.countSteps(); index += STEPS_PER_SLEEP) {
      editor.insertAfter(index, ScheduleEditor.createStep(0, new Action.Sleep(SLEEP_MILLIS)));
    }
    schedule = editor.buildSchedule();
    replay = replayer.replaySchedule(schedule.getSteps(), ReplayMode.FRESH);
  }

  /** Returns whether the replay has ended, and has the finding's own proof. */
  boolean hasFailed() {
    if (hasOwnProof == null && replay.isDone()) {
      hasOwnProof = findReplay().flatMap(each -> matcher.matchReplay(schedule, each)).isPresent();
    }
    return hasOwnProof != null && hasOwnProof;
  }

  /** Waits for the replay, and returns {@link #hasFailed}. */
  boolean awaitFailure() throws InterruptedException {
    awaitEnd();
    return hasFailed();
  }

  /** Waits for the replay, and returns whether it has a stale read of the finding's proof. */
  boolean awaitStaleRead(ObservationMatcher observations) throws InterruptedException {
    awaitEnd();
    return findReplay().map(schedule::mapReplay).stream()
        .flatMap(observations::streamRepeatedStaleReads)
        .findAny()
        .isPresent();
  }

  private void awaitEnd() throws InterruptedException {
    CountDownLatch end = new CountDownLatch(1);
    var unused = replay.whenComplete((result, exception) -> end.countDown());
    end.await();
  }

  private Optional<Replay> findReplay() {
    try {
      return Optional.of(replay.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof InvalidInputException
          || e.getCause() instanceof InconclusiveException) {
        // The sandbox cannot serve the whole history, but may serve a slice.
        return Optional.empty();
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    replay.cancel(false);
  }
}
