package isofarm.verdict;

/**
 * One row of the append-only evidence table: a series of replays of one schedule on one build.
 *
 * @param campaignIndex the campaign that ran the series, which may have tested another build
 * @param isControlled whether the outcome is {@code ABSENT}, and a control reproduced the failure
 */
public record Replay(
    String scheduleId,
    BuildId build,
    Guarantee guarantee,
    int campaignIndex,
    ReplayOutcome outcome,
    int runCount,
    int hitCount,
    boolean isControlled) {}
