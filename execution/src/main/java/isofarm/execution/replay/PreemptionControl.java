package isofarm.execution.replay;

import isofarm.base.UnattributedFailureException;
import isofarm.execution.DelayedFailure;
import isofarm.execution.Executor;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.Preemptor;
import isofarm.target.SandboxErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides by replays with the same seed whether a breakpoint has caused a failure of the target
 * (journal/preemption-controls.md).
 */
public final class PreemptionControl {
  /** No suspension lasts longer. */
  static final int MAX_OFFSET_MILLIS = 1_250;

  /** A step with all breakpoints takes milliseconds, so most controls give them to so few. */
  private static final int OBSERVED_STEP_COUNT = 150;

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

  /** Precedes the rest of a control's replay. */
  interface ControlSetup {
    void prepareExecutor(Executor executor) throws InterruptedException;
  }

  private PreemptionControl() {}

  /**
   * Checks {@code failure}, which {@code steps} gave on {@code instance}. A breakpoint that
   * suspends no thread changes the execution only if the target reads or copies its own code.
   *
   * @throws UnattributedFailureException if breakpoints alone give such a failure
   */
  static void checkBreakpoints(
      Instance instance, List<Step> steps, TargetFailure failure, Runnable progressListener)
      throws InterruptedException {
    Preemptor preemptor = instance.getPreemptor();
    if (preemptor == null || !preemptor.hasBreakpoints()) {
      return;
    }
    Predicate<TargetFailure> isSame = each -> each.signature().equals(failure.signature());
    // A replay has breakpoints only at its preemptions. If it fails, no earlier one was the cause.
    int startIndex =
        steps.size() > OBSERVED_STEP_COUNT
                && recursInReplay(instance, steps, isSame, progressListener)
            ? steps.size() - OBSERVED_STEP_COUNT
            : 0;
    Set<SiteKind> allKinds = EnumSet.allOf(SiteKind.class);
    if (observeSteps(instance, steps, startIndex, allKinds, progressListener).stream()
            .anyMatch(isSame)
        && observeSteps(instance, steps, 0, Set.of(), progressListener).stream()
            .noneMatch(isSame)) {
      throw SandboxErrors.createUnservedFailure(
          "the target failed in the sandbox (%s: %s), but only with breakpoints in its code"
              .formatted(failure.anomaly(), failure.cause()));
    }
  }

  private static boolean recursInReplay(
      Instance original,
      List<Step> steps,
      Predicate<TargetFailure> isSame,
      Runnable progressListener)
      throws InterruptedException {
    ScheduleSource source = new ScheduleSource(steps, ReplayObserver.NONE, false);
    Executor executor = replayControl(original, source, progressListener);
    return executor.listFailures().stream().anyMatch(isSame)
        || executor.listDelayedFailures().stream().map(DelayedFailure::failure).anyMatch(isSame);
  }

  private static List<TargetFailure> observeSteps(
      Instance original,
      List<Step> steps,
      int startIndex,
      Set<SiteKind> kinds,
      Runnable progressListener)
      throws InterruptedException {
    // Without the suspensions, a timer that ended the recording can be due a little later.
    List<Step> control = new ArrayList<>(steps);
    control.add(new Step(0, new Action.Sleep(MAX_OFFSET_MILLIS), Reply.OK, 0));
    ScheduleSource source = new ScheduleSource(control, ReplayObserver.NONE, false);
    source.observeSteps(startIndex, kinds);
    return replayControl(original, source, progressListener).listFailures();
  }

  /** Returns the executor of the finished replay. */
  static Executor replayControl(Instance original, ScheduleSource source, Runnable progressListener)
      throws InterruptedException {
    return replayControl(original, source, unused -> {}, Integer.MAX_VALUE, progressListener);
  }

  /** Returns the executor of the replay, which ends after at most {@code stepCount} steps. */
  static Executor replayControl(
      Instance original,
      ScheduleSource source,
      ControlSetup setup,
      int stepCount,
      Runnable progressListener)
      throws InterruptedException {
    try (Instance instance = original.startEqualInstance()) {
      Executor executor = new Executor(instance, source);
      setup.prepareExecutor(executor);
      executeSteps(executor, stepCount, progressListener);
      return executor;
    }
  }

  static void executeSteps(Executor executor, int totalStepCount, Runnable progressListener)
      throws InterruptedException {
    while (executor.getStepCount() < totalStepCount
        && executor.executeSteps(totalStepCount, PROGRESS_INTERVAL)) {
      progressListener.run();
    }
  }
}
