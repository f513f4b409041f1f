package isofarm.api.work;

import java.time.Duration;
import java.util.List;

/**
 * Changes to the replay jobs of one task, and a long poll for their results. Any list may be empty.
 * The jobs end with the task's lease.
 *
 * @param awaitedIds the added replays whose results have not been received
 * @param maxWait how long to wait until one of {@code awaitedIds} has a result or is lost
 */
public record ReplayBatch(
    String workerId,
    long taskId,
    List<Entry> added,
    List<Long> cancelledIds,
    List<Long> awaitedIds,
    Duration maxWait) {
  /**
   * The request or the result of one replay.
   *
   * @param id unique within the task
   * @param content opaque to the coordinator
   */
  public record Entry(long id, byte[] content) {}
}
