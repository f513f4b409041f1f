package isofarm.shrinker.slice;

import isofarm.history.run.ReplayMode;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.FailureMatcher.Criterion;

/** A part of a history that has failed in {@code mode}, as judged by {@code criterion}. */
public record FailingSlice(Recording recording, ReplayMode mode, Criterion criterion) {}
