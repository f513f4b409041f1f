package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import isofarm.checker.exact.GuessedExecution.ExternalRead;
import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A depth-first search for an order in which each transaction commits between its start and its
 * end, or never if its outcome is unknown. It only proposes the order to a {@link
 * GuessedExecution}, and a failure proves nothing.
 */
final class CommitOrderSearch {
  /** The snapshots that a transaction may read from, as far as its level allows. */
  enum Snapshots {
    AT_COMMIT,
    SINCE_START,
    STALE
  }

  private static final int BASE_STEP_LIMIT = 50_000;
  private static final int COMPARISONS_PER_STEP = 4;
  private static final int STEPS_PER_TRANSACTION = 500;

  /** Stands for every state but the absent one, which is what a delete of a row requires. */
  private static final long PRESENT = -1;

  private static final Comparator<Entry> BY_START =
      Comparator.comparingInt(Entry::start).thenComparingInt(Entry::transaction);
  private static final Comparator<Entry> BY_END =
      Comparator.comparingInt(Entry::end).thenComparingInt(Entry::transaction);

  /** {@code pendingSets} contain the entry until it is committed or discarded. */
  private record Entry(
      int transaction,
      int start,
      int end,
      List<ExternalRead> reads,
      Collection<IntArrayList> writeLists,
      Set<Integer> writtenKeys,
      Set<Integer> keys,
      List<NavigableSet<Entry>> pendingSets) {}

  private record KeyState(int key, long state) {}

  /** The pending transactions that read a state of a key, and those that write it. */
  private record StateUsers(NavigableSet<Entry> readers, NavigableSet<Entry> writers) {}

  private record Move(Entry entry, boolean commits) {}

  /** An applied move, with what its reversal needs. */
  private record Frame(
      Move move, List<VersionChain> chains, long previousHash, Iterator<Move> alternatives) {}

  private final History history;
  private final GuessedExecution execution;
  private final Snapshots snapshots;
  private final boolean isSerial;
  private final boolean allowsLateCommits;
  private final StateHashes states;
  private final NavigableSet<Entry> pendingByStart = new TreeSet<>(BY_START);
  private final NavigableSet<Entry> pendingByEnd = new TreeSet<>(BY_END);
  private final Map<KeyState, StateUsers> usersByState = new HashMap<>();
  private final IntArrayList order = new IntArrayList();

  /** By index in {@code order}, the earliest end of a transaction that was then pending. */
  private final IntArrayList deadlines = new IntArrayList();

  private final Deque<Frame> frames = new ArrayDeque<>();
  private final LongSet visitedHashes = new LongOpenHashSet();

  /** Identifies the pending transactions and the latest state of each key. */
  private long hash;

  private long stepCount;

  /**
   * {@code execution} must be unused. With {@code allowsLateCommits}, an unknown outcome has no
   * end.
   */
  CommitOrderSearch(
      History history, GuessedExecution execution, Snapshots snapshots, boolean allowsLateCommits) {
    this.history = history;
    this.execution = execution;
    this.snapshots = snapshots;
    this.allowsLateCommits = allowsLateCommits;
    isSerial = snapshots == Snapshots.AT_COMMIT;
    states = new StateHashes(history);
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (history.getOutcome(transaction) != Outcome.ABORTED) {
        addEntry(transaction);
      }
    }
  }

  private void addEntry(int transaction) {
    Map<Integer, IntArrayList> writesByKey = new HashMap<>();
    List<ExternalRead> reads = execution.collectReads(transaction, writesByKey);
    List<NavigableSet<Entry>> sets = new ArrayList<>(List.of(pendingByStart, pendingByEnd));
    for (ExternalRead read : reads) {
      long result = history.isRowDelete(read.access()) ? PRESENT : states.hashResult(read.access());
      // The result of a read after an own append is not the state that it found.
      if (read.isMatchingState().test(result)) {
        sets.add(getUsers(read.access(), result).readers);
      }
    }
    for (IntArrayList writes : writesByKey.values()) {
      long state = execution.applyWrites(StateHashes.ABSENT, writes, writes.size());
      sets.add(getUsers(writes.topInt(), state).writers);
      if (state != StateHashes.ABSENT) {
        sets.add(getUsers(writes.topInt(), PRESENT).writers);
      }
    }
    Entry entry =
        new Entry(
            transaction,
            history.getStartPosition(transaction),
            allowsLateCommits && !history.isCommitted(transaction)
                ? Integer.MAX_VALUE
                : history.getEndPosition(transaction),
            reads,
            List.copyOf(writesByKey.values()),
            Set.copyOf(writesByKey.keySet()),
            IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
                .mapToObj(history::getKey)
                .collect(Collectors.toUnmodifiableSet()),
            sets);
    sets.forEach(set -> set.add(entry));
  }

  private StateUsers getUsers(int access, long state) {
    return usersByState.computeIfAbsent(
        new KeyState(history.getKey(access), state),
        unused -> new StateUsers(new TreeSet<>(BY_END), new TreeSet<>(BY_START)));
  }

  /** Returns the transactions that commit, in their order. */
  Optional<int[]> findOrder() {
    long stepLimit = BASE_STEP_LIMIT;
    Iterator<Move> moves = listMoves();
    while (!pendingByEnd.isEmpty()) {
      stepLimit =
          Math.max(stepLimit, BASE_STEP_LIMIT + (long) STEPS_PER_TRANSACTION * frames.size());
      if (stepCount > stepLimit || (!moves.hasNext() && frames.isEmpty())) {
        return Optional.empty();
      }
      if (moves.hasNext()) {
        moves = applyMove(moves.next(), moves) ? listMoves() : moves;
      } else {
        moves = revertMove();
      }
    }
    return Optional.of(order.toIntArray());
  }

  private Iterator<Move> listMoves() {
    List<Move> moves = new ArrayList<>();
    if (pendingByEnd.isEmpty()) {
      return moves.iterator();
    }
    Entry first = pendingByEnd.first();
    List<Entry> started = new ArrayList<>();
    for (Entry entry : pendingByStart) {
      if (entry.start > first.end) {
        break;
      }
      stepCount += 1 + entry.reads.size() / COMPARISONS_PER_STEP;
      // A transaction without writes loses nothing by committing as early as it can.
      if (entry.writeLists.isEmpty() && findSnapshot(entry) != NONE) {
        return List.of(new Move(entry, true)).iterator();
      }
      started.add(entry);
    }
    if (!visitedHashes.add(isSerial ? hash : hash + hashSnapshots(started))) {
      return moves.iterator();
    }
    selectConflicting(first, started).forEach(entry -> moves.add(new Move(entry, true)));
    if (!history.isCommitted(first.transaction)) {
      moves.add(new Move(first, false));
    }
    return moves.iterator();
  }

  /** Two orders with one result differ in the reads that their intermediate states explain. */
  private long hashSnapshots(List<Entry> started) {
    long result = 0;
    for (Entry entry : started) {
      result = HashCommon.murmurHash3(result + (findSnapshot(entry) == NONE ? 1 : 2));
      for (ExternalRead read : entry.reads) {
        result =
            HashCommon.murmurHash3(
                result + (findSnapshot(entry, List.of(read), order.size()) == NONE ? 1 : 2));
      }
    }
    return result;
  }

  /**
   * The members of {@code started} that no chain of common keys links to {@code first} can follow
   * it.
   */
  private List<Entry> selectConflicting(Entry first, List<Entry> started) {
    List<Entry> selected = new ArrayList<>(List.of(first));
    started.removeIf(entry -> entry.transaction == first.transaction);
    for (int index = 0; index < selected.size(); index++) {
      Entry member = selected.get(index);
      stepCount += started.size() / COMPARISONS_PER_STEP;
      started.removeIf(
          entry ->
              (writesKeyOf(entry, member) || writesKeyOf(member, entry)) && selected.add(entry));
    }
    selected.sort(BY_END);
    return selected;
  }

  private static boolean writesKeyOf(Entry writer, Entry other) {
    return !Collections.disjoint(other.keys, writer.writtenKeys);
  }

  /** Returns the snapshot with which {@code entry} can commit next, or {@code NONE}. */
  private int findSnapshot(Entry entry) {
    if (entry.reads.stream().allMatch(this::matchesLatestState)) {
      return order.size();
    }
    ConsistencyModel level = execution.getLevel(entry.transaction);
    if (isSerial
        || entry.reads.stream()
            .anyMatch(read -> needsLatestState(entry, read, level) && !matchesLatestState(read))) {
      return NONE;
    }
    int snapshot = order.size();
    for (int end = entry.reads.size(); end > 0 && snapshot != NONE; ) {
      int start = execution.findGroupStart(entry.reads, end, level);
      int limit = level.implies(ConsistencyModel.MONOTONIC_ATOMIC_VIEW) ? snapshot : order.size();
      snapshot = findSnapshot(entry, entry.reads.subList(start, end), limit);
      end = start;
    }
    return snapshot != NONE && hasWriteConflict(entry, snapshot) ? NONE : snapshot;
  }

  private boolean matchesLatestState(ExternalRead read) {
    return read.isMatchingState().test(execution.getChain(read.access()).states.topLong());
  }

  private boolean needsLatestState(Entry entry, ExternalRead read, ConsistencyModel level) {
    return level == ConsistencyModel.REPEATABLE_READ
        ? !ModelRules.forModel(level).isPredicateRead(history, read.access())
            || history.isRowDelete(read.access())
        : snapshots == Snapshots.STALE
            && level.implies(ConsistencyModel.SERIALIZABLE)
            && !entry.writeLists.isEmpty();
  }

  private int findSnapshot(Entry entry, List<ExternalRead> reads, int limit) {
    int snapshot = execution.findSnapshot(reads, limit);
    return snapshot == NONE
            || snapshot == order.size()
            || snapshots == Snapshots.STALE
            || deadlines.getInt(snapshot) >= entry.start
        ? snapshot
        : NONE;
  }

  private boolean detectsConflicts(Entry entry) {
    return execution.getLevel(entry.transaction).implies(ConsistencyModel.SNAPSHOT_ISOLATION);
  }

  private boolean hasWriteConflict(Entry entry, int snapshot) {
    return detectsConflicts(entry)
        && entry.writeLists.stream()
            .anyMatch(
                writes -> {
                  VersionChain chain = execution.getChain(writes.topInt());
                  return chain.positions.topInt() >= snapshot
                      && !chain.staysAbsent(
                          snapshot,
                          execution.applyWrites(chain.states.topLong(), writes, writes.size()));
                });
  }

  /** Returns false, and changes nothing, if {@code move} cannot lead to an order. */
  private boolean applyMove(Move move, Iterator<Move> alternatives) {
    Entry entry = move.entry;
    int snapshot = move.commits ? findSnapshot(entry) : order.size();
    if (snapshot == NONE) {
      return false;
    }
    int deadline = pendingByEnd.first().end;
    Frame frame = new Frame(move, new ArrayList<>(), hash, alternatives);
    frames.push(frame);
    entry.pendingSets.forEach(set -> set.remove(entry));
    hash += HashCommon.murmurHash3(entry.transaction + 1L);
    boolean isAllowed = true;
    for (IntArrayList writes : entry.writeLists) {
      int write = writes.topInt();
      VersionChain chain = execution.getChain(write);
      long previous = chain.states.topLong();
      long next = execution.applyWrites(previous, writes, writes.size());
      if (!move.commits) {
        isAllowed &= mayReplaceState(write, next, previous, deadline);
      } else if (!chain.staysAbsent(detectsConflicts(entry) ? snapshot : order.size(), next)) {
        isAllowed &= mayReplaceState(write, previous, next, deadline);
        chain.addVersion(order.size(), next, write);
        frame.chains.add(chain);
        hash += hashState(write, next) - hashState(write, previous);
      }
    }
    if (move.commits) {
      order.add(entry.transaction);
      deadlines.add(deadline);
    }
    if (!isAllowed) {
      revertMove();
      return false;
    }
    return true;
  }

  private long hashState(int access, long state) {
    return HashCommon.murmurHash3(state + HashCommon.murmurHash3(~(long) history.getKey(access)));
  }

  /** Reverts the latest move, and returns its untried alternatives. */
  private Iterator<Move> revertMove() {
    Frame frame = frames.pop();
    frame.chains.forEach(VersionChain::removeVersion);
    frame.move.entry.pendingSets.forEach(set -> set.add(frame.move.entry));
    hash = frame.previousHash;
    if (frame.move.commits) {
      order.popInt();
      deadlines.popInt();
    }
    return frame.alternatives;
  }

  private boolean mayReplaceState(int access, long lost, long kept, int deadline) {
    return lost == kept
        || snapshots == Snapshots.STALE
        || !(isNeeded(getUsers(access, lost), deadline)
            || (kept == StateHashes.ABSENT && isNeeded(getUsers(access, PRESENT), deadline)));
  }

  /**
   * Returns whether a reader has yet to take its snapshot, and no writer can restore the state for
   * it.
   */
  private boolean isNeeded(StateUsers users, int deadline) {
    for (Entry reader : users.readers) {
      if (isSerial
          || reader.start > deadline
          || (reader.writeLists.isEmpty()
              && execution.getLevel(reader.transaction).implies(ConsistencyModel.READ_ATOMIC))) {
        return users.writers.stream()
            .takeWhile(writer -> writer.start <= reader.end)
            .allMatch(writer -> writer.transaction == reader.transaction);
      }
    }
    return false;
  }
}
