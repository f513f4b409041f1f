package isofarm.checker.derivation;

import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.RegisterVersions;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The accesses of {@link RegisterVersions} in one {@link EventOrder}. An entry is a version at its
 * commit, or an observer at its snapshot: a read, or under snapshot isolation a blind delete, which
 * removes only a version that its snapshot contains. Ranks number the versions by key and position.
 */
final class KeyTimelines {
  private final History history;
  private final RegisterVersions versions;
  private final ModelRules rules;
  private final BitSet excludedTransactions;

  /** Per key, its first rank. */
  final int[] firstRanks;

  // Per rank.
  final int[] writes;
  final int[] snapshots;
  final int[] commits;

  /** The accesses of the entries by position, and the first index of each position. */
  final IntArrayList entries = new IntArrayList();

  final int[] firstEntries;

  /** Per access, the rank of a version, or of the next version after an observer. */
  final int[] ranks;

  KeyTimelines(
      History history,
      RegisterVersions versions,
      ModelRules rules,
      BitSet excludedTransactions,
      EventOrder order) {
    this.history = history;
    this.versions = versions;
    this.rules = rules;
    this.excludedTransactions = excludedTransactions;
    firstRanks = new int[history.getSymbols().getKeyCount() + 1];
    ranks = new int[history.getAccessCount()];
    for (int access = 0; access < ranks.length; access++) {
      if (hasEntry(access) && installsVersion(access)) {
        firstRanks[history.getKey(access) + 1]++;
      }
    }
    for (int key = 1; key < firstRanks.length; key++) {
      firstRanks[key] += firstRanks[key - 1];
    }
    writes = new int[firstRanks[firstRanks.length - 1]];
    snapshots = new int[writes.length];
    commits = new int[writes.length];
    firstEntries = new int[order.getPositionCount() + 1];
    int[] nextRanks = firstRanks.clone();
    for (int position = 0; position < order.getPositionCount(); position++) {
      addEntries(order, position, nextRanks);
      firstEntries[position + 1] = entries.size();
    }
  }

  private void addEntries(EventOrder order, int position, int[] nextRanks) {
    EventGraph graph = order.getGraph();
    int event = order.getEvent(position);
    int vertex = graph.getVertex(event);
    if (vertex >= history.getTransactionCount()) {
      return;
    }
    for (int access = history.getAccessStart(vertex);
        access < history.getAccessEnd(vertex);
        access++) {
      boolean isVersion = installsVersion(access);
      if (event != (isVersion ? graph.getCommit(vertex) : graph.getSnapshot(vertex))
          || !hasEntry(access)) {
        continue;
      }
      int rank = nextRanks[history.getKey(access)];
      entries.add(access);
      ranks[access] = rank;
      if (isVersion) {
        writes[rank] = access;
        snapshots[rank] = order.getPosition(graph.getSnapshot(vertex));
        commits[rank] = position;
        nextRanks[history.getKey(access)]++;
      }
    }
  }

  boolean hasEntry(int access) {
    if (!versions.containsAccess(access)
        || excludedTransactions.get(history.getTransaction(access))) {
      return false;
    }
    // Where phantoms are allowed, a delete that finds no row is ordered with no write.
    return history.getVerb(access).isWrite()
        ? !versions.isBlindDelete(access) || rules.includesAntiDependency(EdgeType.PREDICATE_RW)
        : excludedTransactions.isEmpty()
            || !excludedTransactions.get(history.getTransaction(versions.getSource(access)));
  }

  /** Returns whether {@code access} is a write that conflicts with every other write of its key. */
  boolean installsVersion(int access) {
    return history.getVerb(access).isWrite()
        && (rules.isSerializable() || !versions.isBlindDelete(access));
  }

  /** Returns whether a version lies between {@code read} and the version that it returned. */
  boolean isStale(int read) {
    return ranks[versions.getSource(read)] + 1 != ranks[read];
  }

  /** Returns whether each read returns the latest write, and no two writers of a key overlap. */
  boolean isExecution() {
    BitSet deletedRanks = new BitSet();
    for (int index = 0; index < entries.size(); index++) {
      int access = entries.getInt(index);
      int rank = ranks[access];
      if (rank == firstRanks[history.getKey(access)]) {
        continue;
      }
      if (history.getVerb(access).isWrite() && !installsVersion(access)) {
        deletedRanks.set(rank - 1);
      } else if (installsVersion(access)
          ? commits[rank - 1] > snapshots[rank]
          : isStale(access) || deletedRanks.get(rank - 1)) {
        return false;
      }
    }
    return true;
  }
}
