package isofarm.checker.inference;

import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Adya's mixing rule: an anti-dependency counts only if the level of its reader forbids it. */
public final class MixingRule {
  private final History history;
  private final ModelRules rules;

  /** The keys that a transaction below the run's level accesses, and those that one writes. */
  private final BitSet mixedKeys = new BitSet();

  private final BitSet weaklyWrittenKeys = new BitSet();

  /**
   * Creates the rule for {@code history}.
   *
   * @param exemptsWeaklyWrittenKeys whether a key with a writer at a weaker level is checked for
   *     snapshot isolation only
   */
  public MixingRule(History history, ModelRules rules, boolean exemptsWeaklyWrittenKeys) {
    this.history = history;
    this.rules = rules;
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (history.getOwnModel(transaction) == null
          || history.getOutcome(transaction) == Outcome.ABORTED) {
        continue;
      }
      for (int access = history.getAccessStart(transaction);
          access < history.getAccessEnd(transaction);
          access++) {
        mixedKeys.set(history.getKey(access));
        if (exemptsWeaklyWrittenKeys && history.getVerb(access).isWrite()) {
          weaklyWrittenKeys.set(history.getKey(access));
        }
      }
    }
  }

  public boolean hasMixedKey() {
    return !mixedKeys.isEmpty();
  }

  public boolean isMixedKey(int key) {
    return mixedKeys.get(key);
  }

  /** Returns whether the anti-dependencies of {@code read} are edges of the graph. */
  boolean isObligatory(int read) {
    if (!mixedKeys.get(history.getKey(read))) {
      return true;
    }
    ConsistencyModel own = history.getOwnModel(history.getTransaction(read));
    if (rules.allowsAdjacentRw()) {
      return own == null || own.implies(ConsistencyModel.SNAPSHOT_ISOLATION);
    }
    return own == null && !weaklyWrittenKeys.get(history.getKey(read));
  }

  /** Returns whether the level of the transaction of {@code access} allows {@code violation}. */
  boolean allowsViolation(Violation violation, int access) {
    ConsistencyModel own = history.getOwnModel(history.getTransaction(access));
    return own != null
        && violation.getWeakestViolatedModel() != ConsistencyModel.READ_COMMITTED
        && !(own.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
            && rules.includesAntiDependency(EdgeType.PREDICATE_RW));
  }

  /** Returns the keys that are written by a transaction with an access to a mixed key. */
  public BitSet findSurroundingKeys() {
    BitSet keys = new BitSet();
    BitSet transactions = new BitSet();
    for (int access = 0; !mixedKeys.isEmpty() && access < history.getAccessCount(); access++) {
      if (mixedKeys.get(history.getKey(access))) {
        transactions.set(history.getTransaction(access));
      }
    }
    transactions.stream()
        .flatMap(each -> IntStream.range(history.getAccessStart(each), history.getAccessEnd(each)))
        .filter(access -> history.getVerb(access).isWrite())
        .forEach(access -> keys.set(history.getKey(access)));
    return keys;
  }
}
