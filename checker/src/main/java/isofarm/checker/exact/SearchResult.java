package isofarm.checker.exact;

/** The result of a bounded search for an execution. */
public enum SearchResult {
  VALID,
  INVALID,
  UNDECIDED
}
