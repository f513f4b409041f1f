package isofarm.shrinker.retest;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists a schedule with each count that puts one of its faults at a call of the tested build. That
 * build can make more or fewer calls, so the stored count may name another one there.
 */
final class CallSweep {
  /** Replays a schedule once. */
  interface Probe {
    List<Step> replaySteps(Schedule schedule) throws InterruptedException;
  }

  /** A node of a cluster sends messages without end. */
  private static final int MAX_COUNT = 256;

  /** The further counts for a kill whose occurrence no step shows, such as one in a recovery. */
  private static final int BLIND_COUNT = 32;

  private static final int MAX_FAULT_COUNT = 3;

  private CallSweep() {}

  static List<Schedule> listSchedules(Schedule stored, Probe probe) throws InterruptedException {
    List<Schedule> schedules = new ArrayList<>();
    int faultCount = 0;
    for (int index = stored.countSteps() - 1; index >= 0 && faultCount < MAX_FAULT_COUNT; index--) {
      int storedCount = DiskFaultEdits.getCallPosition(stored.getStep(index));
      if (storedCount == 0) {
        continue;
      }
      faultCount++;
      int limit = findLimit(stored, index, storedCount, probe);
      for (int count = 1; count <= limit; count++) {
        schedules.add(DiskFaultEdits.setCallPosition(stored, index, count));
      }
    }
    return schedules;
  }

  /** Returns a count at which the fault at {@code index} no longer occurs. */
  private static int findLimit(Schedule stored, int index, int storedCount, Probe probe)
      throws InterruptedException {
    int limit = storedCount + 1;
    if (!hasOccurred(stored.getSteps(), stored.getStep(index).action())) {
      limit = 2 * storedCount + BLIND_COUNT;
    }
    for (; limit < MAX_COUNT; limit *= 2) {
      Schedule schedule = DiskFaultEdits.setCallPosition(stored, index, limit);
      if (!hasOccurred(probe.replaySteps(schedule), schedule.getStep(index).action())) {
        break;
      }
    }
    return Math.min(limit, MAX_COUNT);
  }

  /** A kill that has occurred before its node's next step closes a connection, or has an effect. */
  private static boolean hasOccurred(List<Step> steps, Action fault) {
    // A replay can renumber the nodes.
    Action renumbered = fault.mapNodes(node -> 1);
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.action().mapNodes(node -> 1).equals(renumbered)
          && (fault instanceof Action.Kill
              ? step.effects().stream().anyMatch(effect -> effect.startsWith("occurred "))
                  || interruptsStatement(steps, index)
              : !step.effects().isEmpty())) {
        return true;
      }
    }
    return false;
  }

  private static boolean interruptsStatement(List<Step> steps, int killIndex) {
    Action end = ((Action.Kill) steps.get(killIndex).action()).createEnd();
    for (int index = killIndex + 1;
        index < steps.size() && !steps.get(index).action().equals(end);
        index++) {
      if (steps.get(index).reply().equals(Reply.CLOSED)) {
        return true;
      }
    }
    return false;
  }
}
