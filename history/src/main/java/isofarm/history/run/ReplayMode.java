package isofarm.history.run;

/** The instance that a replay needs. */
public enum ReplayMode {
  /** A new process on an empty directory. Only these replays count toward labels and minimality. */
  FRESH,
  /**
   * An instance that may have been used and RESET. The result must be re-checked on a fresh one.
   */
  ACCELERATED
}
