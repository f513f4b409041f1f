package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * The transitive closure of a growing graph over the positions of an {@link EventOrder}. Each
 * position has a bit set of its ancestors within a window around it, which a worklist propagates.
 */
public final class Reachability {
  private static final int WORD_SHIFT = 6;

  /**
   * Until all searches together have visited this many arcs, about 0.5 s, each may exceed its limit
   * to complete a position. A position with very many arcs would otherwise make their cost
   * quadratic.
   */
  private static final long OVERRUN_STEP_LIMIT = 1 << 26;

  private final int windowWords;
  private final int lastWindowStart;
  private final long[] ancestors;
  private final BitSet changedPositions = new BitSet();

  /** Per position, the greatest position that is known to reach it. */
  private final int[] latestAncestors;

  private final int[] firstArcs;

  /** Per arc, its target and the next arc of its source. */
  private final IntArrayList arcs;

  private final int[] searchEpochs;
  private int epoch;
  private long stepCount;

  /** Every position starts as changed. A window has at most {@code wordLimit} words of 64 bits. */
  public Reachability(EventOrder order, int wordLimit) {
    int positionCount = order.getPositionCount();
    int totalWords = (positionCount >> WORD_SHIFT) + 1;
    windowWords = Math.min(wordLimit, totalWords);
    lastWindowStart = totalWords - windowWords;
    ancestors = new long[positionCount * windowWords];
    changedPositions.set(0, positionCount);
    latestAncestors = new int[positionCount];
    searchEpochs = new int[positionCount];
    firstArcs = new int[positionCount];
    Arrays.fill(firstArcs, NONE);
    EventGraph graph = order.getGraph();
    arcs = new IntArrayList(3 * graph.getArcCount());
    for (int position = 0; position < positionCount; position++) {
      int event = order.getEvent(position);
      for (int arc = graph.getFirstArc(event); arc < graph.getFirstArc(event + 1); arc++) {
        linkPositions(position, order.getPosition(graph.getTarget(arc)));
      }
    }
  }

  private void linkPositions(int from, int to) {
    arcs.add(to);
    arcs.add(firstArcs[from]);
    firstArcs[from] = arcs.size() - 2;
  }

  public int getWindowSize() {
    return windowWords << WORD_SHIFT;
  }

  private int getWindowStart(int position) {
    return Math.max(0, Math.min(lastWindowStart, (position >> WORD_SHIFT) - windowWords / 2));
  }

  /** Returns whether {@code from} is in the window of {@code to}. */
  public boolean isInWindow(int from, int to) {
    int word = (from >> WORD_SHIFT) - getWindowStart(to);
    return word >= 0 && word < windowWords;
  }

  /** Returns whether a path within the window of {@code to} has been propagated. */
  public boolean isAncestor(int from, int to) {
    int word = (from >> WORD_SHIFT) - getWindowStart(to);
    return word >= 0
        && word < windowWords
        && (ancestors[to * windowWords + word] >>> from & 1) != 0;
  }

  public boolean hasLaterAncestor(int position) {
    return latestAncestors[position] > position;
  }

  public void addArc(int from, int to) {
    linkPositions(from, to);
    mergeAncestors(from, to);
  }

  /** Returns the next changed position from {@code start}, cyclically, or {@code NONE}. */
  public int findChangedPosition(int start) {
    int position = changedPositions.nextSetBit(start);
    return position == NONE ? changedPositions.nextSetBit(0) : position;
  }

  /**
   * Runs {@code examiner} until it leaves {@code position} unchanged, and updates its successors.
   */
  public void propagateChange(int position, IntConsumer examiner) {
    while (changedPositions.get(position)) {
      changedPositions.clear(position);
      examiner.accept(position);
    }
    for (int arc = firstArcs[position]; arc != NONE; arc = arcs.getInt(arc + 1)) {
      mergeAncestors(position, arcs.getInt(arc));
    }
  }

  private void mergeAncestors(int from, int to) {
    int fromStart = getWindowStart(from);
    int toStart = getWindowStart(to);
    int fromOffset = from * windowWords - fromStart;
    int toOffset = to * windowWords - toStart;
    long newBits = 0;
    int end = Math.min(fromStart, toStart) + windowWords;
    for (int word = Math.max(fromStart, toStart); word < end; word++) {
      long bits = ancestors[fromOffset + word] | (word == from >> WORD_SHIFT ? 1L << from : 0);
      newBits |= bits & ~ancestors[toOffset + word];
      ancestors[toOffset + word] |= bits;
    }
    if (newBits != 0) {
      latestAncestors[to] = Math.max(latestAncestors[to], Math.max(from, latestAncestors[from]));
      changedPositions.set(to);
    }
  }

  /**
   * Returns whether a depth-first search of about {@code stepLimit} arcs finds a path into the
   * window of {@code to}, and on to it.
   */
  public boolean searchPath(int from, int to, long stepLimit) {
    epoch++;
    IntArrayList pending = IntArrayList.of(from);
    for (long lastStep = stepCount + stepLimit; !pending.isEmpty() && stepCount < lastStep; ) {
      for (int arc = firstArcs[pending.popInt()]; arc != NONE; arc = arcs.getInt(arc + 1)) {
        int next = arcs.getInt(arc);
        if (++stepCount > Math.max(lastStep, OVERRUN_STEP_LIMIT)) {
          return false;
        } else if (next == to || isAncestor(next, to)) {
          return true;
        } else if (next < to && searchEpochs[next] != epoch) {
          searchEpochs[next] = epoch;
          pending.push(next);
        }
      }
    }
    return false;
  }

  /** Returns how many arcs all searches have visited. */
  public long getSearchStepCount() {
    return stepCount;
  }
}
