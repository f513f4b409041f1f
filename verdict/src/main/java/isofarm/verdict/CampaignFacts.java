package isofarm.verdict;

import java.util.Map;

/**
 * One campaign of the name.
 *
 * @param index orders the campaigns; indexes need not be consecutive
 * @param commitCount the transactions that its fuzzing committed
 * @param isComplete whether it finished with enough work for exit code 0
 * @param sightingRunCounts the number of runs with a sighting, by fingerprint
 */
public record CampaignFacts(
    int index,
    BuildId build,
    Guarantee guarantee,
    long commitCount,
    boolean isComplete,
    Map<String, Long> sightingRunCounts) {}
