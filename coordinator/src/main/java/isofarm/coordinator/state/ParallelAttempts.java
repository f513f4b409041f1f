package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Starts the attempts that a drain requires of a reduction side by side, once the first has missed.
 * Each is nearly serial, and a finding that no attempt reproduces would otherwise hold an idle farm
 * for the sum of their times (journal/time-account.md).
 */
final class ParallelAttempts {
  private ParallelAttempts() {}

  /**
   * The first attempt omits long slices. Those of a sandboxed finding replay exactly, so the second
   * usually succeeds, and further ones beside it would repeat its reduction.
   */
  private static int countSerialAttempts(FarmState state, Task.Reduce task) {
    return state.getFinding(task.findingId()).upload.origin().target().usesSandbox() ? 2 : 1;
  }

  /** Returns the next required attempt at the leased {@code job} that can start now. */
  static Optional<Job> findNextAttempt(FarmState state, CampaignRecord campaign, Job job) {
    JobRecord attempts = campaign.getJob(job.getId());
    if (campaign.state != CampaignState.DRAINING
        || !(job.task() instanceof Task.Reduce reduce)
        || attempts.missCount < countSerialAttempts(state, reduce)
        // The job itself can be what fails or ends its workers.
        || attempts.failureCount + attempts.lostWorkerCount >= Backlog.MAX_FAILURE_COUNT
        || attempts.missCount + attempts.taskIds.size() >= Backlog.REQUIRED_ATTEMPT_COUNT) {
      return Optional.empty();
    }
    List<Integer> runningEfforts =
        attempts.taskIds.stream()
            .map(taskId -> ((Task.Reduce) state.getLease(taskId).getTask()).missCount())
            .toList();
    int effort =
        IntStream.iterate(attempts.missCount, each -> each + 1)
            .filter(each -> !runningEfforts.contains(each))
            .findFirst()
            .orElseThrow();
    return Optional.of(
        Job.forTask(
            new Task.Reduce(
                0, reduce.campaignId(), reduce.findingId(), reduce.hasCheckpoint(), effort),
            job.jobClass(),
            job.urgency(),
            new Job.Rank(job.rank().isIntroduced(), effort, job.rank().findingIndex())));
  }
}
