package isofarm.checker.inference;

import isofarm.base.EnumNames;
import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;

/** A violation with no cycle. Each constant states the accesses that show it, in order. */
public enum Violation {
  /** An aborted write, and a read of it. */
  ABORTED_READ("G1a"),
  /** A write, the same transaction's next write to the key, and a read that ends at the first. */
  INTERMEDIATE_READ("G1b"),
  /** An aborted append, a committed append, and a read that has them in that order. */
  DIRTY_UPDATE("dirty-update"),
  /** A transaction's latest write to a key, and its read that does not reflect its writes. */
  INTERNAL("internal"),
  /**
   * A delete by a transaction that wrote no value to the key, and its later read of a value. Models
   * that permit phantoms permit this too: the delete may have found no row, and so locked none.
   */
  READ_AFTER_DELETE("internal"),
  /** A put that affected no row, and its transaction's later read of another state. */
  READ_AFTER_PUT("internal"),
  /**
   * A delete as in {@link #READ_AFTER_DELETE}, its transaction's later append, and a read that
   * shows that the append extended a value.
   */
  APPEND_AFTER_DELETE("internal"),
  /**
   * A read, its transaction's later append, and a read that shows that the append extended another
   * value.
   */
  APPEND_AFTER_READ("internal"),
  /** Two reads of one transaction that return different versions of other transactions. */
  CHANGED_REREAD("internal"),
  /** A {@link #CHANGED_REREAD} in which one read is a scan that lacks the key. */
  CHANGED_RESCAN("internal"),
  /** A read, and the same transaction's later write of a value that the read returned. */
  FUTURE_READ("future-read"),
  /** A list read with a repeated element. */
  DUPLICATE_ELEMENTS("duplicate-elements"),
  /** A read of a value that nothing writes. */
  GARBAGE_READ("garbage-read"),
  /** Two list reads of which neither is a prefix of the other. */
  INCOMPATIBLE_ORDER("incompatible-order"),
  /** Two appends of one transaction, and a read that has the second without the first before it. */
  REORDERED_APPENDS("incompatible-order"),
  /**
   * A committed append, an append of a later transaction of its session, and a read that has only
   * the second.
   */
  LOST_APPEND("lost-append");

  private final String adyaClass;

  Violation(String adyaClass) {
    this.adyaClass = adyaClass;
  }

  public String getName() {
    return EnumNames.formatName(this == CHANGED_RESCAN ? CHANGED_REREAD : this);
  }

  public boolean isForbiddenBy(ModelRules rules) {
    return switch (this) {
      case CHANGED_REREAD -> rules.repeatsReads();
      case CHANGED_RESCAN -> rules.repeatsScans();
      case READ_AFTER_DELETE, READ_AFTER_PUT, APPEND_AFTER_DELETE, APPEND_AFTER_READ ->
          rules.includesAntiDependency(EdgeType.PREDICATE_RW);
      case LOST_APPEND -> rules.includesProcessOrder();
      default -> true;
    };
  }

  public ConsistencyModel getWeakestViolatedModel() {
    if (this == LOST_APPEND) {
      return ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION;
    }
    return isForbiddenBy(ModelRules.forModel(ConsistencyModel.READ_COMMITTED))
        ? ConsistencyModel.READ_COMMITTED
        : ConsistencyModel.SNAPSHOT_ISOLATION;
  }

  public String getAdyaClass() {
    return adyaClass;
  }
}
