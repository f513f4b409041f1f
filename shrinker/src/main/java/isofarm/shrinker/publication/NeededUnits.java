package isofarm.shrinker.publication;

import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * The units whose removal from an earlier schedule of one publication did not fail. They only order
 * the next {@link RemovalCheck}, and support no claim.
 */
final class NeededUnits {
  private final IntSet firstStepIds = new IntOpenHashSet();

  /** Other schedules lose their needless units between two checks, by screening or reduction. */
  static boolean isTracked(Schedule schedule) {
    return schedule.isShort() && schedule.hasFault();
  }

  void addUnit(Schedule schedule, Unit unit) {
    firstStepIds.add(schedule.getId(unit.getFirstIndex()));
  }

  boolean containsUnit(Schedule schedule, Unit unit) {
    return firstStepIds.contains(schedule.getId(unit.getFirstIndex()));
  }

  /** Returns the number of units of {@code recording} that are neither cited nor needed. */
  long countUntestedUnits(Recording recording) {
    return RemovalCheck.listRemovedUnits(recording).stream()
        .filter(unit -> !unit.isCited() && !containsUnit(recording.schedule(), unit))
        .count();
  }
}
