package isofarm.shrinker.reduction;

import isofarm.shim.Feature;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Neighborhood;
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

  /**
   * The search cannot tell a higher rate from a reliable one, and would remove what it inserted.
   */
  public static final double HIGHEST_STABILIZED_RATE = 0.8;

  private Stabilizer() {}

  /**
   * Returns variants of {@code recording} that may fail nearly always, cheapest first.
   *
   * @param sleepCount how many sleep durations are tried
   */
  public static List<Schedule> listVariants(
      Recording recording, TargetInfo target, int sleepCount) {
    Schedule schedule = recording.schedule();
    if (!schedule.isShort() || recording.isHang() || recording.isRepeated()) {
      return List.of();
    }
    List<Schedule> variants = new ArrayList<>();
    if (schedule.hasFault()) {
      // Each candidate costs two starts, and the check of 1-minimality removes the needless sleeps.
      variants.add(FaultEdits.scaleWaits(schedule, 2));
      variants.add(FaultEdits.sleepAfterFaults(schedule, SLEEP_MILLIS.get(1)));
      listRotationEdits(schedule).forEach(edit -> variants.add(edit.apply(schedule)));
      return sleepCount == 0 ? List.of() : variants;
    }
    variants.add(Rewrites.makeAbortsExplicit(schedule));
    variants.addAll(listPausedVariants(schedule, target));
    listMaintenanceEdits(target).forEach(edit -> variants.add(edit.apply(schedule)));
    listRotationEdits(schedule).forEach(edit -> variants.add(edit.apply(schedule)));
    listSleepEdits(sleepCount).forEach(edit -> variants.add(edit.apply(schedule)));
    return variants;
  }

  /**
   * Returns the edit that tries other placements of keys and sessions, if there are several nodes.
   */
  public static List<UnaryOperator<Schedule>> listRotationEdits(Schedule schedule) {
    // An exact replay needs no second attempt, and a retest permutes the nodes.
    return schedule.hasSeveralNodes() && !Neighborhood.hasMembers(schedule)
        ? List.of(FaultEdits::addRotation)
        : List.of();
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

  public static List<UnaryOperator<Schedule>> listSleepEdits(int sleepCount) {
    return SLEEP_MILLIS.stream()
        .limit(sleepCount)
        .<UnaryOperator<Schedule>>map(
            millis -> schedule -> Insertions.insertSleeps(schedule, millis))
        .toList();
  }

  static List<Schedule> listPausedVariants(Schedule schedule, TargetInfo target) {
    List<Schedule> variants = new ArrayList<>();
    for (int passedCount = 0; passedCount < PAUSE_POINT_COUNT; passedCount++) {
      for (int index = 0; index < schedule.countSteps(); index++) {
        if (schedule.getStep(index).raced() && target.features().contains(Feature.YIELD)) {
          variants.add(Insertions.insertPause(schedule, index, passedCount));
        }
      }
    }
    return variants;
  }
}
