package isofarm.verdict;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One campaign of the name.
 *
 * @param index orders the campaigns; indexes need not be consecutive
 * @param commitCount the transactions that its fuzzing committed
 * @param isComplete whether it finished with enough work for exit code 0
 * @param sightingCounts by fingerprint
 * @param sightingRunCounts the number of runs with a sighting, by fingerprint
 * @param hasAllSightings whether {@code sightingRunCounts} lacks no fingerprint that the present
 *     search and checker would have given
 * @param hasOutdatedKeys whether it ended before format 6
 * @param openRetestIds null while it runs, and then {@link Gate#listOpenRetestIds} as of its end,
 *     so that later waivers and campaigns do not change which retests it needed
 * @param uncomparedBuilds the waived builds on which its triage could not replay the sightings, so
 *     that those of an added bug may have been dropped as duplicates
 * @param lateBuilds like {@code uncomparedBuilds}, for builds that were waived after its start
 */
public record CampaignFacts(
    int index,
    BuildId build,
    Guarantee guarantee,
    long runCount,
    long commitCount,
    boolean isComplete,
    Map<String, Long> sightingCounts,
    Map<String, Long> sightingRunCounts,
    boolean hasAllSightings,
    boolean hasOutdatedKeys,
    NativeRuns nativeRuns,
    @Nullable Set<String> openRetestIds,
    Set<BuildId> uncomparedBuilds,
    Set<BuildId> lateBuilds) {}
