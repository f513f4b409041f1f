package isofarm.shrinker.reduction;

import isofarm.shim.Feature;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Makes an intermittent schedule certain, by a step that supplies what a timer or a race supplied.
 */
public final class Stabilizer {
  /** Spans the periods of flushes, cache expiry and lease renewal in steps of ten. */
  private static final List<Integer> SLEEP_MILLIS = List.of(50, 500, 5000);

  /** The number of a statement's pause points that are tried. */
  private static final int PAUSE_POINT_COUNT = 3;

  private Stabilizer() {}

  /**
   * Replaces the current recording of {@code reduction} by a reduced one that fails nearly always,
   * and returns whether it found one.
   *
   * @param sleepCount how many sleep durations are tried
   * @param ancestors larger schedules that may be reliable, which are tried first
   */
  public static boolean stabilizeReduction(
      Reduction reduction, TargetInfo target, int sleepCount, List<Schedule> ancestors)
      throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    if (!schedule.isShort() || reduction.getCurrent().isHang()) {
      return false;
    }
    List<Schedule> candidates = new ArrayList<>();
    if (schedule.hasFault()) {
      // Each candidate costs two starts, and the check of 1-minimality removes the needless sleeps.
      return reduction.adoptReliableCandidate(
          List.of(
              FaultEdits.scaleWaits(schedule, 2),
              FaultEdits.sleepAfterFaults(schedule, SLEEP_MILLIS.get(1))));
    }
    candidates.add(Rewrites.makeAbortsExplicit(schedule));
    ancestors.stream().filter(Schedule::isShort).forEach(candidates::add);
    if (target.features().contains(Feature.YIELD)) {
      candidates.addAll(listPausedVariants(schedule));
    }
    listMaintenanceEdits(target).forEach(edit -> candidates.add(edit.apply(schedule)));
    listSleepEdits(sleepCount).forEach(edit -> candidates.add(edit.apply(schedule)));
    if (!reduction.adoptReliableCandidate(candidates)) {
      return false;
    }
    DeltaDebugger.removeUncitedUnits(reduction);
    return true;
  }

  /** Returns edits that run maintenance tasks at every context switch, cheapest first. */
  public static List<UnaryOperator<Schedule>> listMaintenanceEdits(TargetInfo target) {
    List<UnaryOperator<Schedule>> edits = new ArrayList<>();
    // One task can undo what another exposes, so each is also tried alone.
    for (String task : target.tasks()) {
      edits.add(schedule -> Insertions.insertMaintenance(schedule, List.of(task)));
    }
    if (target.tasks().size() > 1) {
      // Two passes contain both orders of each pair.
      List<String> twice = Stream.concat(target.tasks().stream(), target.tasks().stream()).toList();
      edits.add(schedule -> Insertions.insertMaintenance(schedule, twice));
    }
    return edits;
  }

  static List<UnaryOperator<Schedule>> listSleepEdits(int sleepCount) {
    return SLEEP_MILLIS.stream()
        .limit(sleepCount)
        .<UnaryOperator<Schedule>>map(
            millis -> schedule -> Insertions.insertSleeps(schedule, millis))
        .toList();
  }

  private static List<Schedule> listPausedVariants(Schedule schedule) {
    List<Schedule> variants = new ArrayList<>();
    for (int passedCount = 0; passedCount < PAUSE_POINT_COUNT; passedCount++) {
      for (int index = 0; index < schedule.countSteps(); index++) {
        if (schedule.getStep(index).raced()) {
          variants.add(Insertions.insertPause(schedule, index, passedCount));
        }
      }
    }
    return variants;
  }
}
