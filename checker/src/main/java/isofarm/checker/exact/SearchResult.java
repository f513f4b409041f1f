package isofarm.checker.exact;

/** The result of a bounded search for an execution. */
enum SearchResult {
  VALID,
  INVALID,
  UNDECIDED
}
