package isofarm.verdict;

import org.jspecify.annotations.Nullable;

/**
 * The campaigns between which the latest failures of some findings began and ended, by index.
 *
 * @param lastGoodIndex null if they passed on no earlier build
 * @param fixedIndex null if they have not passed since
 */
public record RegressionRange(
    @Nullable Integer lastGoodIndex, int firstBadIndex, @Nullable Integer fixedIndex) {}
