package isofarm.api.report;

/**
 * The issued seeds by state: {@code issued = pending + leased + completed + failed + abandoned}.
 *
 * @param completed seeds with a recorded result, including runs that a target failure ended
 * @param failed seeds with a recorded failure, because every attempt to run them failed
 * @param abandoned seeds that had no result when the campaign ended
 * @param reassigned how many times a seed was leased again
 */
public record SeedCounts(
    long issued,
    long pending,
    long leased,
    long completed,
    long failed,
    long abandoned,
    long reassigned) {}
