package isofarm.coordinator.state;

import isofarm.api.work.Task;
import org.jspecify.annotations.Nullable;

/**
 * Work that outlives its leases.
 *
 * @param task the task as it was last leased; its id is 0 before the first lease
 * @param failureCount the leases that ended in an error or with the loss of the worker
 */
record Job(Task task, int failureCount) {
  static final int MAX_FAILURE_COUNT = 5;

  /** From this count on, a job is suspected of killing workers. */
  private static final int SUSPECT_FAILURE_COUNT = 2;

  TaskKind getKind() {
    return TaskKind.classifyTask(task);
  }

  boolean isSuspect() {
    return failureCount >= SUSPECT_FAILURE_COUNT;
  }

  /** Returns the finding that the job shrinks, confirms or retests; null for a seed. */
  @Nullable String getFindingId() {
    if (task instanceof Task.Shrink shrink) {
      return shrink.findingId();
    }
    if (task instanceof Task.Confirm confirm) {
      return confirm.findingId();
    }
    return task instanceof Task.Retest retest ? retest.caseId() : null;
  }
}
