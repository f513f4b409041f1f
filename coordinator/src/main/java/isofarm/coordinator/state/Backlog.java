package isofarm.coordinator.state;

import isofarm.api.report.FindingState;
import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished jobs on a campaign's findings, derived from the stored facts. Each finding is
 * reduced, and one finding of each cause and variant is published. An attempt without a result
 * lowers a job's urgency, but never ends it.
 *
 * <p>Applying a command only notes which findings it changed. {@link #updateShrinkJobs} then
 * derives the jobs of their fingerprint keys and causes again, so its cost does not grow with the
 * campaign.
 */
final class Backlog {
  /** After this many failed leases, a shrink is delayed, and any other job is abandoned. */
  static final int MAX_FAILURE_COUNT = 5;

  /** A drain waits for this many failed leases of a shrink, whose delays add up to 310 s. */
  private static final int REQUIRED_FAILURE_COUNT = 10;

  /**
   * A drain waits for this many attempts to reproduce each finding (P5). The first uses a reused
   * process, and each further one doubles the effort on fresh ones.
   */
  static final int REQUIRED_ATTEMPT_COUNT = 4;

  /** The delay before an optional attempt doubles with each miss, up to about an hour. */
  private static final long FIRST_RETRY_DELAY_MILLIS = 1_000;

  private static final int MAX_RETRY_DOUBLINGS = 12;

  /** The delay after {@link #MAX_FAILURE_COUNT} losses or failures. Each further one doubles it. */
  private static final long FIRST_LOSS_DELAY_MILLIS = 10_000;

  private final FarmState state;
  private final CampaignRecord campaign;
  private final Map<String, Integer> indexesByFindingId = new HashMap<>();
  private final Map<String, Partition> partitionsByFingerprint = new HashMap<>();
  private final Map<String, Partition> partitionsByCause = new HashMap<>();

  /** The retests, the comparisons and the labels. */
  private final Partition replayPartition = new Partition();

  /** The evaluation from which {@link #gateJobs} were derived. */
  private @Nullable CampaignGate gate;

  private List<Job> gateJobs = List.of();
  private boolean hasStaleReplayJobs = true;

  private final Map<String, Job> jobsById = new LinkedHashMap<>();
  private final Map<String, Job> leasedJobsById = new LinkedHashMap<>();
  private final Map<JobClass, NavigableSet<Job>> waitingJobs = new EnumMap<>(JobClass.class);

  /** Findings whose jobs depend on each other, and those jobs. */
  private static final class Partition {
    final Map<Integer, FindingRecord> findingsByIndex = new TreeMap<>();
    List<Job> jobs = List.of();
    Set<String> duplicateIds = Set.of();
  }

  Backlog(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    campaign.changedFindingIds.clear();
    updateFindings(state.listFindings(campaign.findingIds));
  }

  /** Brings the jobs up to date with the findings that commands have changed. */
  void updateShrinkJobs() {
    if (campaign.changedFindingIds.isEmpty()) {
      return;
    }
    List<FindingRecord> changed = new ArrayList<>(state.listFindings(campaign.changedFindingIds));
    campaign.changedFindingIds.clear();
    changed.removeIf(finding -> !finding.upload.campaignId().equals(campaign.getId()));
    updateFindings(changed);
    hasStaleReplayJobs = true;
  }

  /** Brings the jobs up to date with the evidence that {@code latestGate} lacks. */
  void updateReplayJobs(CampaignGate latestGate) {
    if (!latestGate.equals(gate)) {
      gate = latestGate;
      gateJobs = ReplayJobs.listJobs(latestGate);
      hasStaleReplayJobs = true;
    }
    if (hasStaleReplayJobs) {
      hasStaleReplayJobs = false;
      replaceJobs(
          replayPartition,
          Stream.concat(gateJobs.stream(), LabelJobs.listJobs(state, campaign).stream()).toList());
    }
  }

  /** Returns every job, leased or not. */
  Collection<Job> listJobs() {
    return jobsById.values();
  }

  Collection<Job> listLeasedJobs() {
    return leasedJobsById.values();
  }

  /** Returns the jobs of {@code jobClass} without a lease, in the order in which they start. */
  NavigableSet<Job> getWaitingJobs(JobClass jobClass) {
    return waitingJobs.computeIfAbsent(jobClass, unused -> new TreeSet<>(Job.ORDER));
  }

  /** Returns the job of a leased task. One that has become a duplicate meanwhile is optional. */
  Job getJob(Task task) {
    Job job = jobsById.get(task.getJobId());
    return job != null
        ? job
        : Job.forTask(task, JobClass.BACKGROUND, Urgency.OPTIONAL, Job.Rank.DEFAULT);
  }

  /** Returns whether a drain waits for the reduction or the publication of {@code finding}. */
  boolean hasRequiredShrink(FindingRecord finding) {
    return Stream.of(Task.Reduce.formatJobId(finding.id), Task.Publish.formatJobId(finding.id))
        .map(jobsById::get)
        .anyMatch(job -> job != null && job.isRequired());
  }

  boolean isDuplicate(FindingRecord finding) {
    return finding.cause != null
        && getPartition(partitionsByCause, formatPartitionKey(finding, finding.cause))
            .duplicateIds
            .contains(finding.id);
  }

  /** The findings that evidence has moved to another group need a case of their own. */
  private String formatPartitionKey(FindingRecord finding, Cause cause) {
    String groupId =
        finding.caseCause == null || finding.caseCause.getPlainKey().equals(cause.getPlainKey())
            ? finding.assignedGroupId
            : finding.assignedMaskedGroupId;
    return groupId == null
            || !state.groups.containsKey(groupId)
            || !state.getGroup(groupId).isSeparated()
        ? cause.key()
        : cause.key() + "@" + groupId;
  }

  FindingState getState(FindingRecord finding) {
    JobRecord attempts = getAttempts(finding);
    if (finding.publishedCase != null) {
      return FindingState.PUBLISHED;
    } else if (!attempts.taskIds.isEmpty()) {
      return FindingState.SHRINKING;
    } else if (isDuplicate(finding)) {
      return FindingState.DUPLICATE;
    } else if (hasFailed(attempts) && !attempts.hasMissedSinceLastFailure()) {
      return FindingState.FAILED;
    } else if (attempts.lastMissReplays != null && attempts.lastMissReplays.runs() == 0) {
      // An attempt on a reused process can exceed its budget, so it has measured nothing.
      return FindingState.QUEUED;
    } else if (attempts.missCount > 0) {
      return attempts.wasReproduced ? FindingState.NOT_MINIMAL : FindingState.NOT_REPRODUCED;
    }
    return FindingState.QUEUED;
  }

  /** Returns the errors or the replay counts behind the state of {@code finding}, if any. */
  @Nullable String getFailureCause(FindingRecord finding) {
    JobRecord attempts = getAttempts(finding);
    return switch (getState(finding)) {
      case FAILED -> attempts.describeFailures();
      case NOT_REPRODUCED, NOT_MINIMAL -> attempts.describeLastMiss();
      default -> null;
    };
  }

  static boolean hasFailed(JobRecord attempts) {
    return attempts.failureCount >= MAX_FAILURE_COUNT && attempts.taskIds.isEmpty();
  }

  /** Returns whether {@code job} gets no further lease. */
  static boolean isAbandoned(Job job, JobRecord attempts) {
    return hasFailed(attempts) && !LeaseRules.isShrinkTask(job.task());
  }

  /** Returns the job that repeats a shrink for which {@link #hasFailed} holds. */
  static Job createRetryJob(Task task, Job.Rank rank, JobRecord attempts) {
    Urgency urgency =
        attempts.failureCount < REQUIRED_FAILURE_COUNT
                && attempts.missCount < REQUIRED_ATTEMPT_COUNT
            ? Urgency.REQUIRED
            : Urgency.OPTIONAL;
    return Job.forTask(task, JobClass.BACKGROUND, urgency, rank);
  }

  private JobRecord getAttempts(FindingRecord finding) {
    return campaign.getJob(
        finding.cause == null
            ? Task.Reduce.formatJobId(finding.id)
            : Task.Publish.formatJobId(finding.id));
  }

  private void updateFindings(List<FindingRecord> findings) {
    boolean hadCause = !partitionsByCause.isEmpty();
    Set<String> fingerprintKeys = new LinkedHashSet<>();
    Map<String, String> causeKeysByPartition = new LinkedHashMap<>();
    for (FindingRecord finding : findings) {
      int index =
          indexesByFindingId.computeIfAbsent(finding.id, unused -> indexesByFindingId.size());
      fingerprintKeys.add(finding.upload.fingerprint().key());
      getPartition(partitionsByFingerprint, finding.upload.fingerprint().key())
          .findingsByIndex
          .put(index, finding);
      for (Cause cause : Arrays.asList(finding.cause, finding.caseCause)) {
        if (cause != null) {
          String key = formatPartitionKey(finding, cause);
          causeKeysByPartition.put(key, cause.key());
          getPartition(partitionsByCause, key).findingsByIndex.put(index, finding);
        }
      }
    }
    for (Map.Entry<String, String> keys : causeKeysByPartition.entrySet()) {
      Partition partition = getPartition(partitionsByCause, keys.getKey());
      PublicationJobs publications =
          new PublicationJobs(campaign, keys.getValue(), partition.findingsByIndex);
      partition.duplicateIds = publications.duplicateIds;
      replaceJobs(partition, publications.jobs);
    }
    boolean hasCause = !partitionsByCause.isEmpty();
    for (String key : hasCause == hadCause ? fingerprintKeys : partitionsByFingerprint.keySet()) {
      Partition partition = getPartition(partitionsByFingerprint, key);
      replaceJobs(partition, ReductionJobs.listJobs(campaign, partition.findingsByIndex, hasCause));
    }
  }

  private void replaceJobs(Partition partition, List<Job> jobs) {
    for (Job job : partition.jobs) {
      jobsById.remove(job.getId());
      leasedJobsById.remove(job.getId());
      getWaitingJobs(job.jobClass()).remove(job);
    }
    partition.jobs =
        jobs.stream()
            .map(job -> job.isRequired() ? job : adjustOptionalJob(job))
            .map(this::delayAfterLostWorkers)
            .map(this::delayAfterFailures)
            .toList();
    for (Job job : partition.jobs) {
      JobRecord attempts = campaign.getJob(job.getId());
      jobsById.put(job.getId(), job);
      if (!attempts.taskIds.isEmpty()) {
        leasedJobsById.put(job.getId(), job);
      } else if (!isAbandoned(job, attempts)) {
        getWaitingJobs(job.jobClass()).add(job);
      }
    }
  }

  /** A resumed campaign requires the first attempts at every job. Other repetitions are delayed. */
  private Job adjustOptionalJob(Job job) {
    JobRecord attempts = campaign.getJob(job.getId());
    boolean isRequired =
        campaign.resumed
            && attempts.missCount < REQUIRED_ATTEMPT_COUNT
            && attempts.failureCount < REQUIRED_FAILURE_COUNT;
    long delayMillis =
        FIRST_RETRY_DELAY_MILLIS << Math.min(attempts.missCount, MAX_RETRY_DOUBLINGS);
    return new Job(
        job.campaignId(),
        job.task(),
        job.jobClass(),
        isRequired ? Urgency.REQUIRED : job.urgency(),
        job.rank(),
        isRequired || attempts.missCount == 0 ? 0 : attempts.lastMissMillis + delayMillis);
  }

  /** The job itself can be what ends its workers, for example by their memory. */
  private Job delayAfterLostWorkers(Job job) {
    JobRecord attempts = campaign.getJob(job.getId());
    return delayJob(job, attempts.lostWorkerCount, attempts.lastLossMillis);
  }

  private Job delayAfterFailures(Job job) {
    JobRecord attempts = campaign.getJob(job.getId());
    return delayJob(job, attempts.failureCount, attempts.lastFailureMillis);
  }

  private static Job delayJob(Job job, int leaseCount, long lastLeaseEndMillis) {
    int doublingCount = Math.min(leaseCount - MAX_FAILURE_COUNT, MAX_RETRY_DOUBLINGS);
    if (doublingCount < 0) {
      return job;
    }
    return new Job(
        job.campaignId(),
        job.task(),
        job.jobClass(),
        job.urgency(),
        job.rank(),
        Math.max(
            job.earliestMillis(), lastLeaseEndMillis + (FIRST_LOSS_DELAY_MILLIS << doublingCount)));
  }

  private static Partition getPartition(Map<String, Partition> partitions, String key) {
    return partitions.computeIfAbsent(key, unused -> new Partition());
  }
}
