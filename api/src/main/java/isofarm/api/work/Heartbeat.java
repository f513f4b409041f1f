package isofarm.api.work;

import java.util.List;

/**
 * A worker's periodic liveness message.
 *
 * @param tasks every leased task whose result has not been acknowledged
 * @param trialIds every trial that a slot is replaying for another worker
 * @param diskBytes the size of the worker's spool, bundle cache and instance directories
 */
public record Heartbeat(
    WorkerIdentity worker,
    List<HeldTask> tasks,
    List<String> trialIds,
    int spooledFindingCount,
    long diskBytes) {

  /**
   * One held task.
   *
   * @param progress any counter that changes while the task advances, such as statements released
   *     plus replays completed plus offers sent
   */
  public record HeldTask(long taskId, long progress) {}
}
