package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accesses of the current key, and the rules that lists and registers have in common. */
final class KeyContext {
  /** Bounds the {@link #timedEdges} of one read, if very many writers are concurrent with it. */
  private static final int MAXIMUM_TIMED_EDGES_PER_READ = 64;

  final History history;
  final DependencyGraph graph;
  final MixingRule mixingRule;

  /** The reads whose results the edges explain only in part, or not at all. */
  final BitSet undecidedReads = new BitSet();

  /** The anti-dependencies of nil reads that hold only because real-time order excludes deletes. */
  final List<Dependency> timedEdges = new ArrayList<>();

  private final ViolationSink sink;
  private final ModelRules rules;
  private final Set<Violation> violations = EnumSet.noneOf(Violation.class);

  /** The anti-dependency type that a model must include to forbid each lost update. */
  private final Set<EdgeType> lostUpdateTypes = EnumSet.noneOf(EdgeType.class);

  /** Per value, the access that writes it. */
  final int[] writeOfValue;

  /** Per list element, the shortest read that contains it in the version order. */
  final int[] witnessOfValue;

  /** The accesses of the current key, by transaction and then in operation order. */
  final IntArrayList accesses = new IntArrayList();

  final IntArrayList writes = new IntArrayList();

  /** The reads of other transactions' versions, one per transaction and version. */
  private final IntArrayList externalReads = new IntArrayList();

  private final IntArrayList externalVersions = new IntArrayList();

  /** Per external read, its transaction's first write to the key, or {@code NONE}. */
  private final IntArrayList externalUpdates = new IntArrayList();

  /** The writes that their transaction follows with another write to the key. */
  private final BitSet intermediateWrites = new BitSet();

  private @Nullable DeleteTimeline deletes;
  private int lastResult;
  private final LongArrayList readsByVersion = new LongArrayList();

  KeyContext(History history, ModelRules rules, MixingRule mixingRule, ViolationSink sink) {
    this.history = history;

    this.rules = rules;
    this.sink = sink;
    this.mixingRule = mixingRule;
    graph = new DependencyGraph(history.getTransactionCount(), history.getAccessCount() * 3 / 2);
    writeOfValue = createTable(history.getSymbols().getValueCount());
    witnessOfValue = createTable(writeOfValue.length);
  }

  static int[] createTable(int length) {
    int[] table = new int[length];
    Arrays.fill(table, NONE);
    return table;
  }

  /** Selects a key's accesses. Returns whether its written values are unique. */
  boolean loadKey(int[] sortedAccesses, int start, int end) {
    accesses.clear();
    accesses.addElements(0, sortedAccesses, start, end - start);
    writes.clear();
    externalReads.clear();
    externalVersions.clear();
    externalUpdates.clear();
    deletes = null;
    boolean isUnique = true;
    for (int index = start; index < end; index++) {
      int access = sortedAccesses[index];
      if (!history.getVerb(access).isWrite()) {
        continue;
      }
      int value = history.getValue(access);
      if (value != NONE) {
        isUnique &= writeOfValue[value] == NONE;
        writeOfValue[value] = access;
      }
      int previous = writes.isEmpty() ? NONE : writes.topInt();
      if (isSameTransaction(previous, access)) {
        intermediateWrites.set(previous);
      }
      writes.add(access);
    }
    return isUnique;
  }

  /** Returns whether the transaction of {@code writes[index]} writes the key again. */
  boolean isOverwritten(int index) {
    return intermediateWrites.get(writes.getInt(index));
  }

  /**
   * Returns false if {@code writes[index]} is aborted or certainly overwritten by its transaction.
   */
  boolean mayBeCommittedState(int index) {
    int write = writes.getInt(index);
    return !hasOutcome(write, Outcome.ABORTED)
        && (!isOverwritten(index) || history.isPartial(history.getTransaction(write)));
  }

  /** Returns the same transaction's access to the key before {@code access}, or {@code NONE}. */
  int findPreviousAccess(int access) {
    int index = Arrays.binarySearch(accesses.elements(), 0, accesses.size(), access);
    int previous = index == 0 ? NONE : accesses.getInt(index - 1);
    return isSameTransaction(previous, access) ? previous : NONE;
  }

  /** Returns the version that the transaction of {@code access} has read last, or {@code NONE}. */
  int findReadVersion(int access) {
    return !externalReads.isEmpty() && isSameTransaction(externalReads.topInt(), access)
        ? externalVersions.topInt()
        : NONE;
  }

  boolean isSameTransaction(int accessOrNone, int access) {
    return accessOrNone != NONE
        && history.getTransaction(accessOrNone) == history.getTransaction(access);
  }

  boolean hasOutcome(int accessOrNone, Outcome outcome) {
    return accessOrNone != NONE
        && history.getOutcome(history.getTransaction(accessOrNone)) == outcome;
  }

  /**
   * Records {@code read} of {@code version} unless its transaction's previous read has the same
   * {@code result}.
   */
  void addExternalRead(int read, int result, int version, int update) {
    if (update != NONE) {
      graph.markUpdatingRead(read);
    }
    int previous = externalReads.isEmpty() ? NONE : externalReads.topInt();
    if (isSameTransaction(previous, read)) {
      if (lastResult == result) {
        // An item read subsumes a scan that lacks the key.
        if (getAntiDependencyType(previous) != EdgeType.RW
            && getAntiDependencyType(read) == EdgeType.RW) {
          externalReads.set(externalReads.size() - 1, read);
        }
        return;
      }
      reportViolation(classifyChangedRead(previous, read), previous, read);
    }
    lastResult = result;
    externalReads.add(read);
    externalVersions.add(version);
    externalUpdates.add(update);
  }

  private Violation classifyChangedRead(int previous, int read) {
    if (history.isUnchangedWrite(
        history.getTransaction(previous), history.getOperation(previous))) {
      return history.getValue(previous) == NONE
          ? Violation.READ_AFTER_DELETE
          : Violation.READ_AFTER_PUT;
    }
    return getAntiDependencyType(previous) == EdgeType.RW
            && getAntiDependencyType(read) == EdgeType.RW
        ? Violation.CHANGED_REREAD
        : Violation.CHANGED_RESCAN;
  }

  /** Orders the external reads by version, for the three getters below. Returns their number. */
  int sortExternalReads() {
    readsByVersion.clear();
    for (int index = 0; index < externalReads.size(); index++) {
      readsByVersion.add((long) externalVersions.getInt(index) << Integer.SIZE | index);
    }
    Arrays.sort(readsByVersion.elements(), 0, readsByVersion.size());
    return readsByVersion.size();
  }

  int getRead(int rank) {
    return externalReads.getInt((int) readsByVersion.getLong(rank));
  }

  int getVersion(int rank) {
    return (int) (readsByVersion.getLong(rank) >> Integer.SIZE);
  }

  int getUpdate(int rank) {
    return externalUpdates.getInt((int) readsByVersion.getLong(rank));
  }

  EdgeType getAntiDependencyType(int read) {
    return rules.isPredicateRead(history, read) ? EdgeType.PREDICATE_RW : EdgeType.RW;
  }

  void addEdge(EdgeType type, int fromAccess, int toAccess) {
    int from = history.getTransaction(fromAccess);
    graph.addEdge(from, history.getTransaction(toAccess), type, fromAccess, toAccess);
  }

  void reportViolation(Violation violation, int... evidence) {
    if (mixingRule.allowsViolation(violation, evidence[0])
        || (violation == Violation.GARBAGE_READ && history.hasSkippedWrites())) {
      return;
    }
    violations.add(violation);
    if (violation.isForbiddenBy(rules)) {
      sink.acceptViolation(violation, evidence);
    }
  }

  boolean hasViolation(ModelRules otherRules) {
    return violations.stream().anyMatch(violation -> violation.isForbiddenBy(otherRules))
        || lostUpdateTypes.stream().anyMatch(otherRules::includesAntiDependency);
  }

  /** Reports G1b if {@code read} ends at {@code write} and its transaction wrote the key again. */
  void checkIntermediateRead(int read, int write) {
    if (intermediateWrites.get(write)
        && !isSameTransaction(write, read)
        && !hasOutcome(write, Outcome.ABORTED)
        && !history.isPartial(history.getTransaction(write))) {
      int index = Arrays.binarySearch(writes.elements(), 0, writes.size(), write);
      reportViolation(Violation.INTERMEDIATE_READ, write, writes.getInt(index + 1), read);
    }
  }

  /** Reports two external reads that each precede the update of the other's transaction. */
  void reportLostUpdate(int firstRank, int secondRank) {
    Dependency first = describeAntiDependency(getRead(firstRank), getUpdate(secondRank));
    Dependency second = describeAntiDependency(getRead(secondRank), getUpdate(firstRank));
    if (first.from() == first.to()
        || !mixingRule.isObligatory(first.fromAccess())
        || !mixingRule.isObligatory(second.fromAccess())) {
      return;
    }
    EdgeType type = first.type() == second.type() ? first.type() : EdgeType.PREDICATE_RW;
    lostUpdateTypes.add(type);
    if (rules.includesAntiDependency(type)) {
      sink.acceptShortCycle(first, second);
    }
  }

  /** Reports {@code read} if real-time order excludes each delete that could explain it. */
  void checkStaleNilRead(int read) {
    if (!rules.includesRealTimeOrder() || mixingRule.isMixedKey(history.getKey(read))) {
      return;
    }
    deletes = deletes == null ? new DeleteTimeline(history, listPossibleStates()) : deletes;
    int write = deletes.findMissedWrite(read);
    if (write != NONE) {
      // The edge needs real-time order, so it cannot join the graph, which serves every model.
      Dependency missed = describeAntiDependency(read, write);
      sink.acceptShortCycle(
          missed,
          new Dependency(missed.to(), missed.from(), EdgeType.REALTIME, NONE, NONE, false, NONE));
      return;
    }
    Iterator<Integer> laterWrites = deletes.listLaterWrites(read).iterator();
    for (int count = 0; count < MAXIMUM_TIMED_EDGES_PER_READ && laterWrites.hasNext(); count++) {
      Dependency edge = describeAntiDependency(read, laterWrites.next());
      if (edge.from() != edge.to()) {
        timedEdges.add(edge);
      }
    }
  }

  private Dependency describeAntiDependency(int read, int write) {
    return new Dependency(
        history.getTransaction(read),
        history.getTransaction(write),
        getAntiDependencyType(read),
        read,
        write,
        graph.isUpdatingRead(read),
        NONE);
  }

  private IntList listPossibleStates() {
    return IntArrayList.toList(
        IntStream.range(0, writes.size()).filter(this::mayBeCommittedState).map(writes::getInt));
  }
}
