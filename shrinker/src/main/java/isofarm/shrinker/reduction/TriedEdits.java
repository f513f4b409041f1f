package isofarm.shrinker.reduction;

import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The edits that a reduction has tried, by the identifiers of their steps. */
final class TriedEdits {
  private final Set<Object> edits = new HashSet<>();
  private final List<BitSet> removals = new ArrayList<>();

  void addAll(TriedEdits other) {
    edits.addAll(other.edits);
    removals.addAll(other.removals);
  }

  boolean addEdit(Object edit) {
    return edits.add(edit);
  }

  /** Records the removal of {@code units} and returns true, unless it {@link #isRejected}. */
  boolean addRemoval(Schedule schedule, List<Unit> units) {
    return !isRejected(schedule, units) && removals.add(collectIds(schedule, units));
  }

  private static BitSet collectIds(Schedule schedule, List<Unit> units) {
    BitSet ids = new BitSet();
    units.forEach(unit -> unit.stepIndexes().forEach(index -> ids.set(schedule.getId(index))));
    return ids;
  }

  /**
   * Returns whether {@code units} include all that is left of a rejected removal. For example, if A
   * and B could not go together, and A has gone since, then B must stay.
   */
  boolean isRejected(Schedule schedule, List<Unit> units) {
    BitSet removedIds = collectIds(schedule, units);
    BitSet keptIds = new BitSet();
    IntStream.range(0, schedule.countSteps()).map(schedule::getId).forEach(keptIds::set);
    keptIds.andNot(removedIds);
    // Nothing is left of an adopted removal, so it intersects neither set.
    return removals.stream()
        .anyMatch(earlier -> earlier.intersects(removedIds) && !earlier.intersects(keptIds));
  }

  void forgetEdits() {
    edits.clear();
    removals.clear();
  }
}
