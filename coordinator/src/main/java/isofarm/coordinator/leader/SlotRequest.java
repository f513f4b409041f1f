package isofarm.coordinator.leader;

import isofarm.api.work.Task;
import isofarm.coordinator.queue.Assignment;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.JobQueue;
import isofarm.coordinator.queue.Slot;
import java.util.Optional;

/** A slot that asks for work. A helper has just run a replay, and takes no run or optional job. */
record SlotRequest(Slot slot, String requestId, boolean isHelper) {
  Optional<Assignment> takeJob(JobQueue queue) {
    return queue.takeJob(
        slot,
        job ->
            !isHelper
                || job.task() instanceof Task.Replay
                || (job.isRequired() && job.jobClass() != JobClass.FUZZING));
  }
}
