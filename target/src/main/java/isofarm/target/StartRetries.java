package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a failed start of a target. The instance that starts reports the crashes before it. */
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
    StartControl control = target.getExcuses().getStartControl();
    List<StartCrashException> crashes = new ArrayList<>();
    Instance instance = repeatStart(target, seed, crashes);
    List<StartCrashException> suspects =
        crashes.stream().filter(StartCrashException::needsControl).toList();
    if (control.tryBeginControl(suspects)) {
      control.runControl(target, instance, suspects);
      instance = repeatStart(target, seed, crashes);
    }
    crashes.removeIf(crash -> crash.needsControl() && !control.isConfirmed(crash));
    instance.addStartCrashes(crashes);
    crashes.forEach(target.getExcuses()::addStartCrash);
    return instance;
  }

  /** Adds to {@code crashes} the failed attempts that the host does not explain. */
  private static Instance repeatStart(
      Target target, @Nullable StartSeed seed, List<StartCrashException> crashes)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<StartCrashException> added = new ArrayList<>();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        Instance instance = seed == null ? target.startInstance() : target.startInstance(seed);
        added.removeIf(crash -> crash.isExplained(instance.readLog(), target));
        target
            .getExcuses()
            .getStartControl()
            .countStarts((int) added.stream().filter(StartCrashException::needsControl).count());
        crashes.addAll(added);
        return instance;
      } catch (InconclusiveException e) {
        findCrash(e).ifPresent(added::add);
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

  /**
   * Starts a sandbox. If that crashes while other start seeds do not, the crash is the target's,
   * and an instance with another start seed stands in for {@code seed}. Each replay does the same.
   */
  static Instance startSandbox(InstanceFactory factory, StartSeed seed)
      throws InterruptedException {
    try {
      return factory.startInstance(seed);
    } catch (InconclusiveException e) {
      StartCrashException crash = findCrash(e).orElseThrow(() -> e);
      for (int offset = 1; offset <= FIRST_START_ATTEMPT_COUNT; offset++) {
        try {
          Instance instance = factory.startInstance(seed.varyStart(offset));
          instance.setRequestedSeed(seed.value());
          instance.addStartCrashes(List.of(crash));
          return instance;
        } catch (InconclusiveException other) {
          e.addSuppressed(other);
        }
      }
      throw e;
    }
  }

  /** The nodes of a cluster can also crash in the commits that end its start. */
  private static Optional<StartCrashException> findCrash(InconclusiveException error) {
    if (error instanceof TargetFailureException failed
        && failed.getFailure() instanceof TargetFailure.Crash crash
        && crash.isAbnormalExit()) {
      return Optional.of(new StartCrashException(crash.cause(), crash));
    }
    return error instanceof StartCrashException crash ? Optional.of(crash) : Optional.empty();
  }

  private static int getAttemptLimit(Target target, boolean isTimedOut) {
    if (target.getStartTime().isZero()) {
      return isTimedOut ? 1 : FIRST_START_ATTEMPT_COUNT;
    }
    return isTimedOut ? MIN_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT;
  }
}
