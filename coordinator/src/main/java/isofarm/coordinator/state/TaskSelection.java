package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.campaign.CampaignState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses a worker's next job, without changing the state.
 *
 * <p>The campaign with the fewest leases goes first. Within it the order is retests, shrinks,
 * reassigned seeds, confirmations and new seeds. While a campaign fuzzes, shrinks and confirmations
 * are limited to a share of its slots, so that a flood of findings cannot stop the search.
 */
final class TaskSelection {
  private static final double SHRINK_SHARE = 0.5;

  /** The share for a finding whose signature has not been shrunk yet. */
  static final double NOVEL_SHRINK_SHARE = 0.75;

  private static final double CONFIRM_SHARE = 0.125;

  private TaskSelection() {}

  /** A queued job, or a new seed if {@code queueIndex} is negative. */
  record Choice(CampaignRecord campaign, TaskKind kind, int queueIndex) {
    boolean isNewSeed() {
      return queueIndex < 0;
    }
  }

  static Optional<Choice> selectJob(FarmState state, String workerId) {
    List<CampaignRecord> runnable = new ArrayList<>(CampaignRules.listRunnableCampaigns(state));
    runnable.sort(Comparator.comparingInt(campaign -> campaign.jobs.countLeased()));
    double slotCount = (double) state.liveSlotCount / Math.max(1, runnable.size());
    // With one suspect per worker, a job that kills workers does not use up other jobs' attempts.
    Predicate<Job> isEligible = job -> !job.isSuspect() || !holdsSuspect(state, workerId);
    return runnable.stream()
        .filter(campaign -> !isBackingOff(state, campaign, workerId))
        .flatMap(campaign -> selectInCampaign(state, campaign, slotCount, isEligible).stream())
        .findFirst();
  }

  static void countStartedShrink(CampaignRecord campaign, FindingRecord finding) {
    campaign.startedShrinkCounts.merge(formatSignatureKey(finding), 1, Integer::sum);
    campaign.startedShrinkCounts.merge(formatGroupKey(finding), 1, Integer::sum);
  }

  private static Optional<Choice> selectInCampaign(
      FarmState state, CampaignRecord campaign, double slotCount, Predicate<Job> isEligible) {
    boolean isDraining = campaign.state == CampaignState.DRAINING;
    boolean mayConfirm =
        isDraining || campaign.jobs.countLeased(TaskKind.CONFIRM) + 1 <= CONFIRM_SHARE * slotCount;
    return selectOldest(campaign, TaskKind.RETEST, isEligible)
        .or(() -> selectShrink(state, campaign, slotCount, isEligible))
        .or(() -> selectOldest(campaign, TaskKind.FUZZ, isEligible))
        .or(
            () ->
                selectOldest(campaign, TaskKind.CONFIRM, job -> mayConfirm && isEligible.test(job)))
        .or(
            () ->
                isDraining
                    ? Optional.empty()
                    : Optional.of(new Choice(campaign, TaskKind.FUZZ, -1)));
  }

  private static Optional<Choice> selectOldest(
      CampaignRecord campaign, TaskKind kind, Predicate<Job> isEligible) {
    return listIndexes(campaign.jobs.getQueue(kind), isEligible)
        .findFirst()
        .map(index -> new Choice(campaign, kind, index));
  }

  private static Optional<Choice> selectShrink(
      FarmState state, CampaignRecord campaign, double slotCount, Predicate<Job> isEligible) {
    List<Job> queue = campaign.jobs.getQueue(TaskKind.SHRINK);
    if (queue.isEmpty() || !isWithinShare(campaign, NOVEL_SHRINK_SHARE * slotCount)) {
      return Optional.empty();
    }
    boolean needsNovel = !isWithinShare(campaign, SHRINK_SHARE * slotCount);
    return listIndexes(queue, isEligible)
        .min(
            Comparator.comparing(
                index -> rankShrink(state, campaign, queue.get(index)), Arrays::compare))
        .filter(index -> !needsNovel || rankShrink(state, campaign, queue.get(index))[0] == 0)
        .map(index -> new Choice(campaign, TaskKind.SHRINK, index));
  }

  /**
   * Returns a sort key that puts first the signatures and then the groups with no shrink yet, and
   * within those the rare shapes. A reassigned shrink does not count against itself.
   */
  private static long[] rankShrink(FarmState state, CampaignRecord campaign, Job job) {
    FindingRecord finding = state.getFinding(requireNonNull(job.getFindingId()));
    long ownCount = job.task().taskId() == 0 ? 0 : 1;
    long signatureCount =
        campaign.startedShrinkCounts.getOrDefault(formatSignatureKey(finding), 0) - ownCount;
    return new long[] {
      Math.min(1, signatureCount),
      campaign.startedShrinkCounts.getOrDefault(formatGroupKey(finding), 0) - ownCount,
      signatureCount,
      campaign.getShape(finding).offerCount
    };
  }

  /** A share of less than one slot is granted by time instead. */
  private static boolean isWithinShare(CampaignRecord campaign, double slotLimit) {
    int leasedCount = campaign.jobs.countLeasedReplays();
    return campaign.state == CampaignState.DRAINING
        || leasedCount + 1 <= slotLimit
        || (leasedCount == 0 && campaign.jobs.fuzzSurplusMillis >= 0);
  }

  private static Stream<Integer> listIndexes(List<Job> queue, Predicate<Job> isEligible) {
    return IntStream.range(0, queue.size())
        .filter(index -> isEligible.test(queue.get(index)))
        .boxed();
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

  private static String formatSignatureKey(FindingRecord finding) {
    return "signature " + finding.upload.signature();
  }

  private static String formatGroupKey(FindingRecord finding) {
    return "group " + finding.getPredictedGroup();
  }
}
