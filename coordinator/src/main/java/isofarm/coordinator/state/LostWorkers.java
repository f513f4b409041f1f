package isofarm.coordinator.state;

import isofarm.coordinator.state.CampaignRecord.StoppedWorker;
import java.util.List;
import java.util.function.Predicate;

/** Evaluates the workers that have become silent, and whose spools may hold findings. */
final class LostWorkers {
  /** A drain waits this long for a silent worker. A later upload reopens it. */
  private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

  private LostWorkers() {}

  static boolean isConnected(FarmState state, WorkerRecord worker) {
    return worker.live && state.getNow() - worker.heardMillis < SILENCE_TIMEOUT_MILLIS;
  }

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

  /**
   * Removes a worker whose directory {@code successor} has taken over. A predecessor that has
   * registered again is alive, and its directory was copied.
   */
  static void recordRestart(FarmState state, String predecessorId, WorkerRecord successor) {
    WorkerRecord predecessor = state.workers.get(predecessorId);
    if (predecessor != null) {
      if (predecessor.equals(successor) || predecessor.joinedMillis > successor.joinedMillis) {
        return;
      }
      recordStop(state, predecessorId);
      WorkerRules.expireWorker(
          state, predecessorId, "the worker on " + predecessor.identity.host() + " was restarted");
      WorkerRules.removeWorker(state, predecessorId);
    }
    // The successor announces the spool, and the seeds of the other sightings run again. A campaign
    // without any sighting must still not pass.
    state.listActiveCampaigns().stream()
        .filter(campaign -> !campaign.sightings.counts.isEmpty())
        .forEach(campaign -> campaign.spoolingWorkerIds.remove(predecessorId));
  }

  /**
   * Workers that joined after a loss first replace those that stopped in order after it, and then
   * the lost ones. A stopped worker that is not replaced counts as present. Slots are not compared,
   * because their number follows the load.
   */
  static boolean hasLostMajority(FarmState state, CampaignRecord campaign) {
    List<WorkerRecord> live =
        state.workers.values().stream().filter(worker -> isConnected(state, worker)).toList();
    List<WorkerRecord> lost =
        state.workers.values().stream()
            .filter(worker -> !isConnected(state, worker) && wasHeardDuring(worker, campaign))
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
