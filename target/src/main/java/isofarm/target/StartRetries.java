package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.history.run.Excuse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a failed start of a target. */
final class StartRetries {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartRetries.class);

  /** If a third of the starts fail, a job of 5,000 starts exceeds this once in 100 runs. */
  private static final int MAX_ATTEMPT_COUNT = 12;

  /** These attempts are made even if they take longer than {@code start_timeout} in total. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  /** The attempts, within {@code start_timeout}, for a target that has never started. */
  private static final int FIRST_START_ATTEMPT_COUNT = 3;

  private StartRetries() {}

  /** Throws the exception of the last attempt if no attempt succeeds. */
  static Instance startInstance(Target target, @Nullable StartSeed seed)
      throws InterruptedException {
    if (seed != null && target.getSpec().usesSandbox()) {
      // A sandbox would repeat the same execution.
      return target.startInstance(seed);
    }
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return seed == null ? target.startInstance() : target.startInstance(seed);
      } catch (InconclusiveException e) {
        boolean isTimedOut =
            System.nanoTime() - startNanos > target.getSpec().startTimeout().toNanos();
        if (attemptCount >= getAttemptLimit(target, isTimedOut)) {
          throw e;
        }
        if (Thread.interrupted()) {
          throw new InterruptedException("interrupted after failed start " + attemptCount);
        }
        target.getExcuses().countExcuse(Excuse.FAILED_START);
        LOGGER.warn("repeating a failed start of the target: {}", e.getMessage());
      }
    }
  }

  private static int getAttemptLimit(Target target, boolean isTimedOut) {
    if (target.getStartTime().isZero()) {
      return isTimedOut ? 1 : FIRST_START_ATTEMPT_COUNT;
    }
    return isTimedOut ? MIN_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT;
  }
}
