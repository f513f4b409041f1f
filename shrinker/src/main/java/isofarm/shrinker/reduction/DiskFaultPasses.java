package isofarm.shrinker.reduction;

import isofarm.history.step.Action;
import isofarm.history.step.DiskLoss;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The passes that shrink the point of a fault on a disk, and what it drops. */
final class DiskFaultPasses {
  /** Each form costs a replay, so the units are removed first. */
  private static final int MAX_FAULT_COUNT = 6;

  private DiskFaultPasses() {}

  static void simplifyFaults(Reduction reduction) throws InterruptedException {
    for (int id : listFaultIds(reduction.getSchedule())) {
      Schedule schedule = reduction.getSchedule();
      int index = schedule.findIndex(id);
      if (index >= 0) {
        var unused =
            reduction.adoptFirstCandidate(
                DiskFaultEdits.listSimplerForms(schedule, index), Function.identity());
      }
    }
  }

  /**
   * Restricts each power loss to the changes that the failure needs. That comes last, because the
   * removal of a step can renumber the changes.
   */
  static void shrinkLosses(Reduction reduction) throws InterruptedException {
    for (int id : listFaultIds(reduction.getSchedule())) {
      // Most failures need one of the latest changes.
      for (int count = 1; count <= DiskLoss.MAX_CHANGE_NUMBER; count *= 2) {
        if (listLostNumbers(reduction, id).isEmpty()) {
          adoptNumbers(reduction, id, IntStream.rangeClosed(1, count).boxed().toList());
        }
      }
      for (int length = listLostNumbers(reduction, id).size() / 2; length > 0; length /= 2) {
        removeRanges(reduction, id, length);
      }
    }
  }

  private static void removeRanges(Reduction reduction, int id, int length)
      throws InterruptedException {
    int start = 0;
    while (start < listLostNumbers(reduction, id).size()) {
      List<Integer> numbers = new ArrayList<>(listLostNumbers(reduction, id));
      numbers.subList(start, Math.min(numbers.size(), start + length)).clear();
      if (numbers.isEmpty() || !adoptNumbers(reduction, id, numbers)) {
        start += length;
      }
    }
  }

  /** Does nothing unless the step {@code id} is a power loss that has lost several changes. */
  private static boolean adoptNumbers(Reduction reduction, int id, List<Integer> numbers)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    int index = schedule.findIndex(id);
    if (index < 0 || !(schedule.getStep(index).action() instanceof Action.Kill kill)) {
      return false;
    }
    return schedule.getStep(index).effects().stream().filter(DiskFaultPasses::isLoss).count() > 1
        && reduction.adoptCandidate(
            DiskFaultEdits.setLoss(schedule, index, new DiskLoss(kill.loss().seed(), numbers)));
  }

  private static boolean isLoss(String effect) {
    return effect.startsWith("lost ") || effect.startsWith("tore ");
  }

  private static List<Integer> listLostNumbers(Reduction reduction, int id) {
    int index = reduction.getSchedule().findIndex(id);
    return index >= 0 && reduction.getSchedule().getStep(index).action() instanceof Action.Kill kill
        ? kill.loss().changeNumbers()
        : List.of();
  }

  /** Returns none while the schedule has many faults. */
  private static List<Integer> listFaultIds(Schedule schedule) {
    List<Integer> ids =
        IntStream.range(0, schedule.countSteps())
            .filter(index -> schedule.getStep(index).action().startsFault())
            .mapToObj(schedule::getId)
            .toList();
    return ids.size() <= MAX_FAULT_COUNT ? ids : List.of();
  }
}
