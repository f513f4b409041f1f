package isofarm.api.work;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results and the lease requests that have accumulated on one worker. The results are recorded
 * first. The leader never holds an exchange: it remembers each slot that gets no task, and names it
 * in {@link HeartbeatReply#readySlotIndexes} when a job appears.
 *
 * @param worker may be null without {@code slots}
 */
public record Exchange(
    @Nullable WorkerIdentity worker, List<TaskReport> reports, List<SlotRequest> slots) {
  /** How long the leader remembers a slot without a task. The slot asks again within this time. */
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * After a replay, a slot waits this long for the owner's next batch. A run that it started
   * instead would be preempted at once, which wastes the start of an instance.
   */
  public static final Duration HELPER_TIMEOUT = Duration.ofMillis(500);

  /**
   * One slot's request for a task.
   *
   * @param requestId unique within the worker; a repeated request returns the same task
   * @param isHelper whether the slot ran a replay within {@link #HELPER_TIMEOUT}. It then takes no
   *     run and no optional job
   */
  public record SlotRequest(int slotIndex, String requestId, boolean isHelper) {}
}
