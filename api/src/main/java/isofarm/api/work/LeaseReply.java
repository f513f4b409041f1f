package isofarm.api.work;

import isofarm.api.trial.Trial;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A task, a trial, or neither.
 *
 * @param previousStatus null if the request had no previous result
 * @param retryAfter without work, the time until the next request; zero if work has just appeared
 */
public record LeaseReply(
    @Nullable ResultStatus previousStatus,
    @Nullable Task task,
    @Nullable Trial trial,
    Duration retryAfter) {}
