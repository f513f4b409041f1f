package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

/** Relates the results of reads to the writes of the current register. */
interface ValueIndex {
  /** Several transactions may have committed the value. */
  int AMBIGUOUS = -2;

  /** Returns a number that is equal exactly for equal results, and {@code NONE} for nil. */
  int identifyResult(int read);

  /**
   * Returns the one write of another transaction that may have committed the non-nil result of
   * {@code read}, or {@link #AMBIGUOUS}. If there is none, returns any write that produces the
   * result, or {@code NONE}.
   */
  int findSource(int read);

  /** Returns whether the key can have the result of {@code read} directly after {@code write}. */
  boolean producesResult(int write, int read);

  /**
   * Returns the delete or read after which the transaction of {@code write} only appended, if
   * {@code read} shows that those appends extended another value. Otherwise returns {@code NONE}.
   */
  default int findContradictedBase(int write, int read) {
    return NONE;
  }
}
