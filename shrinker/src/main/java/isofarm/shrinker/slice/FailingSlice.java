package isofarm.shrinker.slice;

import isofarm.history.run.ReplayMode;
import isofarm.shrinker.schedule.Recording;

/** A part of a history that has failed in {@code mode}. */
public record FailingSlice(Recording recording, ReplayMode mode) {}
