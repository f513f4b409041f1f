package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.history.step.Verb;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Summable counts of one or more runs.
 *
 * @param statementCount every released step, including BEGIN, COMMIT, RESUME and MAINTAIN
 * @param abortedCount transactions that the target aborted or answered with an error
 * @param rolledBackCount transactions that the workload rolled back on purpose
 * @param unknownCount transactions whose COMMIT has an unknown outcome
 * @param blockedCount steps that had no reply when the next was released
 * @param verbCounts the released steps by verb, which shows the features exercised
 * @param errorCounts the most frequent errors and unknown outcomes outside faults, by masked text
 * @param undeclaredLimit an error that names a limit although {@code target.limits} declares no
 *     size
 * @param refusedSuspensionCount the races of runs in which the system refused to suspend threads
 * @param excuseCounts the failures that are no findings, and the repeated work, by reason
 */
public record RunStatistics(
    long statementCount,
    long operationCount,
    long transactionCount,
    long committedCount,
    long abortedCount,
    long rolledBackCount,
    long unknownCount,
    long blockedCount,
    Map<Verb, Long> verbCounts,
    RunEvidence evidence,
    Map<String, Long> errorCounts,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String undeclaredLimit,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long refusedSuspensionCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Excuse, Long> excuseCounts) {
  public static final int MAX_ERROR_TEXT_COUNT = 16;

  public static final String SUSPENSION_REFUSAL =
      "the system refuses to suspend the target's threads with ptrace, so races are much harder to"
          + " find; isofarm needs x86-64, and the target's user or CAP_SYS_PTRACE";

  public static final RunStatistics ZERO =
      new RunStatistics(0, 0, 0, 0, 0, 0, 0, 0, Map.of(), RunEvidence.NONE);

  public RunStatistics {
    // Format 1 stored no evidence, format 2 no errors, and format 5 no excuses.
    evidence = Objects.requireNonNullElse(evidence, RunEvidence.NONE);
    errorCounts = Objects.requireNonNullElse(errorCounts, Map.of());
    excuseCounts = Objects.requireNonNullElse(excuseCounts, Map.of());
  }

  /** Creates the counts of runs without errors. */
  public RunStatistics(
      long statementCount,
      long operationCount,
      long transactionCount,
      long committedCount,
      long abortedCount,
      long rolledBackCount,
      long unknownCount,
      long blockedCount,
      Map<Verb, Long> verbCounts,
      RunEvidence evidence) {
    this(
        statementCount,
        operationCount,
        transactionCount,
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        verbCounts,
        evidence,
        Map.of(),
        null,
        0,
        Map.of());
  }

  public RunStatistics withErrors(Map<String, Long> counts, @Nullable String limitError) {
    Map<String, Long> mostFrequent = new TreeMap<>();
    counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_ERROR_TEXT_COUNT)
        .forEach(entry -> mostFrequent.put(entry.getKey(), entry.getValue()));
    return new RunStatistics(
        statementCount,
        operationCount,
        transactionCount,
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        verbCounts,
        evidence,
        mostFrequent,
        limitError,
        refusedSuspensionCount,
        excuseCounts);
  }

  public RunStatistics withRefusedSuspensionCount(long count) {
    return new RunStatistics(
        statementCount,
        operationCount,
        transactionCount,
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        verbCounts,
        evidence,
        errorCounts,
        undeclaredLimit,
        count,
        excuseCounts);
  }

  public RunStatistics addExcuses(Map<Excuse, Long> counts) {
    return new RunStatistics(
        statementCount,
        operationCount,
        transactionCount,
        committedCount,
        abortedCount,
        rolledBackCount,
        unknownCount,
        blockedCount,
        verbCounts,
        evidence,
        errorCounts,
        undeclaredLimit,
        refusedSuspensionCount,
        mergeCounts(excuseCounts, counts));
  }

  /**
   * Returns why the campaign file is invalid, if the target refused work beyond a limit that it
   * does not declare. A defect could give the same error, so only the user can decide.
   */
  public Optional<String> describeUndeclaredLimit() {
    return Optional.ofNullable(undeclaredLimit)
        .map(
            text ->
                "the target answered a large transaction with -"
                    + text
                    + ", but target.limits declares no size or time. Declare the target's limits;"
                    + " an error within them is a failure");
  }

  static <K> Map<K, Long> mergeCounts(Map<K, Long> first, Map<K, Long> second) {
    Map<K, Long> sums = new TreeMap<>(first);
    second.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return sums;
  }

  public RunStatistics addCounts(RunStatistics other) {

    return new RunStatistics(
            statementCount + other.statementCount,
            operationCount + other.operationCount,
            transactionCount + other.transactionCount,
            committedCount + other.committedCount,
            abortedCount + other.abortedCount,
            rolledBackCount + other.rolledBackCount,
            unknownCount + other.unknownCount,
            blockedCount + other.blockedCount,
            mergeCounts(verbCounts, other.verbCounts),
            evidence.addEvidence(other.evidence))
        .withErrors(
            mergeCounts(errorCounts, other.errorCounts),
            undeclaredLimit != null ? undeclaredLimit : other.undeclaredLimit)
        .withRefusedSuspensionCount(refusedSuspensionCount + other.refusedSuspensionCount)
        .addExcuses(mergeCounts(excuseCounts, other.excuseCounts));
  }

  /** Returns the effective count of an operation verb, and the released count of another. */
  public long countExercised(Verb verb) {
    return evidence.effectiveCounts().getOrDefault(verb, verbCounts.getOrDefault(verb, 0L));
  }

  /** Returns the committed share of the transactions that were meant to commit; 0 if none was. */
  public double computeCommitRate() {
    long attemptCount = transactionCount - rolledBackCount;
    return attemptCount == 0 ? 0 : (double) committedCount / attemptCount;
  }
}
