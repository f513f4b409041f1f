package isofarm.api.report;

/**
 * A campaign's cumulative counts at one time.
 *
 * @param patternCount the coverage: distinct conflict, wait and abort patterns
 * @param groupCount the groups with a case or a masked case of this campaign
 */
public record ProgressSample(
    double elapsedSeconds, long transactionCount, int patternCount, int caseCount, int groupCount) {
  public ProgressSample withGroupCount(int newGroupCount) {
    return new ProgressSample(
        elapsedSeconds, transactionCount, patternCount, caseCount, newGroupCount);
  }
}
