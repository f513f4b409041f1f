package isofarm.coordinator.command;

import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;

/** A schedule in the blob store, and its replay series. */
public record CaseRef(ScheduleRef schedule, Label label, ReplayCounts replays, boolean minimal) {}
