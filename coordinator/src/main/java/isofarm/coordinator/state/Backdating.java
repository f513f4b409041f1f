package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the cases to replay on earlier builds. That an earlier campaign did not find a group is
 * no evidence that its build lacks the bug.
 */
final class Backdating {
  private static final int MAX_BUILD_COUNT = 16;

  private Backdating() {}

  /**
   * Returns the unfinished tasks: one for the first case of each cause that is not retested. They
   * do not depend on groups, because a new task after a split would reopen a finished campaign.
   */
  static List<Task.Backdate> listTasks(FarmState state, CampaignRecord campaign) {
    List<String> earlierIds = listRetainedCampaignIds(state, campaign);
    List<Task.Backdate> tasks = new ArrayList<>();
    if (earlierIds.isEmpty()) {
      return tasks;
    }
    Set<String> causeKeys = new HashSet<>();
    for (RetestRecord retest : campaign.retests.values()) {
      state
          .getFinding(retest.task().findingId())
          .findLatestCause()
          .ifPresent(cause -> causeKeys.add(cause.key()));
    }
    for (FindingRecord finding : state.listFindings(campaign.caseIds)) {
      if (causeKeys.add(finding.findLatestCause().orElseThrow().key())
          && finding.backdating == null) {
        tasks.add(new Task.Backdate(0, campaign.getId(), finding.id, earlierIds));
      }
    }
    return tasks;
  }

  static boolean isResultOf(Task.Backdate task, TaskResult.Backdated result) {
    String lastGoodId = result.lastGoodCampaignId();
    return (lastGoodId == null || task.earlierCampaignIds().contains(lastGoodId))
        && (result.firstBadCampaignId().equals(task.campaignId())
            || task.earlierCampaignIds().contains(result.firstBadCampaignId()));
  }

  private static List<String> listRetainedCampaignIds(FarmState state, CampaignRecord campaign) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(earlier -> earlier.header.index() < campaign.header.index())
        .filter(
            earlier -> {
              String bundleHash = earlier.header.submission().bundleHash();
              return bundleHash != null && state.bundles.containsKey(bundleHash);
            })
        .sorted(Comparator.comparingInt(earlier -> -earlier.header.index()))
        .limit(MAX_BUILD_COUNT)
        .map(CampaignRecord::getId)
        .toList();
  }
}
