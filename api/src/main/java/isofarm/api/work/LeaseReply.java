package isofarm.api.work;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A task, or none.
 *
 * @param previousStatus null if the request had no previous result
 * @param retryAfter without a task, the time until the next request; zero if work has appeared
 * @param qualifiedIds by id, the qualified ids of the definitions that the task can need
 */
public record LeaseReply(
    @Nullable ResultStatus previousStatus,
    @Nullable Task task,
    Duration retryAfter,
    Map<String, String> qualifiedIds) {
  public LeaseReply(
      @Nullable ResultStatus previousStatus, @Nullable Task task, Duration retryAfter) {
    this(previousStatus, task, retryAfter, Map.of());
  }
}
