package isofarm.api.work;

import org.jspecify.annotations.Nullable;

/**
 * The result of one lease.
 *
 * @param requestId that of the lease's request. It fences a result whose {@code taskId} was issued
 *     again after a restore
 */
public record TaskReport(
    String workerId, long taskId, TaskResult result, @Nullable String requestId) {
  public TaskReport(String workerId, long taskId, TaskResult result) {
    this(workerId, taskId, result, null);
  }

  /** Returns whether the leader verifies and stores a schedule before it records this report. */
  public boolean hasSchedule() {
    return result instanceof TaskResult.Reduced || result instanceof TaskResult.Shrunk;
  }
}
