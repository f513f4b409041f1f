package isofarm.checker.inference;

import isofarm.config.ConsistencyModel;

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
  /** Two reads of one transaction that return different versions of other transactions. */
  CHANGED_REREAD("internal"),
  /** A read, and the same transaction's later write of a value that the read returned. */
  FUTURE_READ("future-read"),
  /** A list read with a repeated element. */
  DUPLICATE_ELEMENTS("duplicate-elements"),
  /** A read of a value that nothing writes. */
  GARBAGE_READ("garbage-read"),
  /** Two list reads of which neither is a prefix of the other. */
  INCOMPATIBLE_ORDER("incompatible-order"),
  /** Two appends of one transaction, and a read that has the second without the first before it. */
  REORDERED_APPENDS("incompatible-order");

  private final String adyaClass;

  Violation(String adyaClass) {
    this.adyaClass = adyaClass;
  }

  public ConsistencyModel getWeakestViolatedModel() {
    return this == CHANGED_REREAD || this == READ_AFTER_DELETE
        ? ConsistencyModel.SNAPSHOT_ISOLATION
        : ConsistencyModel.READ_COMMITTED;
  }

  public String getAdyaClass() {
    return adyaClass;
  }
}
