package isofarm.sandbox.preempt;

/** What a thread does at a location. */
public enum SiteKind {
  /** It is about to execute an atomic instruction, as in the acquisition of a lock. */
  ATOMIC,

  /** It has just executed an atomic instruction, as in the release of a lock. */
  AFTER_ATOMIC,

  SYSTEM_CALL,

  /** It is about to execute a plain load or store that can race with another thread's. */
  SHARED_ACCESS
}
