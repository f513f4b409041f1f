package isofarm.shrinker.slice;

import static java.util.Objects.requireNonNull;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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
  private final Replayer replayer;
  private final Schedule schedule;
  private @Nullable CompletableFuture<Replay> replay;

  SerialControl(ConsistencyModel model, Recording finding, Replayer replayer) {
    this.replayer = replayer;
    matcher = new FailureMatcher(model, finding, Criterion.OWN_PROOF);
    ScheduleEditor editor = RaceWindow.createEditor(finding.schedule());
    int stepCount = finding.schedule().countSteps();
    for (int index = STEPS_PER_SLEEP; index < stepCount; index += STEPS_PER_SLEEP) {
      editor.insertAfter(index, ScheduleEditor.createStep(0, new Action.Sleep(SLEEP_MILLIS)));
    }
    schedule = editor.buildSchedule();
  }

  /** Queues the replay, which takes as long as the run did, unless it is queued. */
  void startReplay() {
    if (replay == null) {
      replay = replayer.replaySchedule(schedule.getSteps(), ReplayMode.FRESH);
    }
  }

  /** Waits for the replay, and returns whether it has the finding's own proof. */
  boolean failsWithoutRace() throws InterruptedException {
    startReplay();
    try {
      return matcher.matchReplay(schedule, requireNonNull(replay).get()).isPresent();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof InvalidInputException
          || e.getCause() instanceof InconclusiveException) {
        return false; // The sandbox cannot serve the whole history, but has served a slice.
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    if (replay != null) {
      replay.cancel(false);
    }
  }
}
