package isofarm.execution.replay;

import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives the schedules of a {@link SandboxControl} from a sandboxed recording. */
final class ControlSchedules {
  /** A native replay really waits, so longer sleeps are the sandbox's alone. */
  private static final int MAX_SLEEP_MILLIS = 1_000;

  /** A run of race scenarios has hundreds of sleeps. */
  private static final int MAX_TOTAL_SLEEP_MILLIS = 10_000;

  private ControlSchedules() {}

  /**
   * Returns the statements and the plain faults of {@code steps}, without races, twice in a row. A
   * recording ends at its failure, so one further abort could keep a single pass below a threshold.
   */
  static List<Step> createControl(TargetSpec spec, List<Step> steps) {
    List<Step> firstPass = new ArrayList<>();
    Set<Integer> openSessions = new TreeSet<>();
    for (Step step : steps) {
      Action action = simplifyAction(step.action());
      if (action != null && ActionSupport.findProblem(spec, action).isEmpty()) {
        firstPass.add(
            new Step(step.session(), action, step.reply(), step.raced() ? 0 : step.delay()));
      }
      if (action instanceof Action.Disconnect) {
        openSessions.remove(step.session());
      } else if (step.action().hasSession()) {
        openSessions.add(step.session());
      }
    }
    int sessionOffset = steps.stream().mapToInt(Step::session).max().orElse(0);
    List<Step> control = new ArrayList<>(firstPass);
    openSessions.forEach(
        session -> control.add(new Step(session, new Action.Disconnect(), Reply.OK, 0)));
    for (Step step : firstPass) {
      int session = step.session() == 0 ? 0 : step.session() + sessionOffset;
      control.add(new Step(session, step.action(), step.reply(), step.delay()));
    }
    return control;
  }

  /** Returns null for an action that has no equivalent in both modes. */
  private static @Nullable Action simplifyAction(Action action) {
    if (action instanceof Action.Kill kill) {
      return new Action.Kill(kill.node());
    } else if (action instanceof Action.Stall stall) {
      return stall.holdsOneMessage() ? null : stall;
    }
    boolean isDropped =
        action instanceof Action.Seed
            || action instanceof Action.Batch
            || action instanceof Action.Repeat
            || action instanceof Action.Rotate
            || action instanceof Action.Preempt
            || action instanceof Action.ResumeThread
            || action instanceof Action.ShiftClock
            || action instanceof Action.RestoreClock
            || action instanceof Action.DiskHold
            || action instanceof Action.ReleaseDisk
            || action instanceof Action.DiskError
            || action instanceof Action.RepairDisk;
    return isDropped ? null : action;
  }

  /** The last sleeps are the nearest to the failure, so they get the total time. */
  static List<Step> shortenSleeps(List<Step> steps) {
    List<Step> shortened = new ArrayList<>(steps);
    int remainingMillis = MAX_TOTAL_SLEEP_MILLIS;
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      if (step.action() instanceof Action.Delay delay) {
        int limitMillis = Math.max(1, Math.min(MAX_SLEEP_MILLIS, remainingMillis));
        if (delay.millis() > limitMillis) {
          shortened.set(
              index, new Step(step.session(), new Action.Sleep(limitMillis), Reply.OK, 0));
        }
        remainingMillis -= Math.min(delay.millis(), limitMillis);
      }
    }
    return shortened;
  }
}
