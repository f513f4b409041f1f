package isofarm.history.run;

/** The instance that a replay needs. */
public enum ReplayMode {
  /**
   * A new process on an empty directory. In the sandbox, it may be a restored snapshot. Only these
   * replays count toward minimality.
   */
  FRESH,

  /** Like {@link #FRESH}, but never a snapshot. The label of a schedule with a seed needs that. */
  REAL_START,
  /**
   * An instance that may have been used and RESET, unless it is sandboxed. The result must be
   * re-checked on a fresh one.
   */
  ACCELERATED
}
