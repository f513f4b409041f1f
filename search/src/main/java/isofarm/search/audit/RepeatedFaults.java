package isofarm.search.audit;

/** The faults that accompany each repetition of a suspected write. */
interface RepeatedFaults {
  /** Returns the number of nodes that recover afterwards, or 0 if there is no fault. */
  int nodeCount();

  /** Called just before the transaction of the write is added to {@code script}. */
  default void prepareTransaction(AuditScript script) {}

  /** Called after the transaction of the write is added to {@code script}. */
  default void addInstructions(AuditScript script) {}
}
