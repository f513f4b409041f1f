package isofarm.execution.replay;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.base.UnattributedFailureException;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.Release;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.RefusedFeatures;
import isofarm.target.SandboxErrors;
import isofarm.target.Target;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides by experiment whether the sandbox has caused a crash, a hang or an error reply
 * (journal/bug-sandbox-absent-feature.md).
 *
 * <p>A control replays the steps without their preemptions and other precise timing. The failure is
 * the target's if a native control has it too, or if a sandboxed control passes although it lacks
 * the same features. The sandbox is the cause if every control shows the opposite, and it has
 * refused a feature that no start did without. Only then can native runs replace the sandboxed ones
 * and let the campaign pass.
 */
public final class SandboxControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(SandboxControl.class);

  /** Bounds the controls of a build whose error texts vary. */
  private static final int MAX_CONFIRMED_COUNT = 32;

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

  private enum Cause {
    TARGET,
    SANDBOX,
    UNKNOWN
  }

  private enum SandboxResult {
    FAILED,

    /** The server went on after the memory fault of a child, which no native control can see. */
    FAILED_IN_CHILD,
    PASSED,
    /** The control did not reach the refusals of the recording, and so says nothing about them. */
    PASSED_WITHOUT_REFUSAL
  }

  private final Target target;
  private final TargetFailure failure;
  private final RefusedFeatures refused;
  private final Runnable progressListener;
  private long progressNanos;

  private SandboxControl(
      Target target, TargetFailure failure, RefusedFeatures refused, Runnable progressListener) {
    this.target = target;
    this.failure = failure;
    this.refused = refused;
    this.progressListener = progressListener;
    progressNanos = TimeSource.SYSTEM.getNanos();
  }

  /**
   * Checks {@code failure}, which {@code steps} gave on {@code instance}, unless the instance is
   * native or its build is known to have that failure.
   *
   * @throws UnattributedFailureException unless the failure is the target's
   */
  public static void checkFailure(
      Instance instance, List<Step> steps, TargetFailure failure, Runnable progressListener)
      throws InterruptedException {
    Target target = instance.getTarget();
    if (target == null || instance.getSeed().isEmpty()) {
      return;
    }
    Set<String> confirmed = target.getConfirmedSignatures();
    if (confirmed.contains(failure.signature()) || confirmed.size() >= MAX_CONFIRMED_COUNT) {
      return;
    }
    PreemptionControl.checkBreakpoints(instance, steps, failure, progressListener);
    RefusedFeatures refused = instance.getRefusedFeatures();
    Cause cause = new SandboxControl(target, failure, refused, progressListener).findCause(steps);
    String message =
        "the target failed in the sandbox (%s: %s), but native replays passed%s"
            .formatted(failure.anomaly(), failure.cause(), refused.describeSuspects());
    if (cause == Cause.SANDBOX) {
      throw SandboxErrors.createUnservedFailure(message);
    } else if (cause == Cause.UNKNOWN) {
      throw new UnattributedFailureException(
          message + ". It may be a bug; if the sandbox is its cause, set execution: native");
    }
    confirmed.add(failure.signature());
  }

  private Cause findCause(List<Step> steps) throws InterruptedException {
    // A native control misses such a report if the target discards its standard error.
    if (failure instanceof TargetFailure.Crash crash && crash.hasNonFatalReport()) {
      return Cause.TARGET;
    }
    List<Step> timed = ControlSchedules.createControl(target.getSpec(), steps);
    List<Step> plain = ControlSchedules.shortenSleeps(timed);
    boolean hasFailedAlways = true;
    int seed = 0;
    // Only a control with the long sleeps can survive a refusal that a timer causes.
    for (List<Step> sandboxed : List.of(plain, timed, plain)) {
      try {
        SandboxResult result = replayInSandbox(sandboxed, ++seed);
        if (result == SandboxResult.FAILED_IN_CHILD && !refused.hasUnprovenFeature()) {
          return Cause.TARGET;
        } else if (result == SandboxResult.PASSED || !passesNatively(plain)) {
          return Cause.TARGET;
        }
        hasFailedAlways &= result == SandboxResult.FAILED;
      } catch (InconclusiveException | InvalidInputException e) {
        LOGGER.warn("cannot run the control of a sandboxed failure: {}", e.getMessage());
        return refused.hasUnprovenFeature() ? Cause.UNKNOWN : Cause.TARGET;
      }
    }
    return hasFailedAlways && refused.hasUnprovenFeature() ? Cause.SANDBOX : Cause.UNKNOWN;
  }

  private SandboxResult replayInSandbox(List<Step> control, int seed) throws InterruptedException {
    try (Instance instance = target.withMode(ExecutionMode.SANDBOX).startInstance(seed)) {
      if (hasFailure(replayControl(instance, control))) {
        return instance.survivesMemoryFault()
            ? SandboxResult.FAILED_IN_CHILD
            : SandboxResult.FAILED;
      }
      return instance.getRefusedFeatures().includesUnprovenFeaturesOf(refused)
          ? SandboxResult.PASSED
          : SandboxResult.PASSED_WITHOUT_REFUSAL;
    }
  }

  /** A replay that another failure ends early shows no absence. */
  private boolean passesNatively(List<Step> control) throws InterruptedException {
    // The waiting instance holds a permit of max_instances, but none of the machine's ports.
    // A virtual timeout may be far longer than anyone would really wait.
    try (Instance instance =
        target
            .withMode(ExecutionMode.NATIVE)
            .limitStatementTimeout(TargetSpec.DEFAULT_STATEMENT_TIMEOUT)
            .startInstance()) {
      Replay replay = replayControl(instance, control);
      return replay.isComplete() && !hasFailure(replay);
    }
  }

  /** The text of a failure can differ between the modes, so only its kind counts. */
  private boolean hasFailure(Replay replay) {
    return replay.failures().stream().anyMatch(each -> each.anomaly().equals(failure.anomaly()));
  }

  private Replay replayControl(Instance instance, List<Step> control) throws InterruptedException {
    ReplayObserver observer =
        new ReplayObserver() {
          @Override
          public void observeRelease(int scheduleIndex, Release release) {
            if (TimeSource.SYSTEM.hasElapsed(progressNanos, PROGRESS_INTERVAL)) {
              progressNanos = TimeSource.SYSTEM.getNanos();
              progressListener.run();
            }
          }
        };
    return ScheduleReplay.replayOnce(
        instance, control, observer, AdaptiveTimeout.forSingleRun(), IntUnaryOperator.identity());
  }
}
