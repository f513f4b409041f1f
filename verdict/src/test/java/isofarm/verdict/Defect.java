package isofarm.verdict;

/** One trigger of a bug. A partial fix removes some triggers. */
record Defect(Bug bug, int trigger) {
  @Override
  public String toString() {
    return bug.name() + (trigger == 1 ? "" : "." + trigger);
  }
}
