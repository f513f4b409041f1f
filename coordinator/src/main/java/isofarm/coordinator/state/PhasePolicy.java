package isofarm.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.CoreUsage;
import isofarm.coordinator.queue.Priority;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides when campaigns stop fuzzing, end and continue. An instance serves one leader's term.
 *
 * <p>Only a deadline depends on the wall clock. The clock's offset is the median of a window, so a
 * brief jump has no effect. After a longer one, a campaign whose time is not used up fuzzes again.
 */
final class PhasePolicy {
  /** This share of the time between the start and the deadline is left for draining. */
  private static final double DRAIN_SHARE = 0.1;

  private static final long OFFSET_WINDOW_MILLIS = 30_000;

  /** A crash or a history with hundreds of necessary commits takes up to 50 times the mean. */
  private static final int STRAGGLER_FACTOR = 50;

  private static final long MIN_STRAGGLER_MILLIS = 60_000;

  /**
   * A drain waits this long for repeated reductions; on a slow target, 1/4 of the cost of a case.
   */
  private static final long MIN_RETRY_TIMEOUT_MILLIS = 25_000;

  /** A drain waits this long for the spool of a silent worker. A later upload reopens it. */
  private static final long SPOOL_TIMEOUT_MILLIS = 10_000;

  /**
   * By cluster time, the wall clock's offset. Once the window is full, the first entry precedes it.
   */
  private final NavigableMap<Long, Long> offsets = new TreeMap<>();

  List<Command> listPhaseChanges(FarmState state) {
    offsets.put(state.getNow(), state.clock.getWallOffsetMillis());
    // A restored backup can set the cluster clock back.
    offsets.tailMap(state.getNow(), false).clear();
    offsets
        .headMap(requireNonNullElse(offsets.floorKey(state.getNow() - OFFSET_WINDOW_MILLIS), 0L))
        .clear();
    List<Command> changes = new ArrayList<>();
    for (CampaignRecord campaign : state.campaigns) {
      CampaignState phase = choosePhase(state, campaign);
      if (phase != campaign.state) {
        TaskResult.Failed failure =
            phase.hasEnded() ? SetupPolicy.findFailure(campaign).orElse(null) : null;
        // A finding that is committed after this decision must keep the campaign draining.
        Integer findingCount =
            phase.hasEnded() && !hasRequiredWork(state, campaign)
                ? campaign.findingIds.size()
                : null;
        changes.add(
            new Command.ChangePhase(
                campaign.getId(),
                campaign.state,
                failure == null ? phase : CampaignState.FAILED,
                findingCount,
                failure));
      }
    }
    return changes;
  }

  /** Returns whether a drain of {@code campaign} has a seed or another job to wait for. */
  static boolean hasRequiredWork(FarmState state, CampaignRecord campaign) {
    return !campaign.seeds.pending.isEmpty()
        || campaign.seeds.countLeased() > 0
        || streamRequiredJobs(state, campaign)
            .anyMatch(entry -> !isStraggler(state, campaign, entry));
  }

  static Stream<Backlog.Entry> streamRequiredJobs(FarmState state, CampaignRecord campaign) {
    boolean awaitsRetries = !hasRetryTimeoutExpired(state, campaign);
    return state.getBacklog(campaign).listEntries().stream()
        .filter(entry -> entry.priority().isRequired())
        .filter(entry -> awaitsRetries || entry.priority() != Priority.FIRST_RETRY);
  }

  /**
   * Once a campaign has a case, most findings that do not reproduce are consequences of its bug.
   */
  private static boolean hasRetryTimeoutExpired(FarmState state, CampaignRecord campaign) {
    if (campaign.resumed || campaign.caseIds.isEmpty()) {
      return false;
    }
    long caseMillis =
        campaign
                .usage
                .getOrDefault(Priority.FIRST_CASE, CoreUsage.ZERO)
                .computeCoreMillis(state.getNow())
            / campaign.caseIds.size();
    return state.getNow() - campaign.fuzzEndMillis
        > Math.max(MIN_RETRY_TIMEOUT_MILLIS, caseMillis / 4);
  }

  /** Returns whether a further sample of a key with a cause has run far longer than is usual. */
  private static boolean isStraggler(
      FarmState state, CampaignRecord campaign, Backlog.Entry entry) {
    if (entry.priority() != Priority.SAMPLE || campaign.resumed) {
      return false;
    }
    long meanMillis =
        campaign.sightings.reduceMillis.values().stream().mapToLong(millis -> millis).sum()
            / campaign.findingIds.size();
    long runMillis =
        entry.job().taskIds.stream()
            .mapToLong(taskId -> state.getNow() - state.getLease(taskId).startMillis)
            .min()
            .orElse(entry.job().interruptedMillis);
    return runMillis > Math.max(MIN_STRAGGLER_MILLIS, STRAGGLER_FACTOR * meanMillis);
  }

  private CampaignState choosePhase(FarmState state, CampaignRecord campaign) {
    long now = state.getNow();
    long durationEndMillis = campaign.startMillis + campaign.getCampaign().duration().toMillis();
    boolean canContinue =
        campaign.state == CampaignState.FINISHED
            && campaign.startedAt != null
            && now < Math.max(durationEndMillis, campaign.drainEndMillis);
    if (campaign.state.hasEnded() && !canContinue) {
      return campaign.state;
    }
    long deadlineMillis = computeDeadlineMillis(campaign, now);
    if (now >= deadlineMillis || SetupPolicy.startsNowhere(state, campaign)) {
      return CampaignState.FINISHED;
    }
    if (campaign.state == CampaignState.QUEUED) {
      return CampaignState.QUEUED;
    }
    long reserveMillis =
        Math.min(
            (long) (DRAIN_SHARE * (deadlineMillis - campaign.startMillis)),
            campaign.getCampaign().drainTimeout().toMillis());
    long fuzzEndMillis =
        campaign.counters.failsInEveryRun()
            ? now
            : Math.min(durationEndMillis, deadlineMillis - reserveMillis);
    if (campaign.state == CampaignState.FUZZING) {
      return now < fuzzEndMillis ? CampaignState.FUZZING : CampaignState.DRAINING;
    }
    if (deadlineMillis != Long.MAX_VALUE) {
      if (isWindowFull(now) && now + OFFSET_WINDOW_MILLIS < fuzzEndMillis) {
        return CampaignState.FUZZING;
      } else if (!isWindowFull(now) && campaign.state.hasEnded()) {
        return campaign.state;
      }
    }
    boolean awaitsUploads =
        campaign.state == CampaignState.DRAINING
            && state.workers.values().stream()
                .anyMatch(
                    worker ->
                        worker.spooledFindingCount > 0
                            && now - worker.heardMillis < SPOOL_TIMEOUT_MILLIS);
    return now < campaign.drainEndMillis && (awaitsUploads || hasRequiredWork(state, campaign))
        ? CampaignState.DRAINING
        : CampaignState.FINISHED;
  }

  /** Returns the deadline in cluster time, or {@code Long.MAX_VALUE} if there is none. */
  private long computeDeadlineMillis(CampaignRecord campaign, long now) {
    Instant deadline = campaign.getCampaign().deadline();
    if (deadline == null || campaign.resumed) {
      return Long.MAX_VALUE;
    }
    long offsetMillis =
        isWindowFull(now)
            ? offsets.values().stream().sorted().toList().get(offsets.size() / 2)
            : campaign.wallOffsetMillis;
    return deadline.toEpochMilli() - offsetMillis;
  }

  private boolean isWindowFull(long now) {
    return now - offsets.firstKey() >= OFFSET_WINDOW_MILLIS;
  }
}
