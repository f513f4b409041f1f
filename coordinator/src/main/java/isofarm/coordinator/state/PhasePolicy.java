package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.Job;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Urgency;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when campaigns stop fuzzing, end and continue. Only a deadline depends on wall time. */
final class PhasePolicy {
  /** This share of the time between the start and the deadline is left for draining. */
  private static final double DRAIN_SHARE = 0.1;

  /** The grace period of the seeds takes at most this share of that time. */
  private static final double MAX_GRACE_SHARE = 1 / 3.0;

  /**
   * A drain that wrong clocks started early returns to fuzzing if this much time is left for it.
   */
  private static final long MIN_RESUMED_FUZZ_MILLIS = 30_000;

  private static final long MIN_LABEL_TIMEOUT_MILLIS = 20_000;

  private PhasePolicy() {}

  /**
   * While {@code agreedTime} is null, no deadline passes and no campaign that has one goes back.
   *
   * @param isFarmIdle whether no worker takes tasks, which ends the wait for the floor of a
   *     campaign without a deadline
   */
  static List<Command> listPhaseChanges(
      FarmState state, @Nullable Instant agreedTime, boolean isFarmIdle) {
    List<Command> changes = new ArrayList<>();
    for (CampaignRecord campaign : state.campaigns) {
      CampaignState phase = choosePhase(state, campaign, agreedTime, isFarmIdle);
      if (phase == campaign.state) {
        continue;
      }
      if (phase.hasEnded()) {
        changes.add(createEnd(state, campaign));
      } else if (phase == CampaignState.FUZZING
          && state.getNow() >= campaign.computeDurationEndMillis()
          && !WorkPolicy.needsMoreWork(state, campaign)) {
        changes.add(ExtensionPolicy.createExtension(state, campaign));
      } else {
        changes.add(new Command.ChangePhase(campaign.getId(), campaign.state, phase, null, null));
      }
    }
    return changes;
  }

  private static Command createEnd(FarmState state, CampaignRecord campaign) {
    TaskResult.Failed failure = SetupPolicy.findFailure(campaign).orElse(null);
    return new Command.ChangePhase(
        campaign.getId(),
        campaign.state,
        failure == null ? CampaignState.FINISHED : CampaignState.FAILED,
        // A finding that is committed after this decision must keep the campaign draining.
        hasRequiredWork(state, campaign) ? null : campaign.findingIds.size(),
        failure,
        failure == null ? WorkPolicy.findShortfall(state, campaign).orElse(null) : null);
  }

  /** Returns whether a drain of {@code campaign} has a seed or another job to wait for. */
  static boolean hasRequiredWork(FarmState state, CampaignRecord campaign) {
    return WorkPolicy.hasUnfinishedSeeds(campaign)
        || streamRequiredJobs(state, campaign).findAny().isPresent();
  }

  /**
   * Once a campaign has ended, a finding that has had an attempt, or whose cause has a case, is
   * pending, but not unfinished.
   */
  static Stream<Job> streamRequiredJobs(FarmState state, CampaignRecord campaign) {
    Stream<Job> jobs = state.getBacklog(campaign).listJobs().stream().filter(Job::isRequired);
    return campaign.state.hasEnded()
        ? jobs.filter(
                job ->
                    job.jobClass() != JobClass.BACKGROUND
                        || !wasAttempted(job, campaign.getJob(job.getId())))
            .filter(job -> !isFurtherCase(state, campaign, job))
        : jobs;
  }

  private static boolean isFurtherCase(FarmState state, CampaignRecord campaign, Job job) {
    return job.task() instanceof Task.Publish publish
        && campaign.findingIds.stream()
            .map(id -> state.getFinding(id).caseCause)
            .anyMatch(cause -> cause != null && cause.key().equals(publish.cause().key()));
  }

  private static boolean wasAttempted(Job job, JobRecord attempts) {
    return attempts.missCount > 0
        || (LeaseRules.isShrinkTask(job.task()) && Backlog.hasFailed(attempts));
  }

  /**
   * Returns whether a finding arrived after the campaign's end, or a case just before it. Other
   * jobs of an ended campaign, such as those that only a later release requires, do not reopen it.
   */
  private static boolean hasLateWork(FarmState state, CampaignRecord campaign) {
    return !campaign.findingIds.isEmpty()
        && (hasLateFinding(state, campaign)
            || (campaign.openRetestIds == null
                && streamRequiredJobs(state, campaign)
                    .anyMatch(
                        job ->
                            job.task() instanceof Task.Compare
                                || job.task() instanceof Task.Match)));
  }

  /** Returns whether the last finding of the ended {@code campaign} arrived after that end. */
  static boolean hasLateFinding(FarmState state, CampaignRecord campaign) {
    List<String> ids = campaign.findingIds;
    return !ids.isEmpty()
        && state.getFinding(ids.get(ids.size() - 1)).acknowledgedAfterSeconds
            >= campaign.getElapsedSeconds(state.getNow());
  }

  private static CampaignState choosePhase(
      FarmState state, CampaignRecord campaign, @Nullable Instant agreedTime, boolean isFarmIdle) {
    long now = state.getNow();
    Instant deadline = campaign.resumed ? null : campaign.getCampaign().deadline();
    boolean isDeadlineKnown = deadline == null || agreedTime != null;

    boolean canReopen =
        campaign.state == CampaignState.FINISHED
            && campaign.archive == null
            && now < campaign.drainEndMillis
            && isDeadlineKnown
            && (deadline == null || requireNonNull(campaign.endedAt).isBefore(deadline))
            && hasLateWork(state, campaign);
    if (campaign.state.hasEnded() && !canReopen) {
      return campaign.state;
    }
    long deadlineMillis =
        deadline == null || agreedTime == null
            ? Long.MAX_VALUE
            : now + Duration.between(agreedTime, deadline).toMillis();
    if (now >= deadlineMillis || SetupPolicy.startsNowhere(state, campaign)) {
      return CampaignState.FINISHED;
    }
    if (campaign.state == CampaignState.QUEUED) {
      return CampaignState.QUEUED;
    }
    long durationEndMillis = campaign.computeDurationEndMillis();
    long reserveMillis = computeReserveMillis(campaign, deadlineMillis);
    if (campaign.findFirstEnd().isEmpty()
        && (campaign.state == CampaignState.FUZZING || isDeadlineKnown)
        && now < deadlineMillis - reserveMillis
        && (deadline != null || !isFarmIdle)
        && WorkPolicy.needsMoreWork(state, campaign)
        && !WorkPolicy.isExtensionFutile(state, campaign)) {
      return CampaignState.FUZZING;
    }
    long fuzzEndMillis =
        campaign.counters.failsInEveryRun()
                || campaign.hasIssuedAllSeeds()
                || ExtensionPolicy.isExtensionComplete(state, campaign)
            ? now
            : Math.min(durationEndMillis, deadlineMillis - reserveMillis);
    if (campaign.state == CampaignState.FUZZING) {
      return now < fuzzEndMillis ? CampaignState.FUZZING : CampaignState.DRAINING;
    }
    if (campaign.state == CampaignState.DRAINING
        && deadlineMillis != Long.MAX_VALUE
        && now + MIN_RESUMED_FUZZ_MILLIS < fuzzEndMillis) {
      return CampaignState.FUZZING;
    }
    // An extension that has ended early continues if the reason for its end has gone.
    if (isDeadlineKnown
        && (now >= durationEndMillis || campaign.extensionCount > 0)
        && now + ExtensionPolicy.MIN_EXTENSION_MILLIS < deadlineMillis - reserveMillis
        && ExtensionPolicy.isExtensionDue(state, campaign)) {
      return CampaignState.FUZZING;
    }
    boolean awaitsUploads =
        campaign.state == CampaignState.DRAINING
            && state.workers.values().stream()
                .anyMatch(
                    worker ->
                        worker.hasUnsentData(campaign.getId())
                            && LostWorkers.isConnected(state, worker));
    if (campaign.state == CampaignState.DRAINING
        && WorkPolicy.hasUnfinishedSeeds(campaign)
        && now < campaign.fuzzEndMillis + WorkPolicy.SEED_GRACE_MILLIS) {
      return CampaignState.DRAINING;
    }
    boolean awaitsWorkers =
        deadline != null
            && campaign.state == CampaignState.DRAINING
            && WorkPolicy.awaitsWorkers(state, campaign);
    return now < campaign.drainEndMillis
            && (awaitsUploads
                || awaitsWorkers
                || hasRequiredWork(state, campaign)
                || awaitsLabels(state, campaign)
                || (campaign.state == CampaignState.DRAINING
                    && GroupMergePolicy.awaitsExperiments(state, campaign)))
        ? CampaignState.DRAINING
        : CampaignState.FINISHED;
  }

  /** Returns how long before the deadline fuzzing ends. */
  private static long computeReserveMillis(CampaignRecord campaign, long deadlineMillis) {
    long availableMillis = deadlineMillis - campaign.startMillis;
    return Math.max(
        Math.min(
            (long) (DRAIN_SHARE * availableMillis),
            campaign.getCampaign().drainTimeout().toMillis()),
        Math.min((long) (MAX_GRACE_SHARE * availableMillis), WorkPolicy.SEED_GRACE_MILLIS));
  }

  /**
   * A label takes no slot from a required job, and does not reopen an ended campaign. Its ten
   * replays can take twenty times as long as a run with faults, so the wait after the later of the
   * case and the end of fuzzing is limited to the fuzzing time.
   */
  private static boolean awaitsLabels(FarmState state, CampaignRecord campaign) {
    if (campaign.state != CampaignState.DRAINING) {
      return false;
    }
    long fuzzMillis = campaign.fuzzEndMillis - campaign.startMillis;
    long timeoutMillis = Math.max(MIN_LABEL_TIMEOUT_MILLIS, fuzzMillis);
    return state.getBacklog(campaign).listJobs().stream()
        .anyMatch(
            job ->
                job.task() instanceof Task.Confirm confirm
                    && job.urgency() == Urgency.AWAITED
                    && (double) (state.getNow() - campaign.startMillis - timeoutMillis)
                        < Math.max(
                            (double) fuzzMillis,
                            1000 * state.getFinding(confirm.findingId()).publishedAfterSeconds));
  }

  /**
   * Returns whether only the first labels of causes hold the drain. Its other jobs then stop,
   * because each would delay those labels.
   */
  static boolean awaitsOnlyLabels(FarmState state, CampaignRecord campaign) {
    return awaitsLabels(state, campaign) && !hasRequiredWork(state, campaign);
  }
}
