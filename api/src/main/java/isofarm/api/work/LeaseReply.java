package isofarm.api.work;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A task, or none.
 *
 * @param previousStatus null if the request had no previous result
 * @param retryAfter without a task, the time until the next request; zero if work has appeared
 */
public record LeaseReply(
    @Nullable ResultStatus previousStatus, @Nullable Task task, Duration retryAfter) {}
