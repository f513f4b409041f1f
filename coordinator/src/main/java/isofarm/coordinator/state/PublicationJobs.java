package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The publications that one cause key needs: one for each variant without a reliable case. The
 * other reduced findings of a variant are duplicates.
 */
final class PublicationJobs {
  /** A larger case is flaky because of unrelated aborts, which another attempt would meet too. */
  private static final int MAX_REPEATED_OPERATION_COUNT = 100;

  /** This many attempts at a cause's first case are urgent. */
  private static final int FIRST_CASE_ATTEMPT_COUNT = 3;

  /** A variant with all conditions of a case follows this many other attempts at any cause. */
  private static final int SIMILAR_RANK = 10;

  final List<Job> jobs = new ArrayList<>();
  final Set<String> duplicateIds = new HashSet<>();

  private final List<Candidate> candidates = new ArrayList<>();
  private final Set<String> reliableVariants = new HashSet<>();
  private final Map<String, Label> labelsByCaseId = new HashMap<>();
  private final List<Cause> caseCauses = new ArrayList<>();
  private final Set<String> caseSignatures = new HashSet<>();
  private boolean hasAcyclicCase;
  private int smallestOperationCount = Integer.MAX_VALUE;

  /** The publications that gave neither a case nor a masked case of this cause. */
  private int missCount;

  /** The attempts without a result, summed over the candidates of each variant. */
  private final Map<String, Integer> missCountsByVariant = new HashMap<>();

  /** The findings of this cause whose cases got another, and that have no masked case. */
  private int slippedCount;

  /** The anomalies of the findings whose cases got another cause. Others of that name would too. */
  private final Set<String> slippedAnomalies = new HashSet<>();

  /** A reduced finding without a case. */
  private record Candidate(int index, FindingRecord finding, Cause cause, JobRecord attempts) {
    /** Returns whether the checkpoint is the smallest schedule of {@code finding}. */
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

  /** The reasons for which a drain waits for a further case. Each applies to one job at a time. */
  private enum Improvement {
    FIRST_CASE,
    RELIABLE_CASE,
    CASE_WITH_CYCLE,
    CASE_WITHOUT_CYCLE,
    PLAINER_CASE
  }

  /**
   * Derives the jobs from {@code findingsByIndex}, whose reductions or cases have {@code causeKey}.
   */
  PublicationJobs(
      CampaignRecord campaign, String causeKey, Map<Integer, FindingRecord> findingsByIndex) {
    for (Map.Entry<Integer, FindingRecord> entry : findingsByIndex.entrySet()) {
      FindingRecord finding = entry.getValue();
      if (finding.caseCause != null) {
        addPublishedFinding(causeKey, finding, finding.caseCause);

      } else if (finding.cause != null) {
        JobRecord attempts = campaign.getJob(Task.Publish.formatJobId(finding.id));
        candidates.add(new Candidate(entry.getKey(), finding, finding.cause, attempts));
        missCount += attempts.missCount + (Backlog.hasFailed(attempts) ? 1 : 0);
        missCountsByVariant.merge(finding.cause.variant(), attempts.missCount, Integer::sum);
      }
    }
    candidates.sort(
        Comparator.comparing((Candidate each) -> each.attempts.taskIds.isEmpty())
            .thenComparingInt(this::countVariantMisses)
            // The first attempts use different findings, and the later ones continue with one.
            .thenComparingInt(
                each ->
                    countVariantMisses(each) < FIRST_CASE_ATTEMPT_COUNT
                        ? each.attempts.missCount
                        : -each.attempts.missCount)
            .thenComparing(each -> !each.attempts.wasReproduced)
            .thenComparing(each -> each.finding.checkpoint == null)
            .thenComparing(each -> !each.hasCheckpoint())
            .thenComparing(each -> -measureDissimilarity(each.cause))
            .thenComparing(each -> slippedAnomalies.contains(each.finding.upload.anomaly()))
            .thenComparing(each -> !each.finding.upload.confirmable())
            .thenComparing(each -> each.getSchedule().size()));
    Set<String> servedVariants = new HashSet<>(reliableVariants);
    Set<Improvement> plannedImprovements = EnumSet.noneOf(Improvement.class);
    for (Candidate candidate : candidates) {

      if (servedVariants.contains(candidate.cause.variant())) {
        duplicateIds.add(candidate.finding.id);
      } else if (!Backlog.hasFailed(candidate.attempts)) {
        servedVariants.add(candidate.cause.variant());

        jobs.add(createJob(candidate, plannedImprovements));
      }
    }
    // A variant that is still unserved has only failed candidates, of which one is repeated.
    for (Candidate candidate : candidates) {
      if (servedVariants.add(candidate.cause.variant())) {
        jobs.add(createJob(candidate, plannedImprovements));
      }
    }
  }

  private int countVariantMisses(Candidate candidate) {
    return missCountsByVariant.getOrDefault(candidate.cause.variant(), 0);
  }

  /** The misses of duplicates raise the effort up to that of the last required attempt. */
  private int computeEffort(Candidate candidate) {
    return Math.max(
        candidate.attempts.missCount,
        Math.min(countVariantMisses(candidate), Backlog.REQUIRED_ATTEMPT_COUNT - 1));
  }

  private void addPublishedFinding(String causeKey, FindingRecord finding, Cause caseCause) {
    boolean hasOwnCase = caseCause.key().equals(causeKey);
    if (hasOwnCase) {
      addCase(finding, finding.getCase(), caseCause);
    }
    Cause cause = finding.cause;
    if (cause == null || !cause.key().equals(causeKey)) {
      return;
    }
    CaseRef servingCase = hasOwnCase ? finding.getCase() : finding.retained;
    if (servingCase != null) {
      addCase(finding, servingCase, cause);
    } else {
      missCount++;
      slippedCount++;
      slippedAnomalies.add(finding.upload.anomaly());
    }
  }

  private void addCase(FindingRecord finding, CaseRef published, Cause cause) {
    caseCauses.add(cause);
    caseSignatures.add(finding.caseSignature);
    hasAcyclicCase |= !finding.upload.confirmable();
    labelsByCaseId.put(finding.id, published.label());
    int operationCount = published.schedule().size().operationCount();
    smallestOperationCount = Math.min(smallestOperationCount, operationCount);
    if (published.label() != Label.FLAKY || operationCount > MAX_REPEATED_OPERATION_COUNT) {
      reliableVariants.add(cause.variant());
    }
  }

  /**
   * Returns the fewest conditions of a published case that {@code cause} lacks. A schedule that has
   * all conditions of a case usually shows that case's bug.
   */
  private long measureDissimilarity(Cause cause) {
    return caseCauses.stream()
        .mapToLong(
            published ->
                published.conditions().stream()
                    .filter(each -> !cause.conditions().contains(each))
                    .count())
        .min()
        .orElse(0);
  }

  private Job createJob(Candidate candidate, Set<Improvement> plannedImprovements) {
    FindingRecord finding = candidate.finding;
    JobRecord attempts = candidate.attempts;
    Task task =
        new Task.Publish(
            0,
            finding.upload.campaignId(),
            finding.id,
            candidate.cause,
            finding.checkpoint != null,
            computeEffort(candidate),
            Collections.frequency(labelsByCaseId.values(), Label.FLAKY));
    boolean resemblesCase = !caseCauses.isEmpty() && measureDissimilarity(candidate.cause) == 0;
    Job.Rank rank =
        new Job.Rank(
            candidate.cause.isIntroduced(),
            labelsByCaseId.size() + missCount + jobs.size() + (resemblesCase ? SIMILAR_RANK : 0),
            candidate.index);
    if (Backlog.hasFailed(attempts)) {
      return labelsByCaseId.isEmpty()
          ? Backlog.createRetryJob(task, rank, attempts)
          : Job.forTask(task, JobClass.BACKGROUND, Urgency.OPTIONAL, rank);
    }
    if (labelsByCaseId.isEmpty() && jobs.isEmpty() && missCount < FIRST_CASE_ATTEMPT_COUNT) {
      return Job.forTask(task, JobClass.FIRST_CASE, Urgency.IMMEDIATE, rank);
    }
    boolean isRequired =
        attempts.missCount == 0
            ? findImprovement(candidate).filter(plannedImprovements::add).isPresent()
            : attempts.missCount < Backlog.REQUIRED_ATTEMPT_COUNT;
    // A further variant can be another bug, so its first attempt precedes all repeated ones.
    boolean isRepeated =
        attempts.missCount > 0
            || (!isRequired
                && caseCauses.stream()
                    .anyMatch(each -> each.variant().equals(candidate.cause.variant())));
    JobClass jobClass = isRepeated ? JobClass.BACKGROUND : JobClass.REDUCTION;
    return Job.forTask(task, jobClass, isRequired ? Urgency.REQUIRED : Urgency.OPTIONAL, rank);
  }

  private Optional<Improvement> findImprovement(Candidate candidate) {
    boolean hasOneCase = labelsByCaseId.size() == 1;
    if (labelsByCaseId.isEmpty()
        && jobs.stream().noneMatch(Job::isRequired)
        && slippedCount < FIRST_CASE_ATTEMPT_COUNT) {
      return Optional.of(Improvement.FIRST_CASE);
    } else if (missCount >= FIRST_CASE_ATTEMPT_COUNT) {
      return Optional.empty();
    } else if (hasOneCase && missCount == 0 && reliableVariants.isEmpty()) {
      return Optional.of(Improvement.RELIABLE_CASE);
    } else if (!candidate.finding.upload.confirmable()) {
      // No case with a cycle shows a symptom such as a duplicate row. A long case costs minutes.
      return Optional.of(Improvement.CASE_WITHOUT_CYCLE)
          .filter(
              unused -> !hasAcyclicCase && smallestOperationCount <= MAX_REPEATED_OPERATION_COUNT);
    } else if (hasOneCase && labelsByCaseId.containsValue(Label.WITNESSED)) {
      // Only a case with a cycle can be confirmed.
      return Optional.of(Improvement.CASE_WITH_CYCLE);
    }
    // The first case comes from the first finding, whose proof can also need another bug.
    boolean isPlainer =
        candidate.getSchedule().size().operationCount() < smallestOperationCount
            || (hasOneCase && addsTitleAnomaly(candidate));
    return Optional.of(Improvement.PLAINER_CASE).filter(unused -> missCount == 0 && isPlainer);
  }

  /** Returns whether {@code candidate} has the anomaly that names its cause, and no case has. */
  private boolean addsTitleAnomaly(Candidate candidate) {
    String anomaly = candidate.finding.upload.anomaly();
    return candidate.cause.title().startsWith(anomaly.replace('-', ' '))
        && caseSignatures.stream().noneMatch(signature -> signature.startsWith(anomaly));
  }
}
