package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a topological order of an {@link EventGraph}, and changes it to satisfy clauses. A clause
 * is a list of arcs of which at least one must agree with the order.
 *
 * <p>The solver assumes one arc of each violated clause. If every arc closes a cycle, it records
 * the assumptions on those cycles as a nogood, and retracts the latest. No nogood is ever assumed
 * again, so the search terminates, and an empty nogood shows that no order exists.
 */
public final class PrecedenceSolver {
  private static final int POSITIONS_PER_STEP = 4;

  private final int[] events;
  private final int[] positions;
  private final Adjacency successors;
  private final Adjacency predecessors;
  private final IntConsumer moveListener;

  /** Maps each assumed arc to the step count at its assumption. */
  private final Long2LongOpenHashMap assumedArcs = new Long2LongOpenHashMap();

  private final Long2ObjectOpenHashMap<List<long[]>> nogoodsByArc = new Long2ObjectOpenHashMap<>();

  /** By event, the number of the latest traversal that reached it, and its parent there. */
  private final int[] traversals;

  private final int[] parents;
  private int traversalCount;
  private int nextVariable;
  private final long stepLimit;
  private long stepCount;

  /**
   * Starts from {@code order}, which must have no cycle.
   *
   * @param moveListener receives the events that moved past others, the farthest first
   */
  public PrecedenceSolver(
      EventOrder order, int variableLimit, long stepLimit, IntConsumer moveListener) {
    this.stepLimit = stepLimit;
    this.moveListener = moveListener;
    EventGraph graph = order.getGraph();
    nextVariable = graph.getEventCount();
    events = new int[order.getPositionCount() + 2 * variableLimit];
    positions = new int[graph.getEventCount() + 2 * variableLimit];
    for (int position = 0; position < events.length; position++) {
      int offset = position - order.getPositionCount();
      setPosition(offset < 0 ? order.getEvent(position) : nextVariable + offset, position);
    }
    traversals = new int[positions.length];
    parents = new int[positions.length];
    successors = new Adjacency(order, positions.length, true);
    predecessors = new Adjacency(order, positions.length, false);
  }

  public static long createArc(int source, int target) {
    return (long) source << Integer.SIZE | target;
  }

  public static long reverseArc(long arc) {
    return createArc(getTarget(arc), getSource(arc));
  }

  /**
   * Returns one of {@code variableLimit} Boolean variables, as an arc that agrees with the order.
   */
  public long createVariable() {
    nextVariable += 2;
    return createArc(nextVariable - 2, nextVariable - 1);
  }

  public static int getSource(long arc) {
    return (int) (arc >> Integer.SIZE);
  }

  public static int getTarget(long arc) {
    return (int) arc;
  }

  public boolean precedes(int first, int second) {
    return positions[first] < positions[second];
  }

  /** Returns by how many positions the source of {@code arc} follows its target. */
  public int measureViolation(long arc) {
    return positions[getSource(arc)] - positions[getTarget(arc)];
  }

  /** Counts work of the caller toward the step limit. */
  public void addSteps(int count) {
    stepCount += count;
  }

  public boolean isExhausted() {
    return stepCount > stepLimit;
  }

  /**
   * Makes the cheapest possible arc of {@code violatedClause} agree with the order. That can
   * violate earlier clauses, which the caller must then submit again.
   *
   * @return false if no order satisfies all clauses so far, or the step limit is exceeded
   */
  public boolean satisfyClause(LongCollection violatedClause, LongUnaryOperator computeCost) {
    LongList clause = new LongArrayList(new LongOpenHashSet(violatedClause));
    clause.removeIf((long arc) -> getSource(arc) == getTarget(arc));
    clause.sort(
        (long first, long second) ->
            Long.compare(computeCost.applyAsLong(first), computeCost.applyAsLong(second)));
    if (!clause.isEmpty() && measureViolation(clause.getLong(0)) < 0) {
      throw new IllegalArgumentException("violatedClause has an arc that agrees with the order");
    }
    stepCount += violatedClause.size();
    while (!isExhausted()) {
      LongSet conflict = new LongOpenHashSet();
      for (int index = 0; index < clause.size() && !isExhausted(); index++) {
        if (assumeArc(clause.getLong(index), conflict)) {
          return true;
        }
      }
      if (conflict.isEmpty()) {
        return false;
      }
      addNogood(conflict.toLongArray());
    }
    return false;
  }

  private void addNogood(long[] nogood) {
    long latest = nogood[0];
    for (long arc : nogood) {
      nogoodsByArc.computeIfAbsent(arc, unused -> new ArrayList<>()).add(nogood);
      latest = assumedArcs.get(arc) > assumedArcs.get(latest) ? arc : latest;
    }
    assumedArcs.remove(latest);
    successors.getNeighbors(getSource(latest)).rem(getTarget(latest));
    predecessors.getNeighbors(getTarget(latest)).rem(getSource(latest));
  }

  /** Assumes {@code arc}, or adds the assumptions that exclude it to {@code conflict}. */
  private boolean assumeArc(long arc, LongSet conflict) {
    for (long[] nogood : nogoodsByArc.getOrDefault(arc, List.of())) {
      stepCount += nogood.length;
      if (Arrays.stream(nogood).allMatch(other -> other == arc || assumedArcs.containsKey(other))) {
        Arrays.stream(nogood).filter(other -> other != arc).forEach(conflict::add);
        return false;
      }
    }
    int source = getSource(arc);
    int target = getTarget(arc);
    IntList descendants = traverseArcs(target, source, true);
    if (traversals[source] == traversalCount) {
      for (int event = source; event != target; event = parents[event]) {
        if (assumedArcs.containsKey(createArc(parents[event], event))) {
          conflict.add(createArc(parents[event], event));
        }
      }
      return false;
    }
    IntList ancestors = traverseArcs(source, target, false);
    if (ancestors.size() <= descendants.size()) {
      moveEvents(ancestors, positions[source], positions[target]);
    } else {
      moveEvents(descendants, positions[target], positions[source]);
    }
    assumedArcs.put(arc, stepCount);
    successors.getNeighbors(source).add(target);
    predecessors.getNeighbors(target).add(source);
    return true;
  }

  /**
   * Returns the events between {@code start} and {@code end} that {@code start} reaches, and stops
   * at {@code end}. Assumed arcs are followed last, so a path has as few of them as possible.
   */
  private IntList traverseArcs(int start, int end, boolean isForward) {
    traversalCount++;
    IntList reached = new IntArrayList();
    LongArrayFIFOQueue queue = new LongArrayFIFOQueue();
    queue.enqueue(createArc(NONE, start));
    while (!queue.isEmpty() && traversals[end] != traversalCount) {
      long entry = queue.dequeueLong();
      int event = getTarget(entry);
      if (traversals[event] == traversalCount) {
        continue;
      }
      traversals[event] = traversalCount;
      parents[event] = getSource(entry);
      reached.add(event);
      IntArrayList neighbors = (isForward ? successors : predecessors).getNeighbors(event);
      stepCount += 1 + neighbors.size();
      for (int index = 0; index < neighbors.size(); index++) {
        int next = neighbors.getInt(index);
        if (traversals[next] == traversalCount
            || (isForward ? positions[next] > positions[end] : positions[next] < positions[end])) {
          continue;
        }
        if (isForward && assumedArcs.containsKey(createArc(event, next))) {
          queue.enqueue(createArc(event, next));
        } else {
          queue.enqueueFirst(createArc(event, next));
        }
      }
    }
    return reached;
  }

  /** Moves the events of one traversal from position {@code start} past the one at {@code end}. */
  private void moveEvents(IntList reached, int start, int end) {
    int traversal = traversals[reached.getInt(0)];
    int direction = Integer.signum(end - start);
    IntList moved = new IntArrayList(reached.size());
    int free = start;
    for (int position = start; position != end + direction; position += direction) {
      if (traversals[events[position]] == traversal) {
        moved.add(events[position]);
      } else {
        setPosition(events[position], free);
        free += direction;
      }
    }
    for (int index = 0; index < moved.size(); index++) {
      setPosition(moved.getInt(index), free + index * direction);
    }
    stepCount += 1 + Math.abs(end - start) / POSITIONS_PER_STEP;
    for (int index = moved.size() - 1; index >= 0; index--) {
      moveListener.accept(moved.getInt(index));
    }
  }

  private void setPosition(int event, int position) {
    events[position] = event;
    positions[event] = position;
  }
}
