package isofarm.execution.replay;

import static java.util.Objects.requireNonNull;

import isofarm.base.UnattributedFailureException;
import isofarm.config.ExecutionMode;
import isofarm.execution.Executor;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.Preemptor;
import isofarm.target.SandboxErrors;
import isofarm.target.StartSeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides by replays with the same seed whether the length of a suspension, or a breakpoint, has
 * caused a failure of the target (journal/preemption-controls.md).
 */
public final class PreemptionControl {
  /** A shortened suspension has room for this sleep, and for the statements around it. */
  private static final int SHORT_SLEEP_MILLIS = 80;

  /** No suspension lasts longer. */
  private static final int MAX_OFFSET_MILLIS = 1_250;

  /** Covers a race scenario. */
  private static final int MIN_SUFFIX_STEP_COUNT = 60;

  /** A step with all breakpoints takes milliseconds, so most controls give them to so few. */
  private static final int OBSERVED_STEP_COUNT = 150;

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);

  private PreemptionControl() {}

  /**
   * Confirms the delayed crash of {@code executor}, which has run {@code steps} on {@code
   * instance}, if it also occurs with short suspensions. A watchdog needs a long one, and a race
   * does not.
   */
  public static void checkDelayedCrash(
      Instance instance, Executor executor, List<Step> steps, Runnable progressListener)
      throws InterruptedException {
    TargetFailure.Crash crash = executor.getDelayedCrash();
    if (crash == null || instance.getTarget() == null) {
      return;
    }
    for (List<Step> control : listCrashControls(steps)) {
      ScheduleSource source = new ScheduleSource(control, ReplayObserver.NONE, false);
      if (replayControl(instance, source, Executor::shortenSuspensions, progressListener)
          .listFailures()
          .stream()
          .anyMatch(failure -> failure.signature().equals(crash.signature()))) {
        executor.confirmDelayedCrash();
        return;
      }
    }
  }

  /**
   * Any schedule that crashes with short suspensions rules out a watchdog. The last transactions
   * alone mostly do, and come first because a replay of a whole run takes seconds.
   */
  static List<List<Step>> listCrashControls(List<Step> steps) {
    BitSet openIndexes = Suspension.findOpenIndexes(steps, Transactions.splitSteps(steps));
    int startIndex = Math.max(0, steps.size() - MIN_SUFFIX_STEP_COUNT);
    while (startIndex > 0
        && (openIndexes.get(startIndex) || !steps.get(startIndex).hasVerb(Verb.BEGIN))) {
      startIndex--;
    }
    List<List<Step>> controls = new ArrayList<>();
    if (startIndex > MIN_SUFFIX_STEP_COUNT) {
      controls.addAll(listTimerPhases(steps.subList(startIndex, steps.size()), 0));
    }
    controls.addAll(listTimerPhases(steps, controls.isEmpty() ? 0 : startIndex));
    return controls;
  }

  /**
   * Returns {@code steps}, and variants in which the last suspension with a long sleep after {@code
   * startIndex} covers each part of that sleep. A timer that fired during it then fires during one
   * of the short ones.
   */
  private static List<List<Step>> listTimerPhases(List<Step> steps, int startIndex) {
    int originIndex = -1;
    int sleepIndex = -1;
    int sleepMillis = 0;
    for (Suspension suspension : Suspension.listSuspensions(steps)) {
      for (int index = suspension.index(); index < suspension.endIndex(); index++) {
        if (steps.get(index).action() instanceof Action.Sleep sleep
            && sleep.millis() > SHORT_SLEEP_MILLIS
            && suspension.originIndex() >= startIndex) {
          originIndex = suspension.originIndex();
          sleepIndex = index;
          sleepMillis = Math.min(sleep.millis(), MAX_OFFSET_MILLIS);
        }
      }
    }
    List<List<Step>> controls = new ArrayList<>(List.of(steps));
    for (int offset = 1; offset < sleepMillis; offset += SHORT_SLEEP_MILLIS) {
      List<Step> control = new ArrayList<>(steps);
      control.set(sleepIndex, new Step(0, new Action.Sleep(SHORT_SLEEP_MILLIS), Reply.OK, 0));
      control.add(originIndex, new Step(0, new Action.Sleep(offset), Reply.OK, 0));
      controls.add(control);
    }
    return controls;
  }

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
    Executor executor = replayControl(original, source, unused -> {}, progressListener);
    TargetFailure delayed = executor.getDelayedCrash();
    return executor.listFailures().stream().anyMatch(isSame)
        || (delayed != null && isSame.test(delayed));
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
    return replayControl(original, source, unused -> {}, progressListener).listFailures();
  }

  /** Returns the executor of the finished replay. */
  private static Executor replayControl(
      Instance original, ScheduleSource source, Consumer<Executor> setup, Runnable progressListener)
      throws InterruptedException {
    Action.Seed seed = requireNonNull(original.createSeedAction());
    try (Instance instance =
        requireNonNull(original.getTarget())
            .withMode(ExecutionMode.SANDBOX)
            .startInstance(new StartSeed(seed.seed(), seed.yieldPoints(), seed.skipsProbes()))) {
      Executor executor = new Executor(instance, source);
      setup.accept(executor);
      while (executor.executeSteps(Integer.MAX_VALUE, PROGRESS_INTERVAL)) {
        progressListener.run();
      }
      return executor;
    }
  }
}
