package isofarm.search.workload;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import java.util.ArrayList;
import java.util.List;

/**
 * A dependency cycle that a model forbids. Edge i leads from transaction i to the next.
 *
 * @param keyIndexes for each edge, the index of its key among the round's keys
 */
public record CycleShape(List<EdgeType> edges, List<Integer> keyIndexes) {
  private static final List<EdgeType> EDGE_TYPES = List.of(EdgeType.RW, EdgeType.WR, EdgeType.WW);
  private static final int[] EDGE_WEIGHTS = {50, 30, 20};

  /** Cycles without an anti-dependency test only the most basic mechanisms. */
  private static final int WITHOUT_ANTI_DEPENDENCY_PERCENT = 35;

  private static final int SHARED_KEY_PERCENT = 20;

  public static CycleShape drawShape(Workload workload, Settings settings) {
    int length = settings.getValue(Parameter.CYCLE_LENGTH);
    SeededRandom random = workload.getRandom();
    List<EdgeType> edges = new ArrayList<>();
    // Only these cycles test what a serializable target adds to snapshot isolation.
    boolean needsPivot =
        isForbidden(List.of(EdgeType.RW, EdgeType.RW), workload.getModel())
            && random.drawChance(settings.getValue(Parameter.PIVOTS));
    do {
      edges.clear();
      for (int index = 0; index < length; index++) {
        edges.add(EDGE_TYPES.get(random.drawWeightedIndex(EDGE_WEIGHTS)));
      }
    } while (!isForbidden(edges, workload.getModel())
        || (needsPivot && !hasAdjacentAntiDependencies(edges))
        || (!edges.contains(EdgeType.RW) && !random.drawChance(WITHOUT_ANTI_DEPENDENCY_PERCENT)));

    List<Integer> keyIndexes = new ArrayList<>();
    int keyCount = 0;
    for (int index = 0; index < length; index++) {
      boolean isShared = index > 0 && random.drawChance(SHARED_KEY_PERCENT);
      keyIndexes.add(isShared ? random.drawIndex(keyCount) : keyCount++);
    }
    return new CycleShape(edges, keyIndexes);
  }

  public int countKeys() {
    int keyCount = 0;
    for (int keyIndex : keyIndexes) {
      keyCount = Math.max(keyCount, keyIndex + 1);
    }
    return keyCount;
  }

  static boolean isForbidden(List<EdgeType> edges, ConsistencyModel model) {
    return switch (model) {
      case READ_COMMITTED -> !edges.contains(EdgeType.RW);
      case MONOTONIC_ATOMIC_VIEW, READ_ATOMIC ->
          edges.indexOf(EdgeType.RW) == edges.lastIndexOf(EdgeType.RW);
      case SNAPSHOT_ISOLATION, STRONG_SESSION_SNAPSHOT_ISOLATION, STRONG_SNAPSHOT_ISOLATION ->
          !hasAdjacentAntiDependencies(edges);
      case REPEATABLE_READ, SERIALIZABLE, STRONG_SESSION_SERIALIZABLE, STRICT_SERIALIZABLE -> true;
    };
  }

  private static boolean hasAdjacentAntiDependencies(List<EdgeType> edges) {
    for (int index = 0; index < edges.size(); index++) {
      if (edges.get(index) == EdgeType.RW && edges.get((index + 1) % edges.size()) == EdgeType.RW) {
        return true;
      }
    }
    return false;
  }
}
