package isofarm.checker.derivation;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.graph.Reachability;
import isofarm.checker.inference.RegisterVersions;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.IntConsumer;

/**
 * Adds the forced version orders that can be found from one topological order, to a fixed point.
 */
final class SaturationRound {
  /** An entry is compared with this many versions of its key on each side. */
  private static final int NEIGHBOR_COUNT = Long.SIZE;

  /** The arcs that the searches for one list of distant pairs share: about 30 ms. */
  private static final long SEARCH_STEP_LIMIT = 1 << 22;

  private static final int MINIMUM_STEPS_PER_SEARCH = 64;

  private final History history;
  private final RegisterVersions versions;
  private final ModelRules rules;
  private final EventOrder order;
  private final KeyTimelines timelines;
  private final Reachability reachability;
  private final DerivedEdges edges;

  /** Per rank, bit i is set if the version i + 1 ranks below is known to precede it. */
  private final long[] earlierVersions;

  /** The other known orders, as pairs of writes. */
  private final LongOpenHashSet orderedPairs = new LongOpenHashSet();

  private boolean hasCycle;
  private boolean hasBackwardEdge;
  private boolean hasDistantBackwardEdge;

  SaturationRound(
      History history,
      RegisterVersions versions,
      ModelRules rules,
      EventOrder order,
      KeyTimelines timelines,
      DerivedEdges edges,
      int windowWords) {
    this.history = history;
    this.versions = versions;
    this.rules = rules;
    this.order = order;
    this.timelines = timelines;
    this.edges = edges;
    reachability = new Reachability(order, windowWords);
    earlierVersions = new long[timelines.writes.length];
  }

  void addForcedOrders() {
    propagateChanges();
    LongArrayList stalePairs = new LongArrayList();
    LongArrayList otherPairs = new LongArrayList();
    for (int index = 0; index < timelines.entries.size() && !hasCycle; index++) {
      int access = timelines.entries.getInt(index);
      if (history.getVerb(access).isRead()) {
        addDistantPairs(access, timelines.isStale(access) ? stalePairs : otherPairs);
      } else if (!timelines.installsVersion(access)
          && timelines.ranks[access] > timelines.firstRanks[history.getKey(access)]) {
        addIfDistant(timelines.ranks[access] - 1, access, otherPairs);
      }
    }
    int foundCount;
    do {
      foundCount = searchPairs(stalePairs) + searchPairs(otherPairs);
      propagateChanges();
    } while (foundCount > 0
        && !hasCycle
        && reachability.getSearchStepCount() < 2 * SEARCH_STEP_LIMIT);
  }

  /** Returns whether an added edge contradicts the order of this round. */
  boolean hasBackwardEdge() {
    return hasBackwardEdge;
  }

  /** Returns whether such an edge is longer than a window, so that a new order may show more. */
  boolean hasDistantBackwardEdge() {
    return hasDistantBackwardEdge;
  }

  private void propagateChanges() {
    IntConsumer examiner = this::examinePosition;
    for (int position = reachability.findChangedPosition(0);
        position != NONE && !hasCycle;
        position = reachability.findChangedPosition(position)) {
      reachability.propagateChange(position, examiner);
    }
  }

  /** Orders the versions that reach an entry of {@code position}. */
  private void examinePosition(int position) {
    hasCycle |= reachability.isAncestor(position, position);
    for (int index = timelines.firstEntries[position];
        index < timelines.firstEntries[position + 1];
        index++) {
      int access = timelines.entries.getInt(index);
      orderEarlierVersions(position, access);
      if (reachability.hasLaterAncestor(position)
          || (rules.allowsAdjacentRw() && timelines.installsVersion(access))) {
        orderLaterVersions(position, access);
      }
    }
  }

  /** Starts with the nearest version, and skips those that are known to precede it. */
  private void orderEarlierVersions(int position, int access) {
    int[] starts = selectPathStarts(access);
    int version = findVersion(access);
    int versionRank = timelines.installsVersion(version) ? timelines.ranks[version] : 0;
    int first =
        Math.max(
            timelines.firstRanks[history.getKey(access)], timelines.ranks[access] - NEIGHBOR_COUNT);
    for (int rank = timelines.ranks[access] - 1; rank >= first; ) {
      int shift = versionRank - rank - 1;
      int knownCount =
          shift < 0 ? 0 : Long.numberOfTrailingZeros(~(earlierVersions[versionRank] >>> shift));
      if (knownCount > 0) {
        rank -= knownCount;
      } else if (!reachability.isInWindow(timelines.commits[rank], position)) {
        return;
      } else {
        addOrderIfReached(starts, rank--, position, access);
      }
    }
  }

  private void orderLaterVersions(int position, int access) {
    int[] starts = selectPathStarts(access);
    int end =
        Math.min(
            timelines.firstRanks[history.getKey(access) + 1],
            timelines.ranks[access] + NEIGHBOR_COUNT);
    for (int rank = timelines.ranks[access];
        rank < end && reachability.isInWindow(timelines.commits[rank], position);
        rank++) {
      addOrderIfReached(starts, rank, position, access);
    }
  }

  private void addOrderIfReached(int[] starts, int rank, int position, int access) {
    if (reachability.isAncestor(starts[rank], position)) {
      addOrder(rank, access);
    }
  }

  private int findVersion(int access) {
    return history.getVerb(access).isWrite() ? access : versions.getSource(access);
  }

  /**
   * Two writers of a key cannot overlap, so a path from the snapshot of one to the commit of the
   * other orders them. An observer needs a path from the commit.
   */
  private int[] selectPathStarts(int pathEnd) {
    return timelines.installsVersion(pathEnd) ? timelines.snapshots : timelines.commits;
  }

  private int findPosition(int access, boolean isCommit) {
    int transaction = history.getTransaction(access);
    EventGraph graph = order.getGraph();
    return order.getPosition(
        isCommit ? graph.getCommit(transaction) : graph.getSnapshot(transaction));
  }

  /** Adds the pairs that decide whether {@code read} precedes the versions near or before it. */
  private void addDistantPairs(int read, LongArrayList pairs) {
    int source = timelines.ranks[versions.getSource(read)];
    int next = timelines.ranks[read];
    if (next < timelines.firstRanks[history.getKey(read) + 1]
        && reachability.isInWindow(findPosition(read, false), timelines.commits[next])) {
      addIfDistant(source, timelines.writes[next], pairs);
    }
    if (timelines.isStale(read)) {
      addIfDistant(source, timelines.writes[source + 1], pairs);
      addIfDistant(source, timelines.writes[next - 1], pairs);
      addIfDistant(next - 1, read, pairs);
    }
  }

  private void addIfDistant(int rank, int pathEnd, LongArrayList pairs) {
    if (!reachability.isInWindow(
        selectPathStarts(pathEnd)[rank],
        findPosition(pathEnd, timelines.installsVersion(pathEnd)))) {
      pairs.add((long) rank << Integer.SIZE | pathEnd);
    }
  }

  /** Orders and removes the pairs between which a path is found. Returns their number. */
  private int searchPairs(LongArrayList pairs) {
    int pairCount = pairs.size();
    int remainingCount = 0;
    for (int index = 0; index < pairCount && !hasCycle; index++) {
      long pair = pairs.getLong(index);
      int rank = (int) (pair >> Integer.SIZE);
      int pathEnd = (int) pair;
      if (precedesInRealTime(timelines.writes[rank], pathEnd)
          || reachability.searchPath(
              selectPathStarts(pathEnd)[rank],
              findPosition(pathEnd, timelines.installsVersion(pathEnd)),
              Math.max(MINIMUM_STEPS_PER_SEARCH, SEARCH_STEP_LIMIT / pairCount))) {
        addOrder(rank, pathEnd);
      } else {
        pairs.set(remainingCount++, pair);
      }
    }
    pairs.size(remainingCount);
    return pairCount - remainingCount;
  }

  private boolean precedesInRealTime(int first, int second) {
    return rules.includesRealTimeOrder()
        && history.precedesInRealTime(
            history.getTransaction(first), history.getTransaction(second));
  }

  /**
   * Adds the edges that follow from a path between the version of {@code rank} and {@code pathEnd}.
   */
  private void addOrder(int rank, int pathEnd) {
    int earlier = timelines.writes[rank];
    int later = findVersion(pathEnd);
    if (later == earlier
        || history.getTransaction(earlier) == history.getTransaction(pathEnd)
        || !recordOrder(rank, later)
        || versions.getSource(later) == earlier) {
      return;
    }
    // With one event per transaction, a path between the writers makes their ww edge redundant.
    if (later != pathEnd || (rules.allowsAdjacentRw() && timelines.installsVersion(later))) {
      addEdge(earlier, later, earlier, pathEnd);
    }
    for (int read = versions.getNextRead(earlier);
        read != NONE;
        read = versions.getNextRead(read)) {
      if (timelines.hasEntry(read)
          && history.getTransaction(read) != history.getTransaction(later)) {
        addEdge(read, later, earlier, pathEnd);
      }
    }
  }

  /** Returns false if the order is known, directly or by transitivity. */
  private boolean recordOrder(int rank, int later) {
    int laterRank = timelines.ranks[later];
    int shift = laterRank - rank - 1;
    if (shift < 0 || shift >= Long.SIZE || !timelines.installsVersion(later)) {
      return orderedPairs.add((long) timelines.writes[rank] << Integer.SIZE | later);
    }
    long known = earlierVersions[laterRank];
    earlierVersions[laterRank] |= (earlierVersions[rank] << 1 | 1) << shift;
    return (known >>> shift & 1) == 0;
  }

  /** Adds the edge from a write or a read to the write {@code later}, unless a path implies it. */
  private void addEdge(int access, int later, int pathStart, int pathEnd) {
    boolean isVulnerable = edges.isVulnerable(access);
    int from = findPosition(access, !isVulnerable);
    int to = findPosition(later, isVulnerable);
    if (hasCycle || reachability.isAncestor(from, to) || precedesInRealTime(access, later)) {
      return;
    }
    hasCycle = reachability.isAncestor(to, from);
    hasBackwardEdge |= from > to;
    hasDistantBackwardEdge |= from - to > reachability.getWindowSize();
    edges.addEdge(access, later, pathStart, pathEnd);
    reachability.addArc(from, to);
  }
}
