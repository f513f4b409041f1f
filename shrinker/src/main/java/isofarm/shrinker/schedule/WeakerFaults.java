package isofarm.shrinker.schedule;

import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.history.step.Action;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replaces a fault by one with only some of its effects. A power loss and the repair of a disk
 * include a kill, and a kill makes its node unreachable. A bug that shows under several of these
 * thus gets the weakest one in every case, and so one group.
 */
public final class WeakerFaults {
  private static final Set<Action.DiskError.Kind> SYNC_ERRORS =
      Set.of(Action.DiskError.Kind.FAIL_SYNC, Action.DiskError.Kind.FAIL_WRITEBACK);

  private WeakerFaults() {}

  /** Returns a measure that each replacement reduces. */
  static int measureStrength(Action action) {
    if (action instanceof Action.Kill kill) {
      return kill.losesPower() ? 2 : 1;
    }
    return action instanceof Action.DiskError ? 2 : 0;
  }

  /** Returns the replacements of {@code fault} that {@code target} allows, simplest first. */
  public static List<Schedule> listReplacements(Schedule schedule, Unit fault, TargetSpec target) {
    return streamReplacements(schedule, fault, target.nodes())
        .filter(each -> ActionSupport.findProblem(target, each.getSteps()).isEmpty())
        .toList();
  }

  private static Stream<Schedule> streamReplacements(Schedule schedule, Unit fault, int nodeCount) {
    int startIndex = fault.getFirstIndex();
    Action start = schedule.getStep(startIndex).action();
    if (start instanceof Action.Kill kill && kill.losesPower()) {
      Action plain =
          new Action.Kill(kill.node())
              .withOutputCount(kill.countedOutput(), kill.afterOutputCount());
      return Stream.of(replaceSteps(schedule, fault, List.of(plain), List.of(kill.createEnd())));
    } else if (start instanceof Action.DiskError error && fault.getLastIndex() > startIndex) {
      Action.Kill kill = new Action.Kill(error.node());
      // The error may also serve to stop all changes of the disk, from its start or from its call.
      Action stop =
          error.afterCallCount() > 0 && SYNC_ERRORS.contains(error.kind())
              ? kill.withOutputCount(Action.Kill.Output.SYNC, error.afterCallCount() + 1)
              : kill;
      return Stream.of(
          replaceSteps(schedule, fault, List.of(), List.of(kill, kill.createEnd())),
          replaceSteps(schedule, fault, List.of(stop), List.of(kill.createEnd())));
    } else if (start instanceof Action.HoldSync hold) {
      return replaceHeldSync(schedule, fault, hold);
    } else if (!(start instanceof Action.Kill kill)
        || nodeCount == 1
        || kill.afterOutputCount() > 0
        || fault.getLastIndex() == startIndex + 1) {
      return Stream.empty();
    }
    Action.Pause pause = new Action.Pause(start.listNodes().get(0));
    List<Action.Stall> stalls = listStalls(pause.node(), nodeCount);
    return Stream.of(
        replaceSteps(schedule, fault, List.of(pause), List.of(pause.createEnd())),
        replaceSteps(
            schedule,
            fault,
            stalls,
            stalls.stream().map(stall -> new Action.Reset(stall.from(), stall.to())).toList()));
  }

  /** A kill while a sync is held is a kill during that sync. */
  private static Stream<Schedule> replaceHeldSync(
      Schedule schedule, Unit fault, Action.HoldSync hold) {
    int endIndex = fault.stepIndexes().size() > 1 ? fault.getLastIndex() : schedule.countSteps();
    for (int index = fault.getFirstIndex(); index < endIndex; index++) {
      if (schedule.getStep(index).action() instanceof Action.Kill kill
          && kill.node() == hold.node()) {
        Action deferred = kill.withOutputCount(Action.Kill.Output.SYNC, hold.afterCallCount() + 1);
        return Stream.of(
            new ScheduleEditor(schedule)
                .removeSteps(fault.stepIndexes())
                .removeStep(index)
                .insertAfter(fault.getFirstIndex(), ScheduleEditor.createStep(0, deferred))
                .buildSchedule());
      }
    }
    return Stream.empty();
  }

  private static List<Action.Stall> listStalls(int node, int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .filter(peer -> peer != node)
        .boxed()
        .flatMap(
            peer -> Stream.of(new Action.Stall(node, peer, 0), new Action.Stall(peer, node, 0)))
        .toList();
  }

  /** A fault without an end gets no {@code ends}. */
  private static Schedule replaceSteps(
      Schedule schedule, Unit fault, List<? extends Action> starts, List<? extends Action> ends) {
    ScheduleEditor editor = new ScheduleEditor(schedule).removeSteps(fault.stepIndexes());
    starts.forEach(
        action -> editor.insertAfter(fault.getFirstIndex(), ScheduleEditor.createStep(0, action)));
    if (fault.getLastIndex() > fault.getFirstIndex()) {
      ends.forEach(
          action -> editor.insertAfter(fault.getLastIndex(), ScheduleEditor.createStep(0, action)));
    }
    return editor.buildSchedule();
  }
}
