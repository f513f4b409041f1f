package isofarm.execution.replay;

import static isofarm.execution.replay.PreemptionControl.MAX_OFFSET_MILLIS;

import isofarm.execution.DelayedFailure;
import isofarm.execution.Executor;
import isofarm.execution.SuspensionTiming;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides by replays with the same seed whether a {@link DelayedFailure} is a race or a timeout. It
 * is a race if it occurs without the delay, or if the delay alone does not cause it. Anything else
 * is excused and counted (journal/excused-failures.md).
 */
public final class DelayControl {
  /** A shortened suspension has room for this sleep, and for the statements around it. */
  private static final int SHORT_SLEEP_MILLIS = 80;

  /** Covers a race scenario. */
  private static final int MIN_SUFFIX_STEP_COUNT = 60;

  /** A watchdog that has fired during a suspension ends its process within this further time. */
  private static final int EXTENSION_MILLIS = 5_000;

  // A target with short timeouts has their errors in most race runs. Only so many get controls.
  private static final int INITIAL_ERROR_COUNT = 4;
  private static final int ERROR_SAMPLE_INTERVAL = 16;

  private final Instance instance;
  private final DelayedFailure delayed;
  private final Runnable progressListener;

  /** The executed steps up to the failure. */
  private final List<Step> steps;

  private DelayControl(
      Instance instance, Executor executor, DelayedFailure delayed, Runnable progressListener) {
    this.instance = instance;
    this.delayed = delayed;
    this.progressListener = progressListener;
    steps = executor.getSteps().subList(0, delayed.stepCount());
  }

  /** Confirms or excuses each delayed failure of {@code executor}, a run on {@code instance}. */
  public static void checkRun(Instance instance, Executor executor, Runnable progressListener)
      throws InterruptedException {
    checkFailures(
        instance,
        executor,
        (target, error) -> {
          long count = target.getExcuses().countDelayedError(error.signature());
          return count <= INITIAL_ERROR_COUNT || count % ERROR_SAMPLE_INTERVAL == 0;
        },
        progressListener);
  }

  /** Like {@link #checkRun}, but examines errors only if the recording {@code schedule} has one. */
  static void checkReplay(Instance instance, Executor executor, List<Step> schedule)
      throws InterruptedException {
    checkFailures(instance, executor, (target, error) -> Traces.hasErrorReply(schedule), () -> {});
  }

  private static void checkFailures(
      Instance instance,
      Executor executor,
      BiPredicate<Target, TargetFailure> examinesError,
      Runnable progressListener)
      throws InterruptedException {
    Target target = instance.getTarget();
    for (DelayedFailure delayed : executor.listDelayedFailures()) {
      DelayControl control = new DelayControl(instance, executor, delayed, progressListener);
      if (target != null
          && (control.isCrash() || examinesError.test(target, delayed.failure()))
          && (control.needsMoreThanDelay() || control.recursWithoutDelay())) {
        executor.confirmFailure(delayed);
      } else {
        instance.getExcuses().countExcuse(delayed.excuse());
      }
    }
  }

  private boolean isCrash() {
    return delayed.failure() instanceof TargetFailure.Crash;
  }

  private boolean recursWithoutDelay() throws InterruptedException {
    for (List<Step> control : listShortControls(steps)) {
      if (replayWithTiming(control, 0, SuspensionTiming.SHORT).listFailures().stream()
          .anyMatch(this::isSameFailure)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the failure replays, and no control that keeps only its delay has it. */
  private boolean needsMoreThanDelay() throws InterruptedException {
    return (isCrash() || !recursWithoutSuspensions())
        && (delayed.excuse() == Excuse.ERROR_AFTER_SLEEP || needsWorkDuringSuspension())
        && hasFailure(replaySource(createSource(steps)));
  }

  /** Tests for a limit on the age of a transaction or on the idle time of a connection. */
  private boolean recursWithoutSuspensions() throws InterruptedException {
    List<Step> ownSteps =
        steps.stream()
            .filter(
                step ->
                    step.session() == delayed.session() || step.action() instanceof Action.Delay)
            .map(step -> new Step(step.session(), step.action(), step.reply(), 0))
            .toList();
    ScheduleSource unsuspended = createSource(steps);
    unsuspended.observeSteps(steps.size(), Set.of());
    return hasFailure(replaySource(createSource(ownSteps)))
        || hasFailure(replaySource(unsuspended));
  }

  /**
   * A watchdog fires while its thread is still suspended, or once that sees how much time has
   * passed. A race needs what other threads did meanwhile, and then the rest of its own thread.
   */
  private boolean needsWorkDuringSuspension() throws InterruptedException {
    Suspension suspension = findLastLongSuspension(steps, 0);
    // An orderly shutdown can wait for the suspended thread.
    if (suspension == null
        || (delayed.failure() instanceof TargetFailure.Crash crash && !crash.isAbnormalExit())) {
      return false;
    }
    List<Step> extended = appendExtension(steps.subList(0, suspension.endIndex()));
    // The executor resumes every thread once its source is exhausted, so the replay ends earlier.
    Executor held =
        PreemptionControl.replayControl(
            instance,
            createSource(extended),
            executor -> setTiming(executor, suspension.anchorIndex(), SuspensionTiming.EXTENDED),
            extended.size(),
            progressListener);
    List<Step> resumed = new ArrayList<>(steps);
    resumed.add(new Step(0, new Action.ResumeThread(suspension.preempt().id()), Reply.OK, 0));
    return !hasFailure(held)
        && !hasFailure(
            replayWithTiming(
                appendExtension(resumed), suspension.anchorIndex(), SuspensionTiming.FROZEN));
  }

  private static List<Step> appendExtension(List<Step> steps) {
    List<Step> extended = new ArrayList<>(steps);
    extended.add(createSleep(EXTENSION_MILLIS));
    return extended;
  }

  /** Counts any failure of the same kind, so that a doubt excuses. */
  private boolean hasFailure(Executor control) {
    return control.hasTerminalFailure() || (!isCrash() && Traces.hasErrorReply(control.getSteps()));
  }

  private boolean isSameFailure(TargetFailure failure) {
    return failure.signature().equals(delayed.failure().signature());
  }

  private static ScheduleSource createSource(List<Step> control) {
    return new ScheduleSource(control, ReplayObserver.NONE, false);
  }

  private static Step createSleep(int millis) {
    return new Step(0, new Action.Sleep(millis), Reply.OK, 0);
  }

  private Executor replaySource(ScheduleSource source) throws InterruptedException {
    return PreemptionControl.replayControl(instance, source, progressListener);
  }

  private Executor replayWithTiming(List<Step> control, int startIndex, SuspensionTiming timing)
      throws InterruptedException {
    return PreemptionControl.replayControl(
        instance,
        createSource(control),
        executor -> setTiming(executor, startIndex, timing),
        Integer.MAX_VALUE,
        progressListener);
  }

  private void setTiming(Executor executor, int startIndex, SuspensionTiming timing)
      throws InterruptedException {
    PreemptionControl.executeSteps(executor, startIndex, progressListener);
    executor.setSuspensionTiming(timing);
  }

  /**
   * Any schedule that fails with short suspensions rules out a timeout. The last transactions alone
   * mostly do, and come first because a replay of a whole run takes seconds.
   */
  static List<List<Step>> listShortControls(List<Step> steps) {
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
    List<List<Step>> controls = new ArrayList<>(List.of(steps));
    Suspension suspension = findLastLongSuspension(steps, startIndex);
    if (suspension == null) {
      return controls;
    }
    int sleepIndex = findLastLongSleep(steps, suspension);
    int sleepMillis =
        Math.min(((Action.Sleep) steps.get(sleepIndex).action()).millis(), MAX_OFFSET_MILLIS);
    for (int offset = 1; offset < sleepMillis; offset += SHORT_SLEEP_MILLIS) {
      List<Step> control = new ArrayList<>(steps);
      control.set(sleepIndex, createSleep(SHORT_SLEEP_MILLIS));
      control.add(suspension.originIndex(), createSleep(offset));
      controls.add(control);
    }
    return controls;
  }

  /** Returns the index of the step that began the last long suspension, or else the last one. */
  static int findSuspensionStart(List<Step> steps) {
    return Optional.ofNullable(findLastLongSuspension(steps, 0))
        .or(() -> Suspension.listSuspensions(steps).stream().reduce((first, second) -> second))
        .map(Suspension::originIndex)
        .orElse(0);
  }

  private static @Nullable Suspension findLastLongSuspension(List<Step> steps, int startIndex) {
    return Suspension.listSuspensions(steps).stream()
        .filter(each -> each.originIndex() >= startIndex && findLastLongSleep(steps, each) >= 0)
        .reduce((first, second) -> second)
        .orElse(null);
  }

  /** Returns -1 if no sleep during {@code suspension} exceeds a short one. */
  private static int findLastLongSleep(List<Step> steps, Suspension suspension) {
    for (int index = suspension.endIndex() - 1; index >= suspension.index(); index--) {
      if (steps.get(index).action() instanceof Action.Sleep sleep
          && sleep.millis() > SHORT_SLEEP_MILLIS) {
        return index;
      }
    }
    return -1;
  }
}
