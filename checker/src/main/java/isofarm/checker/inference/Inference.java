package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/** The dependency graph of a history, and the evidence for its edges. */
public final class Inference {
  private static final int MAXIMUM_WARNING_COUNT = 10;

  private final History history;
  private final KeyContext context;
  private final SortedMap<Integer, String> keyDefects;
  private final ListInference lists;
  private boolean hasCheckedRead;

  /** Infers the edges that {@code rules} need, and reports violations to {@code sink}. */
  public Inference(History history, ModelRules rules, ViolationSink sink) {
    this.history = history;
    keyDefects = history.copyKeyDefects();
    context = new KeyContext(history, rules, sink);
    lists = new ListInference(context);
    inferKeys();
    if (rules.includesProcessOrder()) {
      OrderInference.addProcessEdges(history, context.graph);
    }
    if (rules.includesRealTimeOrder()) {
      OrderInference.addRealTimeEdges(history, context.graph);
    }
  }

  private void inferKeys() {
    // A counting sort by key keeps the accesses of each transaction adjacent and in order.
    int keyCount = history.getSymbols().getKeyCount();
    int[] starts = new int[keyCount + 2];
    int[] accesses = new int[history.getAccessCount()];
    for (int access = 0; access < accesses.length; access++) {
      starts[history.getKey(access) + 2]++;
    }
    for (int key = 0; key < keyCount; key++) {
      starts[key + 2] += starts[key + 1];
    }
    for (int access = 0; access < accesses.length; access++) {
      accesses[starts[history.getKey(access) + 1]++] = access;
    }
    RegisterInference registers = new RegisterInference(context);
    for (int key = 0; key < keyCount; key++) {
      if (!keyDefects.isEmpty() && keyDefects.containsKey(key)) {
        continue;
      }
      int repeatedWrite = context.loadKey(accesses, starts[key], starts[key + 1]);
      if (repeatedWrite != NONE) {
        String value = history.describeAccess(repeatedWrite).value();
        keyDefects.put(key, "the value '" + value + "' is written more than once");
        continue;
      }
      hasCheckedRead |= context.accesses.size() > context.writes.size();
      if (history.isList(key)) {
        lists.inferKey();
      } else {
        registers.inferKey();
      }
    }
  }

  public DependencyGraph getGraph() {
    return context.graph;
  }

  /** Returns whether a committed transaction read a key that was checked. */
  public boolean hasCheckedRead() {
    return hasCheckedRead;
  }

  /** Names the keys that were excluded from checking. */
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    keyDefects.forEach(
        (key, defect) -> {
          if (warnings.size() < MAXIMUM_WARNING_COUNT) {
            String name = history.getSymbols().formatKey(key);
            warnings.add("key '" + name + "' is not checked: " + defect);
          }
        });
    if (keyDefects.size() > warnings.size()) {
      warnings.add((keyDefects.size() - warnings.size()) + " more keys are not checked");
    }
    warnings.addAll(history.listWarnings());
    return warnings;
  }

  /** Returns whether the version order of one list proves a transitive {@code dependency}. */
  public boolean isProvedByVersionOrder(Dependency dependency) {
    int key = history.getKey(dependency.fromAccess());
    if (key != history.getKey(dependency.toAccess()) || !history.isList(key)) {
      return false;
    }
    int from = lists.findPosition(dependency.fromAccess());
    int to = lists.findPosition(dependency.toAccess());
    return from != NONE
        && to != NONE
        && (dependency.type() == EdgeType.WR ? from <= to : from < to);
  }

  /** Returns the last write of a write conflict's reader to the key. */
  public int findConflictingWrite(Dependency dependency) {
    int write = history.getAccessEnd(dependency.from()) - 1;
    while (history.getKey(write) != history.getKey(dependency.fromAccess())
        || !history.getVerb(write).isWrite()) {
      write--;
    }
    return write;
  }

  /** Returns the accesses that prove {@code dependency}. */
  public int[] listEvidence(Dependency dependency) {
    int from = dependency.fromAccess();
    int to = dependency.toAccess();
    if (from == NONE) {
      return new int[0];
    } else if (dependency.type() == EdgeType.WW) {
      return new int[] {from, to, context.witnessOfValue[history.getValue(from)]};
    } else if (dependency.type() == EdgeType.WR
        || history.isList(history.getKey(from))
        || history.getValue(from) == NONE) {
      return new int[] {from, to};
    }
    // Write follows read: the writer read the same register value first.
    int read = history.getAccessStart(dependency.to());
    while (history.getKey(read) != history.getKey(from)
        || history.getValue(read) != history.getValue(from)) {
      read++;
    }
    return new int[] {from, read, to};
  }
}
