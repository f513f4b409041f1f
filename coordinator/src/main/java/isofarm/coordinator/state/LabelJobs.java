package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The jobs that label the findings behind a campaign's cases. Each replays a whole history ten
 * times, so a drain waits only for the shortest history of each cause.
 */
final class LabelJobs {
  private static final Job.Rank RANK = new Job.Rank(false, 1, Integer.MAX_VALUE);

  private LabelJobs() {}

  static List<Job> listJobs(FarmState state, CampaignRecord campaign) {
    List<FindingRecord> findings = new ArrayList<>(state.listFindings(campaign.caseIds));
    findings.sort(
        Comparator.comparing((FindingRecord each) -> each.confirmation == null)
            .thenComparing(each -> getAttempts(campaign, each).taskIds.isEmpty())
            .thenComparing(each -> each.upload.history().size()));
    Set<String> servedKeys = new HashSet<>();
    List<Job> jobs = new ArrayList<>();
    for (FindingRecord finding : findings) {
      if (finding.confirmation == null && Backlog.hasFailed(getAttempts(campaign, finding))) {
        continue;
      }
      boolean isFirst = servedKeys.add(finding.findLatestCause().map(Cause::key).orElse(""));
      if (finding.confirmation == null) {
        jobs.add(
            Job.forTask(
                createTask(campaign, finding),
                JobClass.BACKGROUND,
                isFirst ? Urgency.AWAITED : Urgency.OPTIONAL,
                RANK));
      }
    }
    return jobs;
  }

  private static Task createTask(CampaignRecord campaign, FindingRecord finding) {
    return new Task.Confirm(0, campaign.getId(), finding.id);
  }

  private static JobRecord getAttempts(CampaignRecord campaign, FindingRecord finding) {
    return campaign.getJob(createTask(campaign, finding).getJobId());
  }
}
