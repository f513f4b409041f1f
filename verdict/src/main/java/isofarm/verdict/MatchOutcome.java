package isofarm.verdict;

/** Whether an experiment showed two cases to have one bug. Of several, the first constant holds. */
public enum MatchOutcome {
  /** Their suspensions or conditions can be exchanged. */
  SAME_BUG,
  /** Both fail, and no exchange does. */
  DIFFERENT,
  /** One of them does not fail on the build, or the experiment could not run. */
  UNDECIDED
}
