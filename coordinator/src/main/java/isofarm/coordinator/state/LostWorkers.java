package isofarm.coordinator.state;

import isofarm.api.report.GroupStatus;
import isofarm.coordinator.state.CampaignRecord.StoppedWorker;
import java.util.List;
import java.util.function.Predicate;

/** Evaluates the workers whose leases have expired, and whose spools may hold findings. */
final class LostWorkers {
  private LostWorkers() {}

  static boolean wasLostDuring(WorkerRecord worker, CampaignRecord campaign) {
    return !worker.live && wasHeardDuring(worker, campaign);
  }

  private static boolean wasHeardDuring(WorkerRecord worker, CampaignRecord campaign) {
    return campaign.startedAt != null && worker.heardMillis >= campaign.startMillis;
  }

  /** Records in each active campaign that the worker stops in order. */
  static void recordStop(FarmState state, String workerId) {
    WorkerRecord worker = state.workers.get(workerId);
    if (worker == null || state.isEntryBeforeFormat4()) {
      return;
    }
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      if (wasHeardDuring(worker, campaign)) {
        campaign.stoppedWorkers.add(new StoppedWorker(worker.joinedMillis, state.getNow()));
      }
    }
  }

  /** Returns whether the campaign could pass although it has lost most of its workers. */
  static boolean mayHideFailure(
      FarmState state, CampaignRecord campaign, Predicate<WorkerRecord> isPresent) {
    return hasLostMajority(state, campaign, isPresent)
        && new GroupView(state, campaign)
            .listGroups().stream()
                .noneMatch(
                    group ->
                        !group.muted()
                            && group.status() == GroupStatus.NEW
                            && !Boolean.FALSE.equals(group.introduced()));
  }

  /**
   * Workers that joined after a loss first replace those that stopped in order after it, and then
   * the lost ones. A stopped worker that is not replaced counts as present. Slots are not compared,
   * because their number follows the load.
   */
  private static boolean hasLostMajority(
      FarmState state, CampaignRecord campaign, Predicate<WorkerRecord> isPresent) {
    List<WorkerRecord> live = state.workers.values().stream().filter(isPresent).toList();
    List<WorkerRecord> lost =
        state.workers.values().stream()
            .filter(worker -> !isPresent.test(worker) && wasHeardDuring(worker, campaign))
            .toList();
    return lost.stream()
        .mapToLong(worker -> worker.heardMillis)
        .distinct()
        .anyMatch(
            millis -> {
              long lostCount =
                  countWorkers(
                      lost, each -> each.joinedMillis <= millis && millis <= each.heardMillis);
              long joinedCount = countWorkers(live, each -> each.joinedMillis >= millis);
              long stoppedCount =
                  campaign.stoppedWorkers.stream()
                      .filter(
                          each -> each.joinedMillis() < millis && millis <= each.stoppedMillis())
                      .count();
              return lostCount > live.size() + Math.abs(joinedCount - stoppedCount);
            });
  }

  private static long countWorkers(List<WorkerRecord> workers, Predicate<WorkerRecord> filter) {
    return workers.stream().filter(filter).count();
  }
}
