package isofarm.worker.triage;

import isofarm.history.step.Step;
import isofarm.shrinker.trial.RunComparison;
import isofarm.worker.build.SlotReplays;
import isofarm.worker.task.HeldTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a baseline that hangs or is slow in long histories from taking the time of triage.
 * Thread-safe.
 */
final class RunReplayLimit {
  /** A replay reports no progress, so it must end well within the progress timeout. */
  private static final int MAX_STEP_COUNT = 200_000;

  private static final int MIN_STEP_COUNT = 1_000;

  /** A replay can lack the batches of fuzzing. */
  private static final int REPLAY_TO_FUZZING_RATIO = 2;

  /** Allows for the warm-up of the baseline. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);

  /** A timeout divides the limit by this, and each finished replay adds one such part. */
  private static final int DIVISOR = 4;

  private final AtomicInteger stepCount = new AtomicInteger(MAX_STEP_COUNT);

  int getStepCount() {
    return stepCount.get();
  }

  /** Returns null if the baseline takes much longer for {@code steps} than their fuzzing did. */
  @Nullable RunComparison replayRun(
      SlotReplays replays, String waivedId, List<Step> steps, long nanosPerStatement)
      throws InterruptedException {
    HeldTask timeout =
        HeldTask.createWithTimeout(
            MIN_TIMEOUT
                .plus(replays.getStartTime())
                .plusNanos(REPLAY_TO_FUZZING_RATIO * nanosPerStatement * steps.size()));
    timeout.allowInterrupts();
    try {
      RunComparison comparison = replays.replayRun(waivedId, steps);
      stepCount.updateAndGet(count -> Math.min(MAX_STEP_COUNT, count + count / DIVISOR));
      return comparison;
    } catch (InterruptedException | RuntimeException e) {
      if (!timeout.isEnding()) {
        throw e;
      }
      stepCount.accumulateAndGet(Math.max(MIN_STEP_COUNT, steps.size() / DIVISOR), Math::min);
      return null;
    } finally {
      timeout.forbidInterrupts();
    }
  }
}
