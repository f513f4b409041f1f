package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The dependency graph of a history, and the evidence for its edges. */
public final class Inference {

  private final History history;
  private final KeyAccesses keyAccesses;
  private final KeyContext context;
  private final RegisterVersions versions;
  private final BitSet textKeys = new BitSet();
  private final BitSet ambiguousKeys = new BitSet();
  private final ListInference lists;
  private boolean hasCheckedRead;
  private boolean hasProcessEdges;
  private boolean hasRealTimeEdges;

  /**
   * Infers the edges that {@code rules} need on the selected keys, and reports violations to {@code
   * sink}.
   */
  public Inference(
      History history,
      ModelRules rules,
      MixingRule mixingRule,
      IntPredicate isSelectedKey,
      ViolationSink sink) {
    keyAccesses = new KeyAccesses(history);
    this.history = history;
    versions = new RegisterVersions(history.getAccessCount());
    context = new KeyContext(history, rules, mixingRule, sink);
    lists = new ListInference(context);
    inferKeys(isSelectedKey);
    addOrderEdges(rules);
  }

  /** Adds the session and real-time edges that {@code rules} need and the graph lacks. */
  public void addOrderEdges(ModelRules rules) {
    if (rules.includesProcessOrder() && !hasProcessEdges) {
      OrderInference.addProcessEdges(history, context.graph);
      hasProcessEdges = true;
    }
    if (rules.includesRealTimeOrder() && !hasRealTimeEdges) {
      OrderInference.addRealTimeEdges(history, context.graph);
      hasRealTimeEdges = true;
    }
  }

  /** Returns whether {@code rules} forbid a violation that needs no graph search. */
  public boolean hasViolation(ModelRules rules) {
    return context.hasViolation(rules);
  }

  private void inferKeys(IntPredicate isSelectedKey) {
    // Only the models that repeat reads use the edges to deletes, so only own levels matter here.
    BitSet uncertainWrites =
        context.mixingRule.hasMixedKey()
            ? DeleteEffects.findUncertainWrites(history, keyAccesses, ConsistencyModel.SERIALIZABLE)
            : new BitSet();
    RegisterInference registers = new RegisterInference(context, versions, uncertainWrites);
    ValueIndex uniqueValues = new UniqueValueIndex(context);
    for (int key = 0; key < history.getSymbols().getKeyCount(); key++) {
      KeyType type = history.getKeyType(key);
      if (type == KeyType.INCONSISTENT || !isSelectedKey.test(key)) {
        continue;
      }
      boolean isUnique =
          context.loadKey(
              keyAccesses.getAccesses(), keyAccesses.getStart(key), keyAccesses.getEnd(key));
      hasCheckedRead |= context.accesses.size() > context.writes.size();
      if (!isUnique || type == KeyType.TEXT) {
        registers.inferKey(new TextValueIndex(context));
        textKeys.set(key);
        ambiguousKeys.set(key, type != KeyType.REGISTER || registers.hasAmbiguousValue());
        if (ambiguousKeys.get(key)) {
          context
              .accesses
              .intStream()
              .filter(access -> history.getVerb(access).isRead())
              .forEach(context.undecidedReads::set);
        }
      } else if (type == KeyType.LIST) {
        lists.inferKey();
      } else {
        registers.inferKey(uniqueValues);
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

  public RegisterVersions getRegisterVersions() {
    return versions;
  }

  /** Returns the keys with a read whose value the edges explain only in part, or not at all. */
  public BitSet getAmbiguousKeys() {
    return ambiguousKeys;
  }

  /** Returns the reads of the ambiguous keys, and the nil reads that a delete may explain. */
  public BitSet getUndecidedReads() {
    return context.undecidedReads;
  }

  /**
   * Returns the edges from nil reads of deleted keys that need real-time order. The graph lacks
   * them.
   */
  public List<Dependency> getTimedEdges() {
    return context.timedEdges;
  }

  /**
   * Returns the committed deletes that are their transaction's first access to the key, or that
   * counted a row. No edge holds what they found.
   */
  public BitSet findBlindDeletes() {
    BitSet deletes = new BitSet();
    for (int access = 0; access < history.getAccessCount(); access++) {
      int transaction = history.getTransaction(access);
      if (history.getVerb(access) == Verb.DELETE && history.isCommitted(transaction)) {
        int key = history.getKey(access);
        int rank = keyAccesses.findRank(key, access);
        deletes.set(
            access,
            history.isRowDelete(access)
                || rank == keyAccesses.getStart(key)
                || history.getTransaction(keyAccesses.getAccess(rank - 1)) != transaction);
      }
    }
    return deletes;
  }

  public KeyAccesses getKeyAccesses() {
    return keyAccesses;
  }

  public MixingRule getMixingRule() {
    return context.mixingRule;
  }

  /** Returns the write of a unique value or list element, or {@code NONE}. */
  public int findWrite(int value) {
    return context.writeOfValue[value];
  }

  public boolean hasUniqueValues(int key) {
    return !textKeys.get(key) && history.getKeyType(key) != KeyType.INCONSISTENT;
  }

  public boolean isList(int key) {
    return history.getKeyType(key) == KeyType.LIST && !textKeys.get(key);
  }

  /** Returns whether the version order of one list proves a transitive {@code dependency}. */
  public boolean isProvedByVersionOrder(Dependency dependency) {
    int key = history.getKey(dependency.fromAccess());
    if (key != history.getKey(dependency.toAccess()) || !isList(key)) {
      return false;
    }
    int from = lists.findPosition(dependency.fromAccess());
    int to = lists.findPosition(dependency.toAccess());
    return from != NONE
        && to != NONE
        && (dependency.type() == EdgeType.WR ? from <= to : from < to);
  }

  /** Returns {@code dependency} as the edge of a proof that cites {@code derivation}. */
  public Edge describeEdge(
      Dependency dependency, boolean citesWriteConflict, @Nullable Integer derivation) {
    List<Observation> evidence = new ArrayList<>();
    for (int access : listEvidence(dependency)) {
      evidence.add(history.describeAccess(access));
    }
    if (citesWriteConflict && dependency.isWriteConflict()) {
      evidence.add(history.describeAccess(findConflictingWrite(dependency)));
    }
    return new Edge(
        history.getTransactionId(dependency.from()),
        history.getTransactionId(dependency.to()),
        dependency.type(),
        evidence.isEmpty() ? null : evidence.get(0).key(),
        evidence,
        derivation);
  }

  /** Returns the last write of a write conflict's reader to the key. */
  private int findConflictingWrite(Dependency dependency) {
    int write = history.getAccessEnd(dependency.from()) - 1;
    while (history.getKey(write) != history.getKey(dependency.fromAccess())
        || !history.getVerb(write).isWrite()) {
      write--;
    }
    return write;
  }

  /** Returns the accesses that prove {@code dependency}. */
  private int[] listEvidence(Dependency dependency) {
    int from = dependency.fromAccess();
    int to = dependency.toAccess();
    if (from == NONE) {
      return new int[0];
    } else if (dependency.derivedIndex() != NONE) {
      return new int[] {from, to};
    } else if (dependency.type() == EdgeType.WW) {
      return new int[] {from, to, context.witnessOfValue[history.getValue(from)]};
    } else if (dependency.type() == EdgeType.WR
        || isList(history.getKey(from))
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
