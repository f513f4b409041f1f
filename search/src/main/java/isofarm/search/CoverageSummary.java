package isofarm.search;

/**
 * The black-box coverage of a campaign so far. Sample it periodically for coverage over time.
 *
 * @param patternCount the number of distinct conflict, wait and abort patterns observed
 */
public record CoverageSummary(int patternCount) {}
