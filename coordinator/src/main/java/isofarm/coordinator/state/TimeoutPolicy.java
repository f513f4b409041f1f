package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.Urgency;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The decisions that the passage of time causes. An instance serves one leader's term. */
public final class TimeoutPolicy {
  private static final long LOST_WORKER_RETENTION_MILLIS = 3_600_000;

  private final Timeouts timeouts;

  /** By campaign id, the latest evaluation that called for no edit of a group. */
  private final Map<String, CampaignGate> settledGates = new HashMap<>();

  /** By campaign id, the last finding that {@link #listLateAnnouncements} has examined. */
  private final Map<String, String> lateFindingIds = new HashMap<>();

  private final RetentionPolicy retention;

  /** The next task id, and the cluster time, at the latest tick that saw workers take tasks. */
  private long activeTaskId;

  private long activeMillis;

  public TimeoutPolicy(Timeouts timeouts) {
    this.timeouts = timeouts;
    this.retention = new RetentionPolicy(timeouts.bundleRetention());
  }

  /**
   * Returns the commands that are due after a tick. They can be applied in any order.
   *
   * @param agreedTime the time for deadlines; null while the leader does not know it
   */
  public List<Command> listDecisions(StateView view, @Nullable Instant agreedTime) {
    FarmState state = view.state;
    List<Command> decisions = new ArrayList<>();
    for (WorkerRecord worker : state.workers.values()) {
      long silentMillis = state.getNow() - worker.heardMillis;
      if (worker.live && silentMillis >= timeouts.lease().toMillis()) {
        decisions.add(
            new Command.ExpireWorker(
                worker.identity.id(),
                "the worker on " + worker.identity.host() + " stopped responding"));
      } else if (!worker.live
          && silentMillis >= LOST_WORKER_RETENTION_MILLIS
          && state.listActiveCampaigns().stream()
              .noneMatch(campaign -> LostWorkers.wasLostDuring(worker, campaign))) {
        decisions.add(new Command.RemoveWorker(worker.identity.id()));
      }
    }
    decisions.addAll(WaiverPolicy.planVerdicts(state));
    settledGates.keySet().retainAll(view.listActiveCampaignIds());
    Set<String> regroupedIds = new HashSet<>();
    for (CampaignRecord campaign : state.listActiveCampaigns()) {
      if (campaign.state == CampaignState.QUEUED) {
        continue;
      }
      if (decisions.addAll(listGroupEdits(state.getGate(campaign)))) {
        regroupedIds.add(campaign.getId());
      }
      Stream.concat(
              state.getBacklog(campaign).listJobs().stream(),
              view.getScheduling(timeouts).streamSeeds(campaign))
          .forEach(job -> findAbandonment(campaign, job).ifPresent(decisions::add));
      decisions.addAll(WorkPolicy.listRevocations(state, campaign));
      if (PhasePolicy.awaitsOnlyLabels(state, campaign)) {
        state.getBacklog(campaign).listLeasedJobs().stream()
            .filter(job -> job.urgency() == Urgency.OPTIONAL)
            .flatMap(job -> campaign.getJob(job.getId()).taskIds.stream())
            .forEach(taskId -> decisions.add(new Command.RevokeLease(taskId, null)));
      }
    }
    decisions.addAll(PhasePolicy.listPhaseChanges(state, agreedTime, detectIdleFarm(state)));
    // One edit of groups can call for another, which an ended campaign would not get.
    decisions.removeIf(
        decision ->
            decision instanceof Command.ChangePhase change
                && change.to().hasEnded()
                && regroupedIds.contains(change.campaignId()));
    decisions.addAll(listLateAnnouncements(state, decisions));
    List<String> expiredHashes =
        agreedTime == null ? List.of() : retention.listExpiredBundles(state, agreedTime);
    decisions.addAll(NotificationPolicy.listDismissals(state));
    if (!expiredHashes.isEmpty()) {
      decisions.add(new Command.RemoveBundles(expiredHashes));
    }
    return decisions;
  }

  private List<Command> listGroupEdits(CampaignGate gate) {
    if (gate.equals(settledGates.get(gate.campaign.getId()))) {
      return List.of();
    }
    List<Command> edits = GroupSplitPolicy.listEdits(gate);
    // An announcement names a group, so it waits for the evaluation that these edits cause.
    if (edits.isEmpty()) {
      edits = NotificationPolicy.listAnnouncements(gate);
    }
    if (edits.isEmpty()) {
      settledGates.put(gate.campaign.getId(), gate);
    }
    return edits;
  }

  /**
   * Returns the announcements for the findings that arrived after the verdict of their campaign. A
   * campaign that one of {@code decisions} reopens announces them itself, with their cases.
   */
  private List<Command> listLateAnnouncements(FarmState state, List<Command> decisions) {
    List<Command> announcements = new ArrayList<>();
    for (CampaignRecord campaign : state.campaigns) {
      if (campaign.state.hasEnded()
          && campaign.archive == null
          && campaign.getCampaign().webhook() != null
          && !campaign.lacksVerdictRecord()
          && PhasePolicy.hasLateFinding(state, campaign)
          && decisions.stream()
              .noneMatch(
                  decision ->
                      decision instanceof Command.ChangePhase change
                          && change.campaignId().equals(campaign.getId()))) {
        String lastId = campaign.findingIds.get(campaign.findingIds.size() - 1);
        if (!lastId.equals(lateFindingIds.put(campaign.getId(), lastId))) {
          announcements.addAll(NotificationPolicy.listAnnouncements(state.getGate(campaign)));
        }
      }
    }
    return announcements;
  }

  /** Returns whether no worker has held a task for a lease timeout. */
  private boolean detectIdleFarm(FarmState state) {
    if (!state.leases.isEmpty() || state.nextTaskId != activeTaskId) {
      activeTaskId = state.nextTaskId;
      activeMillis = state.getNow();
    }
    return state.getNow() - activeMillis >= timeouts.lease().toMillis();
  }

  private static Optional<Command> findAbandonment(CampaignRecord campaign, Job job) {
    JobRecord attempts = campaign.getJob(job.getId());
    return Optional.ofNullable(job.task())
        .filter(unused -> Backlog.isAbandoned(job, attempts))
        .map(task -> new Command.AbandonJob(task, attempts.describeFailures()));
  }
}
