package isofarm.shrinker.reduction;

import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The reductions of one build's failing cuts. One fault hits many transactions of one shape, whose
 * cuts differ only in the names of keys, values and sessions. Thread-safe.
 */
public final class ReductionCache {
  private static final int MAXIMUM_SIZE = 2_000;

  private record Shape(long actionHash, String signature) {}

  private final Map<Shape, Recording> reductionsByShape = new ConcurrentHashMap<>();

  Optional<Recording> findReduction(Recording cut) {
    return Optional.ofNullable(reductionsByShape.get(computeShape(cut)));
  }

  void putReduction(Recording cut, Recording reduced) {
    if (reduced.schedule().isShort() && reductionsByShape.size() < MAXIMUM_SIZE) {
      reductionsByShape.put(computeShape(cut), reduced);
    }
  }

  private static Shape computeShape(Recording cut) {
    return new Shape(
        Renaming.renameKeys(FaultEdits.renameSessionsAndValues(cut.schedule()), key -> true)
            .hashActions(),
        cut.failure().signature());
  }
}
