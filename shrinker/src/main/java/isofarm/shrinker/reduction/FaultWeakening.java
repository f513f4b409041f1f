package isofarm.shrinker.reduction;

import isofarm.config.TargetSpec;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.WeakerFaults;
import java.util.List;
import java.util.function.Function;

/** The pass that replaces each fault by the weakest one under which the failure remains. */
final class FaultWeakening {
  /** Each replacement costs a replay, so the needless faults are removed first. */
  private static final int MAX_FAULT_COUNT = 6;

  private FaultWeakening() {}

  static void weakenFaults(Reduction reduction) throws InterruptedException {
    TargetSpec target = reduction.getContext().evaluator().getTargetSpec();
    while (target != null && weakenOneFault(reduction, target)) {
      // The replacement may have a weaker form too.
    }
  }

  private static boolean weakenOneFault(Reduction reduction, TargetSpec target)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    List<Unit> faults =
        reduction.listRoots().stream()
            .filter(root -> schedule.getStep(root.getFirstIndex()).action().startsFault())
            .toList();
    for (Unit fault : faults.size() <= MAX_FAULT_COUNT ? faults : List.<Unit>of()) {
      if (reduction.markEdit(List.of(FaultWeakening.class, schedule.getId(fault.getFirstIndex())))
          && reduction
              .adoptFirstCandidate(
                  WeakerFaults.listReplacements(schedule, fault, target), Function.identity())
              .isPresent()) {
        return true;
      }
    }
    return false;
  }
}
