package isofarm.api.work;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/**
 * The part of a case that the shrinker determines; the coordinator adds the rest.
 *
 * @param minimality null if the schedule is not known to be 1-minimal
 */
public record ShrunkCase(
    Counterexample counterexample,
    Label label,
    ReplayCounts replays,
    @Nullable Minimality minimality,
    String targetLog) {}
