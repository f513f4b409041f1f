package isofarm.verdict;

import org.jspecify.annotations.Nullable;

/**
 * A stored failure. A masked case is a finding of its own.
 *
 * @param scheduleId identifies the finding's present schedule with its drawn settings; findings
 *     with equal ids share their replays
 * @param campaignIndex the campaign that found it
 * @param anomaly the type of failure
 * @param fingerprint the key under which fuzzing sights it
 * @param cause the key of its cause, or null until it is reduced
 * @param raceKind null unless the cause is a thread race; equal for all races with one kind of
 *     failure and the same faults, whatever their locations
 * @param variant distinguishes the forms of one cause, each of which is retested
 * @param dependsOnTiming whether the schedule has a race, a fault or a sleep
 * @param successorId the finding that holds a later campaign's reproduction of this unreduced one,
 *     and is retested in its place; null if a user has deleted it
 * @param isDeleted whether only its key and replays remain, so that it cannot be replayed
 */
public record FindingFacts(
    String id,
    String scheduleId,
    int campaignIndex,
    String anomaly,
    String fingerprint,
    @Nullable String cause,
    @Nullable String raceKind,
    String variant,
    boolean dependsOnTiming,
    @Nullable String successorId,
    boolean isDeleted) {}
