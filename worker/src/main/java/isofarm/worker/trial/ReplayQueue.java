package isofarm.worker.trial;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished replays of a {@link SpreadReplayer}, oldest first. Each is waiting, posted to the
 * coordinator, or running locally, and its result comes only from where it is now. Taking the
 * faster of two replays would bias the counts behind labels.
 */
final class ReplayQueue {
  /** A replay that the local slot will reach sooner than this is not worth a round trip. */
  private static final long POST_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * With this many trials posted, the owner needs its core to prepare and check them; see
   * journal/spread-replay.md.
   */
  private static final int DISPATCH_ONLY_TRIAL_COUNT = 8;

  private static final long POLL_MILLIS = 10;

  /** One requested replay. */
  static final class Job {
    final List<Step> schedule;
    final ReplayMode mode;
    final CompletableFuture<Replay> result = new CompletableFuture<>();
    private long sinceNanos = System.nanoTime();
    private @Nullable String trialId;
    private boolean isLocalOnly;

    private Job(List<Step> schedule, ReplayMode mode) {
      this.schedule = schedule;
      this.mode = mode;
    }
  }

  /** The changes to send to the coordinator. */
  record Changes(Map<String, Job> postedJobs, List<String> cancelledIds) {}

  private final String ownerId;
  private final List<Job> jobs = new ArrayList<>();
  private final List<String> cancelledIds = new ArrayList<>();
  private long trialCount;

  ReplayQueue(String ownerId) {
    this.ownerId = ownerId;
  }

  synchronized CompletableFuture<Replay> addJob(List<Step> schedule, ReplayMode mode) {
    Job job = new Job(schedule, mode);
    jobs.add(job);
    notifyAll();
    return job.result;
  }

  /**
   * Waits for the oldest job that is not posted, or that has been posted for {@code overdueNanos}.
   * While many are posted, the former are left to the helpers too.
   */
  synchronized Job takeLocalJob(long overdueNanos) throws InterruptedException {
    while (true) {
      removeCancelledJobs();
      boolean isDispatchOnly = listPostedIds().size() >= DISPATCH_ONLY_TRIAL_COUNT;
      for (Job job : jobs) {
        boolean isEligible =
            job.trialId == null
                ? job.isLocalOnly || !isDispatchOnly
                : System.nanoTime() - job.sinceNanos > overdueNanos;
        if (isEligible) {
          withdrawTrial(job);
          jobs.remove(job);
          return job;
        }
      }
      wait(POLL_MILLIS);
    }
  }

  /**
   * Waits for changes. The jobs in the result count as posted from now on; at most {@code
   * postLimit} are posted at a time.
   */
  synchronized Changes takeChanges(int postLimit) throws InterruptedException {
    while (true) {
      removeCancelledJobs();
      Map<String, Job> posted = new LinkedHashMap<>();
      int freeCount = postLimit - listPostedIds().size();
      for (Job job : jobs) {
        if (posted.size() < freeCount
            && job.trialId == null
            && !job.isLocalOnly
            && System.nanoTime() - job.sinceNanos > POST_DELAY_NANOS) {
          job.trialId = ownerId + "-" + ++trialCount;
          job.sinceNanos = System.nanoTime();
          posted.put(job.trialId, job);
        }
      }
      if (!posted.isEmpty() || !cancelledIds.isEmpty()) {
        Changes changes = new Changes(posted, List.copyOf(cancelledIds));
        cancelledIds.clear();
        return changes;
      }
      wait(POLL_MILLIS);
    }
  }

  synchronized List<String> listPostedIds() {
    return jobs.stream().map(job -> job.trialId).filter(Objects::nonNull).toList();
  }

  /** Removes and returns the job that is posted as {@code trialId}, if it still is. */
  synchronized Optional<Job> takePostedJob(String trialId) {
    Optional<Job> job = findJob(trialId);
    job.ifPresent(jobs::remove);
    notifyAll();
    return job;
  }

  /** Makes a posted job wait again. */
  synchronized void returnJob(String trialId, boolean isLocalOnly) {
    findJob(trialId)
        .ifPresent(
            job -> {
              withdrawTrial(job);
              job.sinceNanos = System.nanoTime();
              job.isLocalOnly = isLocalOnly;
            });
    notifyAll();
  }

  /** Cancels every job, and returns the trials that the coordinator may still hold. */
  synchronized List<String> cancelJobs() {
    List.copyOf(jobs).forEach(job -> job.result.cancel(false));
    removeCancelledJobs();
    return List.copyOf(cancelledIds);
  }

  private Optional<Job> findJob(String trialId) {
    return jobs.stream().filter(job -> trialId.equals(job.trialId)).findFirst();
  }

  private void removeCancelledJobs() {
    List<Job> cancelled = jobs.stream().filter(job -> job.result.isDone()).toList();
    cancelled.forEach(this::withdrawTrial);
    jobs.removeAll(cancelled);
  }

  private void withdrawTrial(Job job) {
    if (job.trialId != null) {
      cancelledIds.add(job.trialId);
    }
    job.trialId = null;
  }
}
