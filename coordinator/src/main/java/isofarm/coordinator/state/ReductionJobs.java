package isofarm.coordinator.state;

import isofarm.api.finding.Offer;
import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The reductions that the findings of one fingerprint key need. */
final class ReductionJobs {
  private ReductionJobs() {}

  private record Candidate(int index, FindingRecord finding, JobRecord attempts) {}

  /**
   * Returns one job for each of {@code findingsByIndex} that has no cause.
   *
   * @param campaignHasCause whether any finding of the campaign has a cause
   */
  static List<Job> listJobs(
      CampaignRecord campaign,
      Map<Integer, FindingRecord> findingsByIndex,
      boolean campaignHasCause) {
    List<Candidate> candidates = new ArrayList<>();
    int attemptedCount = 0;
    for (Map.Entry<Integer, FindingRecord> entry : findingsByIndex.entrySet()) {
      FindingRecord finding = entry.getValue();
      if (finding.findLatestCause().isPresent()) {
        attemptedCount++;
      } else {
        candidates.add(
            new Candidate(
                entry.getKey(), finding, campaign.getJob(Task.Reduce.formatJobId(finding.id))));
      }
    }
    // A key that has missed twice in one finding is unlikely to give a case soon.
    boolean isNewKey =
        attemptedCount == 0 && candidates.stream().allMatch(each -> each.attempts.missCount <= 1);
    candidates.sort(
        Comparator.comparing((Candidate each) -> each.attempts.taskIds.isEmpty())
            .thenComparingInt(each -> each.finding.upload.fingerprint().stepCount()));
    List<Job> jobs = new ArrayList<>();
    for (Candidate candidate : candidates) {
      FindingRecord finding = candidate.finding;
      int missCount = candidate.attempts.missCount;
      Task task =
          new Task.Reduce(0, campaign.getId(), finding.id, finding.checkpoint != null, missCount);
      if (Backlog.hasFailed(candidate.attempts)) {
        Job.Rank retryRank = new Job.Rank(false, candidate.attempts.failureCount, candidate.index);
        jobs.add(Backlog.createRetryJob(task, retryRank, candidate.attempts));
        continue;
      }
      Job.Rank rank =
          new Job.Rank(false, missCount > 0 ? missCount : attemptedCount++, candidate.index);
      if (missCount > 0) {
        Urgency urgency =
            missCount < Backlog.REQUIRED_ATTEMPT_COUNT ? Urgency.REQUIRED : Urgency.OPTIONAL;
        jobs.add(Job.forTask(task, JobClass.BACKGROUND, urgency, rank));
      } else if (isRegression(finding)) {
        Job.Rank firstRank = new Job.Rank(true, rank.attemptCount(), candidate.index);
        jobs.add(Job.forTask(task, JobClass.REDUCTION, Urgency.PROMPT, firstRank));
      } else if (isNewKey && !campaignHasCause) {
        jobs.add(Job.forTask(task, JobClass.FIRST_CASE, Urgency.IMMEDIATE, rank));
      } else {
        jobs.add(
            Job.forTask(
                task, JobClass.REDUCTION, isNewKey ? Urgency.PROMPT : Urgency.REQUIRED, rank));
      }
      isNewKey &= missCount > 0;
    }
    return jobs;
  }

  private static boolean isRegression(FindingRecord finding) {
    String sampleKey = finding.upload.sampleKey();
    return sampleKey != null && sampleKey.startsWith(Offer.REGRESSION_PREFIX);
  }
}
