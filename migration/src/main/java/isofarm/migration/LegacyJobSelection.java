package isofarm.migration;

import isofarm.api.campaign.CampaignState;
import isofarm.migration.LegacyState.Job;
import isofarm.migration.LegacyState.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The order in which format 1 leases the queued jobs of {@code campaign}. */
record LegacyJobSelection(LegacyState state, LegacyCampaign campaign) {
  private static final double SHRINK_SHARE = 0.25;
  private static final double NOVEL_SHRINK_SHARE = 0.75;
  private static final double CONFIRM_SHARE = 0.125;
  private static final double UNREDUCED_SHARE = 0.125;
  private static final int SLOTS_PER_UNREDUCED_SHRINK = 32;
  private static final int WINDOW_SIZE = 16;
  private static final Comparator<Rank> ORDER =
      Comparator.comparing((Rank rank) -> rank.job().failureCount() == 0)
          .thenComparing(rank -> rank.groupCount() != 0)
          .thenComparing(rank -> rank.typeCount() > 0)
          .thenComparing(Rank::isShapeStarted)
          .thenComparingInt(Rank::groupCount)
          .thenComparingLong(Rank::size)
          .thenComparingLong(Rank::offerCount)
          .thenComparingInt(Rank::queueIndex);

  private record Rank(
      int queueIndex,
      Job job,
      int typeCount,
      int groupCount,
      boolean isShapeStarted,
      long size,
      long offerCount) {}

  Optional<Job> selectJob(double slotCount, Predicate<Job> isEligible) {
    boolean mayConfirm =
        isDraining()
            || (campaign.jobs.leasedCounts[Kind.CONFIRM.ordinal()] + 1 <= CONFIRM_SHARE * slotCount
                && !hasQueuedReducedShrink());
    return campaign.getQueue(Kind.RETEST).stream()
        .filter(isEligible)
        .findFirst()
        .or(() -> selectShrink(slotCount, isEligible))
        .or(() -> campaign.getQueue(Kind.FUZZ).stream().filter(isEligible).findFirst())
        .or(
            () ->
                campaign.getQueue(Kind.CONFIRM).stream()
                    .filter(isEligible)
                    .findFirst()
                    .filter(unused -> mayConfirm));
  }

  void sortShrinksIfDue() {
    List<Job> queue = campaign.getQueue(Kind.SHRINK);
    if (queue.size() <= 2 * WINDOW_SIZE || state.getNow() < campaign.nextSortMillis) {
      return;
    }
    campaign.nextSortMillis = state.getNow() + Math.max(2_000, queue.size() / 4);
    Map<String, Integer> typeTurns = new HashMap<>();
    Map<String, Integer> groupTurns = new HashMap<>();
    List<Rank> ranks = new ArrayList<>();
    for (Rank rank :
        IntStream.range(0, queue.size())
            .mapToObj(index -> computeRank(index, 0, 0))
            .sorted(ORDER)
            .toList()) {
      LegacyFinding finding = getFinding(rank.job());
      ranks.add(
          computeRank(
              rank.queueIndex(),
              typeTurns.merge(finding.getAnomaly(), 1, Integer::sum) - 1,
              groupTurns.merge(finding.getPredictedGroup(), 1, Integer::sum) - 1));
    }
    queue.clear();
    ranks.stream().sorted(ORDER).map(Rank::job).forEachOrdered(queue::add);
  }

  private Optional<Job> selectShrink(double slotCount, Predicate<Job> isEligible) {
    List<Job> queue = campaign.getQueue(Kind.SHRINK);
    int leasedCount = campaign.countLeasedReplays();
    if (queue.isEmpty() || !isWithinShare(leasedCount, NOVEL_SHRINK_SHARE * slotCount)) {
      return Optional.empty();
    }
    List<String> unreducedGroups =
        state.listLeases(campaign).stream()
            .filter(lease -> lease.getTask().getKind() == Kind.SHRINK)
            .map(lease -> getFinding(lease.grant.job()))
            .filter(finding -> !finding.isReduced())
            .map(LegacyFinding::getPredictedGroup)
            .toList();
    boolean needsNovel =
        !isWithinShare(leasedCount - unreducedGroups.size(), SHRINK_SHARE * slotCount);
    boolean needsReduced =
        unreducedGroups.size() >= Math.max(1, UNREDUCED_SHARE * slotCount)
            && !campaign.caseIds.isEmpty()
            && (!isDraining() || hasQueuedReducedShrink());
    double groupLimit = Math.max(1, slotCount / SLOTS_PER_UNREDUCED_SHRINK);
    IntPredicate mayStart =
        index -> {
          LegacyFinding finding = getFinding(queue.get(index));
          return isEligible.test(queue.get(index))
              && (finding.isReduced()
                  || (!needsReduced
                      && Collections.frequency(unreducedGroups, finding.getPredictedGroup())
                          < groupLimit));
        };
    return IntStream.concat(
            IntStream.range(0, queue.size()).filter(mayStart).limit(WINDOW_SIZE),
            IntStream.range(Math.max(0, queue.size() - WINDOW_SIZE), queue.size()).filter(mayStart))
        .mapToObj(index -> computeRank(index, 0, 0))
        .min(ORDER)
        .filter(rank -> !needsNovel || rank.groupCount() == 0 || rank.job().failureCount() > 0)
        .map(Rank::job);
  }

  private Rank computeRank(int queueIndex, int typeOffset, int groupOffset) {
    Job job = campaign.getQueue(Kind.SHRINK).get(queueIndex);
    LegacyFinding finding = getFinding(job);
    LegacyCampaign.Shape shape = campaign.getShape(finding);
    int ownCount = job.task().taskId() == 0 ? 0 : 1;
    return new Rank(
        queueIndex,
        job,
        campaign.startedShrinksByType.getOrDefault(finding.getAnomaly(), 0) - ownCount + typeOffset,
        campaign.startedShrinksByGroup.getOrDefault(finding.getPredictedGroup(), 0)
            - ownCount
            + groupOffset,
        state.listFindings(shape.findingIds).stream()
            .anyMatch(each -> !each.hasState("queued", "duplicate")),
        finding.getShapeSize() == 0
            ? Integer.MAX_VALUE + finding.upload.at("/history/size/operation_count").asLong()
            : finding.getShapeSize(),
        shape.offerCount);
  }

  private boolean isWithinShare(int leasedCount, double slotLimit) {
    return isDraining()
        || leasedCount + 1 <= slotLimit
        || (leasedCount == 0 && campaign.jobs.fuzzSurplusMillis >= 0);
  }

  private boolean hasQueuedReducedShrink() {
    return campaign.getQueue(Kind.SHRINK).stream().anyMatch(job -> getFinding(job).isReduced());
  }

  private boolean isDraining() {
    return campaign.state == CampaignState.DRAINING;
  }

  private LegacyFinding getFinding(Job job) {
    return state.getFinding(job.task().findingId());
  }
}
