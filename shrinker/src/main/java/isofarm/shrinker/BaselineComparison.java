package isofarm.shrinker;

/** How a schedule that fails on the tested build behaves on its baseline, the previous build. */
public enum BaselineComparison {
  /** The baseline executes the schedule, and does not fail. */
  INTRODUCED,
  /** The baseline fails in the same way. */
  PRESENT,
  /** The baseline cannot execute the schedule, or the tested build fails too rarely to tell. */
  UNKNOWN
}
