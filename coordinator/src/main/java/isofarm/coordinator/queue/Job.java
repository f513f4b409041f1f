package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Unfinished work, leased or not.
 *
 * @param task null for a new seed, of which there are as many as needed
 * @param earliestMillis the cluster time before which the job is not leased
 */
public record Job(
    String campaignId,
    @Nullable Task task,
    JobClass jobClass,
    Urgency urgency,
    Rank rank,
    long earliestMillis) {
  /** The order in which the jobs of one class start. */
  public static final Comparator<Job> ORDER =
      Comparator.comparing(Job::urgency)
          .thenComparing(job -> !job.rank.isIntroduced)
          .thenComparingInt(job -> job.rank.attemptCount)
          .thenComparingInt(job -> job.rank.findingIndex)
          .thenComparing(Job::getId);

  /**
   * What orders the jobs of one urgency.
   *
   * @param isIntroduced whether the job's cause does not occur on the baseline build
   * @param attemptCount the earlier jobs for the same cause or fingerprint key, so that each gets
   *     its first job before any gets its second
   * @param findingIndex the position of the finding in the order of acknowledgement
   */
  public record Rank(boolean isIntroduced, int attemptCount, int findingIndex) {
    public static final Rank DEFAULT = new Rank(false, 0, 0);
  }

  public static Job forTask(Task task, JobClass jobClass, Urgency urgency, Rank rank) {
    return new Job(task.campaignId(), task, jobClass, urgency, rank, 0);
  }

  public static Job forNewSeed(String campaignId) {
    return new Job(campaignId, null, JobClass.FUZZING, Urgency.REQUIRED, Rank.DEFAULT, 0);
  }

  /** Returns {@link Task#getJobId}, or the empty string for a new seed. */
  public String getId() {
    return task == null ? "" : task.getJobId();
  }

  /** Returns whether a drain waits for the job until its timeout. */
  public boolean isRequired() {
    return urgency.compareTo(Urgency.REQUIRED) <= 0;
  }
}
