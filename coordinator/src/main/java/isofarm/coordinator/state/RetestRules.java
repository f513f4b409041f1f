package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.CampaignPlan;
import isofarm.history.finding.ReplayCounts;
import java.util.List;

/** Records the retests of a campaign and their results. */
final class RetestRules {
  private RetestRules() {}

  static void applyPlan(FarmState state, CampaignRecord campaign, CampaignPlan plan) {
    campaign.plannedFindingCount = plan.earlierFindingCount();
    campaign.repeatedJobIds.addAll(plan.repeatedJobIds());
    for (Task.Retest task : plan.retests()) {
      if (state.findings.containsKey(task.findingId())) {
        campaign.retests.putIfAbsent(task.getJobId(), new RetestRecord(task, null));
      }
    }
  }

  static List<Task.Retest> listOpenRetests(CampaignRecord campaign) {
    return campaign.retests.values().stream()
        .filter(retest -> retest.result() == null)
        .map(RetestRecord::task)
        .toList();
  }

  static boolean isOpenRetest(CampaignRecord campaign, Task.Retest retest) {
    return listOpenRetests(campaign).stream()
        .anyMatch(open -> open.getJobId().equals(retest.getJobId()));
  }

  static void recordRetest(FarmState state, Task.Retest task, TaskResult.Retested result) {
    RetestRecord retest = new RetestRecord(task, result);
    state.getCampaign(task.campaignId()).retests.put(task.getJobId(), retest);
    // No finding before format 4 has this feature.
    retest
        .findSuccessor(state)
        .filter(FindingRecord::hasRetestedReplies)
        .ifPresent(
            successor ->
                successor.inheritedKey = state.getFinding(task.findingId()).getSightingKey());
  }

  static void recordFailure(FarmState state, Task.Retest task, String cause) {
    recordRetest(
        state,
        task,
        new TaskResult.Retested(Verdict.UNUSABLE, cause, new ReplayCounts(0, 0), null, null));
  }
}
