package isofarm.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.CoreUsage;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.work.WorkDone;
import isofarm.coordinator.work.WorkFloor;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Measures a campaign's work against its {@link WorkFloor}, and gets each issued seed a result. */
final class WorkPolicy {
  /**
   * The time after fuzzing in which the issued seeds can end, or be lost and run again. It precedes
   * the deadline, and can exceed {@code drain_timeout}.
   */
  static final long SEED_GRACE_MILLIS = 120_000;

  private static final long MIN_RERUN_MILLIS = 10_000;

  /** A run can go on for the longest interval of heartbeats after its worker's last one. */
  private static final long UNHEARD_RUN_MILLIS = 5_000;

  private WorkPolicy() {}

  /** Returns the core time of the completed and the running seeds. */
  static long computeSlotMillis(FarmState state, CampaignRecord campaign) {
    return campaign
            .usage
            .getOrDefault(JobClass.FUZZING, CoreUsage.ZERO)
            .computeCoreMillis(state.getNow())
        - campaign.work.uncountedMillis;
  }

  /** Returns the slot time up to the floor, which is negative above it. */
  static long computeMissingMillis(FarmState state, CampaignRecord campaign) {
    return getFloor(campaign).slotMillis() - computeSlotMillis(state, campaign);
  }

  /** Returns whether the campaign cannot pass until most of its workers return or are replaced. */
  static boolean awaitsWorkers(FarmState state, CampaignRecord campaign) {
    return getFloor(campaign).needsMostWorkers() && LostWorkers.hasLostMajority(state, campaign);
  }

  /** Returns whether the campaign is below its floor, and further fuzzing can let it pass. */
  static boolean needsMoreWork(FarmState state, CampaignRecord campaign) {
    return !getFloor(campaign)
            .isReached(computeSlotMillis(state, campaign), campaign.seeds.completedCount)
        && campaign.seeds.failedNumbers.countValues() == 0
        && !campaign.counters.failsInEveryRun();
  }

  /**
   * Returns whether the campaign has failed, and has been extended for its {@code drain_timeout}.
   * Its shrinks can keep it from its floor for hours. A shorter extension lets a later muting give
   * a pass.
   */
  static boolean isExtensionFutile(FarmState state, CampaignRecord campaign) {
    return campaign.getCampaign().seedCount() == null
        && state.getNow()
            >= campaign.computeDurationEndMillis()
                + campaign.getCampaign().drainTimeout().toMillis()
        && hasFailed(state, campaign);
  }

  static boolean hasFailed(FarmState state, CampaignRecord campaign) {
    List<FailOn> failOn = campaign.header.submission().failOn();
    return new GroupView(state, campaign)
        .listGroups().stream()
            .flatMap(group -> group.decisions().stream())
            .anyMatch(
                decision ->
                    decision.status() == ExitStatus.FAILED
                        && (failOn.isEmpty() || failOn.contains(decision.failOn())));
  }

  static boolean issuesSeeds(FarmState state, CampaignRecord campaign) {
    return campaign.state == CampaignState.FUZZING
        && !campaign.hasIssuedAllSeeds()
        && (state.getNow() < campaign.fuzzEndMillis || needsMoreWork(state, campaign));
  }

  static boolean hasUnfinishedSeeds(CampaignRecord campaign) {
    return countUnfinishedSeeds(campaign) > 0;
  }

  static Optional<String> findShortfall(FarmState state, CampaignRecord campaign) {
    return getFloor(campaign)
        .findShortfall(
            new WorkDone(
                computeSlotMillis(state, campaign),
                campaign.seeds.completedCount - campaign.work.shortenedRunCount,
                countUnfinishedSeeds(campaign),
                List.copyOf(campaign.spoolingWorkerIds),
                campaign.work.restoreCount,
                LostWorkers.hasLostMajority(state, campaign)))
        .or(() -> ExtensionPolicy.findShortfall(state, campaign));
  }

  /** Returns the time limit of the run of a new seed that starts now. */
  static Duration computeRunLimit(FarmState state, CampaignRecord campaign) {
    long limitMillis = 0;
    if (campaign.state == CampaignState.FUZZING) {
      long missingMillis = computeMissingMillis(state, campaign);
      limitMillis =
          campaign.getCampaign().seedCount() != null
              ? campaign.getCampaign().duration().toMillis()
              : Math.max(
                  campaign.fuzzEndMillis - state.getNow(),
                  missingMillis / campaign.getCampaign().target().getCoreCount());
    }
    return Duration.ofMillis(Math.max(0, limitMillis));
  }

  /** Returns the time limit of a run of the lost {@code seed} that starts now. */
  static Duration computeRerunLimit(FarmState state, CampaignRecord campaign, long seed) {
    return Duration.ofMillis(
        Math.max(
            computeRunLimit(state, campaign).toMillis(),
            computeRerunMillis(state, campaign, seed, state.getNow())));
  }

  /** Returns whether a run of a draining campaign must end now. */
  static boolean isOverdue(FarmState state, CampaignRecord campaign, Lease run) {
    long seed = ((Task.Fuzz) run.getTask()).seed();
    return run.grant.newSeed()
        || state.getNow() - run.startMillis
            >= computeRerunMillis(state, campaign, seed, run.startMillis);
  }

  /** A drain may be too short to wait for the expiry of a silent worker's seeds. */
  static List<Command> listRevocations(FarmState state, CampaignRecord campaign) {
    return campaign.state != CampaignState.DRAINING
        ? List.of()
        : state.listLeases(campaign).stream()
            .filter(lease -> lease.getTask() instanceof Task.Fuzz)
            .filter(lease -> !LostWorkers.isConnected(state, state.getHolder(lease)))
            .<Command>map(lease -> new Command.RevokeLease(lease.getTask().taskId(), null))
            .toList();
  }

  /** A rerun may take as long as its seed's lost run did, but only half of the remaining time. */
  private static long computeRerunMillis(
      FarmState state, CampaignRecord campaign, long seed, long startMillis) {
    long lostMillis = campaign.getJob(Task.Fuzz.formatJobId(seed)).lostRunMillis;
    long endMillis =
        campaign.state == CampaignState.DRAINING
            ? Math.max(campaign.drainEndMillis, campaign.fuzzEndMillis + SEED_GRACE_MILLIS)
            : Long.MAX_VALUE;
    Instant deadline = campaign.getCampaign().deadline();
    if (deadline != null && !campaign.resumed) {
      endMillis =
          Math.min(
              endMillis,
              state.getNow() + Duration.between(state.clock.getAgreedTime(), deadline).toMillis());
    }
    return Math.min(
        Math.max(MIN_RERUN_MILLIS, lostMillis + UNHEARD_RUN_MILLIS), (endMillis - startMillis) / 2);
  }

  private static long countUnfinishedSeeds(CampaignRecord campaign) {
    return campaign.seeds.pending.size() + campaign.seeds.countLeased();
  }

  private static WorkFloor getFloor(CampaignRecord campaign) {
    return WorkFloor.forCampaign(
        campaign.getCampaign(),
        requireNonNullElse(campaign.work.agreedSubmissionTime, campaign.header.submittedAt()));
  }
}
