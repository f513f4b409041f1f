package isofarm.coordinator.state;

import isofarm.api.report.FindingState;
import isofarm.api.work.Task;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.queue.Priority;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished jobs on a campaign's findings, derived from the stored facts. Each finding is
 * reduced, and one finding of each cause and variant is published. An attempt without a result
 * lowers a job's priority, but never ends it.
 */
final class Backlog {
  /** A job is not leased again after this many failed leases. */
  static final int MAX_FAILURE_COUNT = 5;

  /** A larger case is flaky because of unrelated aborts, which another attempt would meet too. */
  private static final int MAX_REPEATED_OPERATION_COUNT = 100;

  /** A drain waits for this many attempts at a group's first case. */
  private static final int FIRST_RESULT_ATTEMPT_COUNT = 3;

  /**
   * A drain waits for this many repeated reductions, and for one of each fingerprint key without a
   * cause. They find a bug that needs accumulated state, but each costs as much as 100 first
   * attempts.
   */
  private static final int REQUIRED_RETRY_COUNT = 3;

  /** As many as {@code isofarm shrink} makes. */
  private static final int RESUMED_ATTEMPT_COUNT = 4;

  private static final long FIRST_RETRY_DELAY_MILLIS = 1_000;
  private static final int MAX_RETRY_DOUBLINGS = 12;

  private final CampaignRecord campaign;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Long, Priority> leasePriorities = new HashMap<>();

  private final Set<String> duplicateIds = new HashSet<>();

  /** One job, leased or not. */
  record Entry(Task task, Priority priority, JobRecord job) {
    /** The drain of a resumed campaign waits for the first attempts at every job (P5). */
    Entry promoteForResumption() {
      return priority.isRequired() || job.missCount >= RESUMED_ATTEMPT_COUNT
          ? this
          : new Entry(task, Priority.FIRST_RETRY, job);
    }

    /** Returns the cluster time before which the job is not leased. */
    long getEarliestMillis() {
      return priority != Priority.RETRY
          ? 0
          : job.lastMissMillis
              + (FIRST_RETRY_DELAY_MILLIS << Math.min(job.missCount, MAX_RETRY_DOUBLINGS));
    }
  }

  /** A reduced finding without a case. */
  private record Candidate(FindingRecord finding, Cause cause, JobRecord job) {
    boolean hasCheckpoint() {
      return finding.checkpoint != null
          && (finding.reduced == null || !finding.reduced.isSmallerThan(finding.checkpoint));
    }

    ScheduleRef getSchedule() {
      return hasCheckpoint() || finding.reduced == null
          ? finding.getBestSchedule()
          : finding.reduced;
    }
  }

  /** The findings of one cause key. */
  private static final class CauseGroup {
    final List<Candidate> candidates = new ArrayList<>();
    final Set<String> reliableVariants = new HashSet<>();
    final Set<String> flakyCaseIds = new HashSet<>();
    final Map<String, Label> labelsByCaseId = new HashMap<>();

    boolean hasAcyclicFinding;

    /** The publications that gave no case, or one that 1-minimality moved to another cause. */
    int missCount;

    int smallestOperationCount = Integer.MAX_VALUE;

    /** The anomalies of the findings whose cases moved. Others of that name would move too. */
    final Set<String> slippedAnomalies = new HashSet<>();

    void sortCandidates() {
      candidates.sort(
          Comparator.comparing((Candidate each) -> each.job.taskIds.isEmpty())
              .thenComparingInt(each -> each.job.missCount)
              .thenComparing(each -> !each.hasCheckpoint())
              .thenComparing(each -> slippedAnomalies.contains(each.finding.upload.anomaly()))
              .thenComparing(each -> !each.finding.upload.confirmable())
              .thenComparing(each -> each.getSchedule().size()));
    }

    /** Until then, further cases would delay the first, or each cost minutes. */
    boolean hasShortCase() {
      return smallestOperationCount <= MAX_REPEATED_OPERATION_COUNT;
    }

    /** The first case comes from the first finding, whose cycle can be needlessly long. */
    boolean isOnlyCaseMuchLongerThan(Candidate candidate) {
      return labelsByCaseId.size() == 1
          && missCount == 0
          && 1.5 * candidate.getSchedule().size().operationCount() <= smallestOperationCount;
    }

    void addCase(FindingRecord finding, Cause cause) {
      hasAcyclicFinding |= !finding.upload.confirmable();
      labelsByCaseId.put(finding.id, finding.getCase().label());
      int operationCount = finding.getCase().schedule().size().operationCount();
      smallestOperationCount = Math.min(smallestOperationCount, operationCount);
      if (finding.getCase().label() == Label.FLAKY
          && operationCount <= MAX_REPEATED_OPERATION_COUNT) {
        flakyCaseIds.add(finding.id);
      } else {
        reliableVariants.add(cause.variant());
      }
    }
  }

  Backlog(FarmState state, CampaignRecord campaign) {
    this.campaign = campaign;
    List<FindingRecord> findings = state.listFindings(campaign.findingIds);

    groupByCause(findings).forEach(this::addPublications);
    addReductions(findings);

    for (Task.Retest retest : RetestRules.listOpenRetests(campaign)) {
      entries.add(new Entry(retest, Priority.RETEST, campaign.getJob(retest.getJobId())));
    }
    for (FindingRecord finding : state.listFindings(campaign.caseIds)) {
      Task task = new Task.Confirm(0, campaign.getId(), finding.id);
      JobRecord job = campaign.getJob(task.getJobId());
      if (finding.confirmation == null && !hasFailed(job)) {
        entries.add(new Entry(task, Priority.LABEL, job));
      }
    }
    for (Task task : Backdating.listTasks(state, campaign)) {
      JobRecord job = campaign.getJob(task.getJobId());
      if (!hasFailed(job)) {
        entries.add(new Entry(task, Priority.RETEST, job));
      }
    }
    if (campaign.resumed) {
      entries.replaceAll(Entry::promoteForResumption);
    }
    entries.forEach(
        entry ->
            entry.job().taskIds.forEach(taskId -> leasePriorities.put(taskId, entry.priority())));
  }

  /** Returns the jobs; those of one priority are in the order in which they start. */
  List<Entry> listEntries() {
    return entries;
  }

  int countRequiredReductions() {
    return (int)
        entries.stream()
            .filter(entry -> entry.priority().isRequired() && entry.task() instanceof Task.Reduce)
            .count();
  }

  /** Returns the priority of a leased job. One that has become a duplicate counts as a variant. */
  Priority getLeasePriority(long taskId) {
    return leasePriorities.getOrDefault(taskId, Priority.VARIANT);
  }

  FindingState getState(FindingRecord finding) {
    JobRecord job = getJob(finding);
    if (finding.publishedCase != null) {
      return FindingState.PUBLISHED;
    } else if (!job.taskIds.isEmpty()) {
      return FindingState.SHRINKING;
    } else if (duplicateIds.contains(finding.id)) {
      return FindingState.DUPLICATE;
    } else if (hasFailed(job)) {
      return FindingState.FAILED;
    } else if (job.missCount > 0) {
      return job.wasReproduced ? FindingState.NOT_MINIMAL : FindingState.NOT_REPRODUCED;
    }
    return FindingState.QUEUED;
  }

  /** Returns why the state of {@code finding} is {@code FAILED}, or null if it is not. */
  @Nullable String getFailureCause(FindingRecord finding) {
    return getState(finding) == FindingState.FAILED ? getJob(finding).describeFailures() : null;
  }

  static boolean hasFailed(JobRecord job) {
    return job.failureCount >= MAX_FAILURE_COUNT && job.taskIds.isEmpty();
  }

  private static boolean isClassified(FindingRecord finding) {
    return finding.cause != null || finding.publishedCase != null;
  }

  private JobRecord getJob(FindingRecord finding) {
    return campaign.getJob(
        finding.cause == null
            ? Task.Reduce.formatJobId(finding.id)
            : Task.Publish.formatJobId(finding.id));
  }

  private Collection<CauseGroup> groupByCause(List<FindingRecord> findings) {
    Map<String, CauseGroup> groups = new LinkedHashMap<>();
    Function<Cause, CauseGroup> getGroup =
        cause -> groups.computeIfAbsent(cause.key(), unused -> new CauseGroup());
    for (FindingRecord finding : findings) {
      Cause cause = finding.cause;
      Cause caseCause = finding.caseCause;
      if (caseCause != null) {
        getGroup.apply(caseCause).addCase(finding, caseCause);
        if (cause != null && finding.retained == null && !cause.key().equals(caseCause.key())) {
          getGroup.apply(cause).missCount++;
          getGroup.apply(cause).slippedAnomalies.add(finding.upload.anomaly());
        } else if (cause != null) {
          // The masked case, or a case of another variant, serves the finding's own cause.
          getGroup.apply(cause).addCase(finding, cause);
        }
      } else if (cause != null) {
        JobRecord job = getJob(finding);
        getGroup.apply(cause).candidates.add(new Candidate(finding, cause, job));
        getGroup.apply(cause).missCount += job.missCount + (hasFailed(job) ? 1 : 0);
      }
    }

    return groups.values();
  }

  /** Adds one job for each variant without a reliable case. The other findings are duplicates. */
  private void addPublications(CauseGroup group) {
    Set<String> servedVariants = new HashSet<>(group.reliableVariants);
    // A flaky case is a result, so it leaves only one further attempt at a reliable one.
    int attemptCount =
        group.missCount + (FIRST_RESULT_ATTEMPT_COUNT - 1) * group.flakyCaseIds.size();
    // A witnessed case leaves one attempt at a case with a cycle, which can be confirmed.
    boolean needsCycle =
        List.copyOf(group.labelsByCaseId.values()).equals(List.of(Label.WITNESSED));
    // No case with a cycle shows a symptom such as a duplicate row.
    boolean needsAcyclic = group.hasShortCase() && !group.hasAcyclicFinding;
    boolean needsShorter = true;
    group.sortCandidates();
    for (Candidate candidate : group.candidates) {
      boolean isFirst = servedVariants.isEmpty() && attemptCount < FIRST_RESULT_ATTEMPT_COUNT;
      if (servedVariants.contains(candidate.cause().variant())) {
        duplicateIds.add(candidate.finding().id);
      } else if (!hasFailed(candidate.job())) {
        servedVariants.add(candidate.cause().variant());
        int missCount = candidate.job().missCount;
        boolean hasCycle = candidate.finding().upload.confirmable();
        boolean isShorter = hasCycle && needsShorter && group.isOnlyCaseMuchLongerThan(candidate);
        Priority variantPriority =
            isShorter || (hasCycle ? needsCycle : needsAcyclic)
                ? Priority.SECOND_CASE
                : Priority.VARIANT;
        needsShorter &= !isShorter;
        needsCycle &= !hasCycle;
        needsAcyclic &= hasCycle;
        Task task =
            new Task.Publish(
                0,
                campaign.getId(),
                candidate.finding().id,
                candidate.cause(),
                candidate.hasCheckpoint(),
                missCount);
        boolean isRetry =
            missCount > 0 || (group.reliableVariants.isEmpty() && group.missCount > 0);
        entries.add(
            new Entry(
                task,
                isFirst ? Priority.FIRST_CASE : isRetry ? Priority.RETRY : variantPriority,
                candidate.job()));
      }
    }
  }

  private void addReductions(List<FindingRecord> findings) {
    Set<String> servedKeys = new HashSet<>();
    List<FindingRecord> unreduced = new ArrayList<>();
    int retryCount = 0;
    for (FindingRecord finding : findings) {
      if (isClassified(finding)) {
        servedKeys.add(finding.upload.fingerprint().key());
        retryCount += finding.reduceMissCount;
      } else if (!hasFailed(getJob(finding))) {
        unreduced.add(finding);
        retryCount += Math.max(0, getJob(finding).missCount - 1);
      }
    }
    unreduced.sort(
        Comparator.comparing((FindingRecord finding) -> getJob(finding).taskIds.isEmpty())
            .thenComparingInt(finding -> getJob(finding).missCount)
            .thenComparingInt(finding -> finding.upload.fingerprint().stepCount()));
    Priority firstPriority = servedKeys.isEmpty() ? Priority.FIRST_CASE : Priority.NEW_FINGERPRINT;
    Set<String> retriedKeys = new HashSet<>(servedKeys);
    unreduced.stream()
        .filter(finding -> getJob(finding).missCount > 1)
        .forEach(finding -> retriedKeys.add(finding.upload.fingerprint().key()));
    for (FindingRecord finding : unreduced) {
      JobRecord job = getJob(finding);
      String key = finding.upload.fingerprint().key();
      Priority priority = Priority.RETRY;
      if (job.missCount == 0) {
        priority =
            servedKeys.add(key) && !retriedKeys.contains(key) ? firstPriority : Priority.SAMPLE;
      } else if (retriedKeys.add(key) || retryCount < REQUIRED_RETRY_COUNT) {
        priority = Priority.FIRST_RETRY;
        retryCount++;
      }
      entries.add(
          new Entry(
              new Task.Reduce(
                  0, campaign.getId(), finding.id, finding.checkpoint != null, job.missCount),
              priority,
              job));
    }
  }
}
