package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's liveness message. It is a long poll: the leader replies as soon as it has a new
 * instruction, and the worker sends the next heartbeat at once.
 *
 * @param tasks every leased task whose result has not been acknowledged
 * @param spooledFindingCount the sightings that await an offer or an upload
 * @param diskBytes the size of the worker's spool, bundle cache and instance directories
 * @param maxWait the previous reply's {@code interval}, or zero for an immediate reply
 * @param unsentCampaignIds the campaigns whose drains wait for this worker's sightings or offline
 *     runs; null stands for all campaigns while {@code spooledFindingCount} is positive
 * @param openSlotIndexes the slots that may have running instances; null stands for none
 * @param sightingCampaignIds the campaigns with unsent sightings; null if the worker does not say
 * @param predecessorId the ended worker whose data directory and spool this one has taken over
 */
public record Heartbeat(
    WorkerIdentity worker,
    List<HeldTask> tasks,
    int spooledFindingCount,
    long diskBytes,
    Duration maxWait,
    @Nullable List<String> unsentCampaignIds,
    @Nullable List<Integer> openSlotIndexes,
    @Nullable List<String> sightingCampaignIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String predecessorId) {
  public Heartbeat(
      WorkerIdentity worker,
      List<HeldTask> tasks,
      int spooledFindingCount,
      long diskBytes,
      Duration maxWait) {
    this(worker, tasks, spooledFindingCount, diskBytes, maxWait, null, null, null, null);
  }

  /** Returns the part of this heartbeat that the leader logs. */
  public Heartbeat withoutTasks() {
    return new Heartbeat(
        worker,
        List.of(),
        spooledFindingCount,
        diskBytes,
        maxWait,
        unsentCampaignIds,
        openSlotIndexes,
        sightingCampaignIds,
        predecessorId);
  }

  /**
   * One held task.
   *
   * @param progress any counter that changes while the task advances
   * @param transactionCount the transactions of a run so far; 0 for other tasks
   */
  public record HeldTask(long taskId, long progress, long transactionCount) {}
}
