package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Chooses a worker's next job, without changing the state.
 *
 * <p>The campaign with the fewest leases goes first, and of equal ones the least recently served.
 * Within it the order is retests, shrinks, reassigned seeds, confirmations and new seeds. While a
 * campaign fuzzes, shrinks and confirmations are limited to a share of its slots, so that a flood
 * of findings cannot stop the search.
 */
final class TaskSelection {
  /** The share for further shapes of a known group, which seldom are another bug. */
  private static final double SHRINK_SHARE = 0.25;

  /** The share for a finding whose predicted group has not been shrunk yet. */
  private static final double NOVEL_SHRINK_SHARE = 0.75;

  /** The share up to which slots help with trials while a shrink's group has no case yet. */
  private static final double NOVEL_HELPER_SHARE = 0.5;

  private static final double CONFIRM_SHARE = 0.125;

  /**
   * A sighting that triage could not reduce usually needs thousands of fresh replays. Few such
   * shrinks of one group run at a time, so that the first finishes early with the help of the
   * slots.
   */
  private static final int SLOTS_PER_UNREDUCED_SHRINK = 32;

  /**
   * The share for all such shrinks once the campaign has a case. Most of them are a known bug that
   * noise or accumulated state triggered, and one takes as long as ten others.
   */
  private static final double UNREDUCED_SHARE = 0.125;

  private TaskSelection() {}

  /** A queued job, or a new seed if {@code queueIndex} is negative. */
  record Choice(CampaignRecord campaign, TaskKind kind, int queueIndex) {
    boolean isNewSeed() {
      return queueIndex < 0;
    }
  }

  static Optional<Choice> selectJob(
      FarmState state, String workerId, int slotIndex, boolean isStandby) {
    List<CampaignRecord> runnable = new ArrayList<>(CampaignRules.listRunnableCampaigns(state));
    runnable.sort(
        Comparator.comparingInt((CampaignRecord campaign) -> campaign.jobs.countLeased())
            .thenComparingLong(campaign -> campaign.lastTaskId));
    double slotCount = (double) state.liveSlotCount / Math.max(1, runnable.size());
    // With one suspect per worker, a job that kills workers does not use up other jobs' attempts.
    Predicate<Job> isEligible = job -> !job.isSuspect() || !holdsSuspect(state, workerId);
    return runnable.stream()
        .filter(campaign -> slotIndex < campaign.getCampaign().target().getMaxInstanceCount())
        .filter(campaign -> !isBackingOff(state, campaign, workerId))
        .flatMap(campaign -> selectInCampaign(state, campaign, slotCount, isEligible).stream())
        .filter(choice -> !isStandby || choice.kind() == TaskKind.SHRINK)
        .findFirst();
  }

  static boolean hasStartableShrink(FarmState state) {
    return selectJob(state, "", 0, true).isPresent();
  }

  /** Returns the share of the slots for replay tasks and their trials while a campaign fuzzes. */
  static double computeReplayShare(FarmState state) {
    double share = SHRINK_SHARE;
    for (Lease lease : state.leases.values()) {
      if (lease.getTask() instanceof Task.Shrink shrink) {
        FindingRecord finding = state.getFinding(shrink.findingId());
        CampaignRecord campaign = state.getCampaign(shrink.campaignId());
        if (campaign.caseIds.isEmpty()) {
          return NOVEL_SHRINK_SHARE;
        }
        if (finding.isReduced()
            && !campaign.publishedGroups.contains(finding.getPredictedGroup())) {
          share = NOVEL_HELPER_SHARE;
        }
      }
    }
    return share;
  }

  private static Optional<Choice> selectInCampaign(
      FarmState state, CampaignRecord campaign, double slotCount, Predicate<Job> isEligible) {
    boolean isDraining = campaign.state == CampaignState.DRAINING;
    boolean mayConfirm =
        isDraining
            || (campaign.jobs.countLeased(TaskKind.CONFIRM) + 1 <= CONFIRM_SHARE * slotCount
                && !hasQueuedReducedShrink(state, campaign));
    return selectOldest(campaign, TaskKind.RETEST, isEligible)
        .or(() -> selectShrink(state, campaign, slotCount, isEligible))
        .or(() -> selectOldest(campaign, TaskKind.FUZZ, isEligible))
        .or(
            () ->
                mayConfirm
                    ? selectOldest(campaign, TaskKind.CONFIRM, isEligible)
                    : Optional.empty())
        .or(
            () ->
                isDraining
                    ? Optional.empty()
                    : Optional.of(new Choice(campaign, TaskKind.FUZZ, -1)));
  }

  private static Optional<Choice> selectOldest(
      CampaignRecord campaign, TaskKind kind, Predicate<Job> isEligible) {
    List<Job> queue = campaign.jobs.getQueue(kind);
    return IntStream.range(0, queue.size())
        .filter(index -> isEligible.test(queue.get(index)))
        .boxed()
        .findFirst()
        .map(index -> new Choice(campaign, kind, index));
  }

  private static Optional<Choice> selectShrink(
      FarmState state, CampaignRecord campaign, double slotCount, Predicate<Job> isEligible) {
    int leasedCount = campaign.jobs.countLeasedReplays();
    if (!isWithinShare(campaign, leasedCount, NOVEL_SHRINK_SHARE * slotCount)) {
      return Optional.empty();
    }
    List<FindingRecord> unreduced = listRunningUnreducedShrinks(state, campaign);
    // A long shrink does not hold up the short ones, unless that would leave no slot for fuzzing.
    boolean needsNovel =
        !isWithinShare(campaign, leasedCount - unreduced.size(), SHRINK_SHARE * slotCount);
    Set<String> fullGroups = listFullGroups(unreduced, slotCount);
    boolean needsReduced =
        unreduced.size() >= Math.max(1, UNREDUCED_SHARE * slotCount)
            && !campaign.caseIds.isEmpty()
            && (campaign.state != CampaignState.DRAINING
                || hasQueuedReducedShrink(state, campaign));
    Predicate<Job> mayStart =
        job -> {
          FindingRecord finding = state.getFinding(job);
          return finding.isReduced()
              || (!needsReduced && !fullGroups.contains(finding.getPredictedGroup()));
        };
    return ShrinkOrder.findNextShrink(
            state, campaign, unreduced.isEmpty() ? isEligible : isEligible.and(mayStart))
        .filter(rank -> !needsNovel || rank.isNovel() || rank.isInterrupted())
        .map(rank -> new Choice(campaign, TaskKind.SHRINK, rank.queueIndex()));
  }

  private static boolean hasQueuedReducedShrink(FarmState state, CampaignRecord campaign) {
    return campaign.jobs.getQueue(TaskKind.SHRINK).stream()
        .anyMatch(job -> state.getFinding(job).isReduced());
  }

  private static List<FindingRecord> listRunningUnreducedShrinks(
      FarmState state, CampaignRecord campaign) {
    return state.listLeases(campaign).stream()
        .filter(lease -> lease.getTask() instanceof Task.Shrink)
        .map(lease -> state.getFinding(lease.grant.job()))
        .filter(finding -> !finding.isReduced())
        .toList();
  }

  /** Returns the predicted groups that have as many running unreduced shrinks as they may. */
  private static Set<String> listFullGroups(List<FindingRecord> unreduced, double slotCount) {
    Map<String, Integer> runningCounts = new HashMap<>();
    unreduced.forEach(finding -> runningCounts.merge(finding.getPredictedGroup(), 1, Integer::sum));
    runningCounts.values().removeIf(count -> count < slotCount / SLOTS_PER_UNREDUCED_SHRINK);
    return runningCounts.keySet();
  }

  /** A share of less than one slot is granted by time instead. */
  private static boolean isWithinShare(CampaignRecord campaign, int leasedCount, double slotLimit) {
    return campaign.state == CampaignState.DRAINING
        || leasedCount + 1 <= slotLimit
        || (leasedCount == 0 && campaign.jobs.fuzzSurplusMillis >= 0);
  }

  private static boolean holdsSuspect(FarmState state, String workerId) {
    WorkerRecord worker = state.workers.get(workerId);
    return worker != null
        && worker.taskIds.stream()
            .anyMatch(taskId -> state.getLease(taskId).grant.job().isSuspect());
  }

  private static boolean isBackingOff(FarmState state, CampaignRecord campaign, String workerId) {
    CampaignRecord.SetupFailure failure = campaign.setupFailures.get(workerId);
    return failure != null && state.getNow() < failure.retryMillis();
  }
}
