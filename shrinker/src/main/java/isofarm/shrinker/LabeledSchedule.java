package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;

/**
 * A schedule with the result of its one series of fresh replays.
 *
 * @param targetLog the end of the target's log from the replay that recorded {@code counterexample}
 */
public record LabeledSchedule(
    Counterexample counterexample, Label label, ReplayCounts replays, String targetLog) {}
