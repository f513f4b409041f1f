package isofarm.api.report;

/**
 * A campaign's cumulative counts at one time.
 *
 * @param patternCount the coverage: distinct conflict, wait and abort patterns
 */
public record ProgressSample(
    double elapsedSeconds, long transactionCount, int patternCount, int caseCount) {}
