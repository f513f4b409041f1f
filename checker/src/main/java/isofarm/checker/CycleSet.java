package isofarm.checker;

import isofarm.checker.graph.Dependency;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The distinct cycles of a history. One fault usually closes a short cycle and many longer ones
 * around it, of any class. A cycle is therefore secondary if it shares two transactions with a
 * simpler one: a lost update, a shorter cycle, or one that needs no process or real-time edge when
 * it does.
 */
final class CycleSet {
  /** Each transaction is paired with this many of its successors in the cycle. */
  private static final int PAIR_DISTANCE = 3;

  /** Added to the length of a cycle with an order edge, to rank it after all others. */
  private static final long ORDER_EDGE_RANK = 1L << Integer.SIZE;

  private final History history;
  private final LongOpenHashSet cycleHashes = new LongOpenHashSet();
  private final SortedMap<Long, PackedCycles> cyclesOfRank = new TreeMap<>();

  CycleSet(History history) {
    this.history = history;
  }

  /** Adds a simple cycle, unless one with its name has the same transactions. */
  void addCycle(List<Dependency> cycle) {
    String name = CycleClass.classifyCycle(history, cycle).name();
    long hash = name.hashCode();
    boolean hasOrderEdge = false;
    for (Dependency edge : cycle) {
      hash += HashCommon.murmurHash3(edge.from() + 1L);
      hasOrderEdge |= edge.type().isOrder();
    }
    if (cycleHashes.add(hash)) {
      long rank = name.equals(CycleClass.LOST_UPDATE) ? 0 : cycle.size();
      cyclesOfRank
          .computeIfAbsent(
              rank + (hasOrderEdge ? ORDER_EDGE_RANK : 0), unused -> new PackedCycles(cycle.size()))
          .addCycle(cycle);
    }
  }

  /** Reports the primary cycles, and if {@code keepsEveryClass} one of each remaining class. */
  void forEachPrimaryCycle(
      boolean keepsEveryClass, BiConsumer<CycleClass, List<Dependency>> consumer) {
    LongOpenHashSet simplerPairs = new LongOpenHashSet();
    Set<String> primaryClasses = new HashSet<>();
    Map<String, List<Dependency>> secondaryOfClass = new TreeMap<>();
    for (PackedCycles cycles : cyclesOfRank.values()) {
      List<long[]> newPairs = new ArrayList<>();
      for (int index = 0; index < cycles.getCycleCount(); index++) {
        List<Dependency> cycle = cycles.getCycle(index);
        CycleClass cycleClass = CycleClass.classifyCycle(history, cycle);
        long[] pairs = listPairs(cycle);
        if (containsAny(simplerPairs, pairs)) {
          secondaryOfClass.putIfAbsent(cycleClass.adyaClass(), cycle);
        } else {
          newPairs.add(pairs);
          primaryClasses.add(cycleClass.adyaClass());
          consumer.accept(cycleClass, cycle);
        }
      }
      for (long[] pairs : newPairs) {
        for (long pair : pairs) {
          simplerPairs.add(pair);
        }
      }
    }
    secondaryOfClass.keySet().removeAll(primaryClasses);
    if (keepsEveryClass) {
      for (List<Dependency> cycle : secondaryOfClass.values()) {
        consumer.accept(CycleClass.classifyCycle(history, cycle), cycle);
      }
    }
  }

  private static long[] listPairs(List<Dependency> cycle) {
    int distanceLimit = Math.min(PAIR_DISTANCE, cycle.size() / 2);
    long[] pairs = new long[cycle.size() * distanceLimit];
    for (int index = 0; index < pairs.length; index++) {
      int first = cycle.get(index / distanceLimit).from();
      int second =
          cycle.get((index / distanceLimit + index % distanceLimit + 1) % cycle.size()).from();
      pairs[index] = (long) Math.min(first, second) << Integer.SIZE | Math.max(first, second);
    }
    return pairs;
  }

  private static boolean containsAny(LongOpenHashSet set, long[] values) {
    for (long value : values) {
      if (set.contains(value)) {
        return true;
      }
    }
    return false;
  }
}
