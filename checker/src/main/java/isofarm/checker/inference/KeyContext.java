package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The accesses of the current key, and the rules that lists and registers have in common. */
final class KeyContext {
  final History history;
  final DependencyGraph graph;
  final ViolationSink sink;
  final ModelRules rules;

  /** Per value, the access that writes it. */
  final int[] writeOfValue;

  /** Per list element, the shortest read that contains it in the version order. */
  final int[] witnessOfValue;

  /** Per value, the same transaction's next write to the key. */
  private final int[] nextWriteOfValue;

  /** The accesses of the current key, by transaction and then in operation order. */
  final IntArrayList accesses = new IntArrayList();

  final IntArrayList writes = new IntArrayList();

  /** The reads of other transactions' versions, one per transaction and version. */
  private final IntArrayList externalReads = new IntArrayList();

  private final IntArrayList externalVersions = new IntArrayList();

  /** Per external read, its transaction's first write to the key, or {@code NONE}. */
  private final IntArrayList externalUpdates = new IntArrayList();

  private final LongArrayList readsByVersion = new LongArrayList();

  KeyContext(History history, ModelRules rules, ViolationSink sink) {
    this.history = history;
    this.rules = rules;
    this.sink = sink;
    graph = new DependencyGraph(history.getTransactionCount(), history.getAccessCount() * 3 / 2);
    writeOfValue = createTable(history.getSymbols().getValueCount());
    witnessOfValue = createTable(writeOfValue.length);
    nextWriteOfValue = createTable(writeOfValue.length);
  }

  static int[] createTable(int length) {
    int[] table = new int[length];
    Arrays.fill(table, NONE);
    return table;
  }

  /** Selects a key's accesses. Returns a write that repeats a value, or {@code NONE}. */
  int loadKey(int[] sortedAccesses, int start, int end) {
    accesses.clear();
    accesses.addElements(0, sortedAccesses, start, end - start);
    writes.clear();
    externalReads.clear();
    externalVersions.clear();
    externalUpdates.clear();
    for (int index = start; index < end; index++) {
      int access = sortedAccesses[index];
      if (!history.getVerb(access).isWrite()) {
        continue;
      }
      int value = history.getValue(access);
      if (value != NONE) {
        if (writeOfValue[value] != NONE) {
          return access;
        }
        writeOfValue[value] = access;
      }
      int previous = writes.isEmpty() ? NONE : writes.topInt();
      if (isSameTransaction(previous, access) && history.getValue(previous) != NONE) {
        nextWriteOfValue[history.getValue(previous)] = access;
      }
      writes.add(access);
    }
    return NONE;
  }

  boolean isSameTransaction(int accessOrNone, int access) {
    return accessOrNone != NONE
        && history.getTransaction(accessOrNone) == history.getTransaction(access);
  }

  boolean hasOutcome(int accessOrNone, Outcome outcome) {
    return accessOrNone != NONE
        && history.getOutcome(history.getTransaction(accessOrNone)) == outcome;
  }

  /** Records {@code read} of {@code version} unless it repeats its transaction's previous read. */
  void addExternalRead(int read, int version, int update) {
    if (update != NONE) {
      graph.markUpdatingRead(read);
    }
    int previous = externalReads.isEmpty() ? NONE : externalReads.topInt();
    if (isSameTransaction(previous, read)) {
      if (externalVersions.topInt() == version) {
        // An item read subsumes a scan that lacks the key.
        if (getAntiDependencyType(previous) != EdgeType.RW
            && getAntiDependencyType(read) == EdgeType.RW) {
          externalReads.set(externalReads.size() - 1, read);
        }
        return;
      }
      if (rules.includesAntiDependency(getAntiDependencyType(previous))
          && rules.includesAntiDependency(getAntiDependencyType(read))) {
        sink.acceptViolation(Violation.CHANGED_REREAD, previous, read);
      }
    }
    externalReads.add(read);
    externalVersions.add(version);
    externalUpdates.add(update);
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
    boolean isAbsentFromScan = history.getVerb(read) == Verb.SCAN && history.getValue(read) == NONE;
    return isAbsentFromScan ? EdgeType.PREDICATE_RW : EdgeType.RW;
  }

  void addEdge(EdgeType type, int fromAccess, int toAccess) {
    int from = history.getTransaction(fromAccess);
    graph.addEdge(from, history.getTransaction(toAccess), type, fromAccess, toAccess);
  }

  /** Reports G1b if {@code read} ends at {@code value} and its writer wrote the key again. */
  void checkIntermediateRead(int read, int value) {
    int write = writeOfValue[value];
    if (nextWriteOfValue[value] != NONE
        && !isSameTransaction(write, read)
        && !hasOutcome(write, Outcome.ABORTED)
        && !history.isPartial(history.getTransaction(write))) {
      sink.acceptViolation(Violation.INTERMEDIATE_READ, write, nextWriteOfValue[value], read);
    }
  }

  /** Reports two external reads that each precede the update of the other's transaction. */
  void reportLostUpdate(int firstRank, int secondRank) {
    Dependency first = describeAntiDependency(getRead(firstRank), getUpdate(secondRank));
    Dependency second = describeAntiDependency(getRead(secondRank), getUpdate(firstRank));
    if (first.from() != first.to()
        && rules.includesAntiDependency(first.type())
        && rules.includesAntiDependency(second.type())) {
      sink.acceptLostUpdate(first, second);
    }
  }

  private Dependency describeAntiDependency(int read, int write) {
    return new Dependency(
        history.getTransaction(read),
        history.getTransaction(write),
        getAntiDependencyType(read),
        read,
        write,
        true);
  }
}
