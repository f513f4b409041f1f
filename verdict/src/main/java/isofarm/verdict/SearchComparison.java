package isofarm.verdict;

/** Compares what the fuzzing of two campaigns can reach. The arguments are campaign indexes. */
public interface SearchComparison {
  /** Returns whether the later campaign has at least the model, level and target of the other. */
  boolean coversGuarantees(int laterIndex, int earlierIndex);

  /** Returns whether the later campaign has at least the workload of the other. */
  boolean coversSearch(int laterIndex, int earlierIndex);
}
