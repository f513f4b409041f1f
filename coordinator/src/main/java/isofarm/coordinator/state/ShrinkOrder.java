package isofarm.coordinator.state;

import isofarm.api.report.FindingState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The order of a campaign's queued shrinks: first those that lost their worker, then the predicted
 * groups, the anomaly types and the shapes with no shrink yet, and within those the small shapes,
 * which are the cheapest, and the rare ones.
 *
 * <p>Every started shrink changes the ranks of others, and a flood queues thousands. A lease
 * therefore ranks only both ends of the queue: the head, which a periodic sort fills, and the tail,
 * which holds the arrivals since that sort.
 */
final class ShrinkOrder {
  private static final int WINDOW_SIZE = 16;
  private static final long MIN_SORT_INTERVAL_MILLIS = 2_000;

  /** A sort costs about 7 microseconds per job, so this limits sorting to 3% of the time. */
  private static final int JOBS_PER_INTERVAL_MILLI = 4;

  private static final Comparator<Rank> ORDER =
      Comparator.comparing((Rank rank) -> !rank.isInterrupted())
          .thenComparing(rank -> !rank.isNovel())
          .thenComparing(rank -> rank.typeCount() > 0)
          .thenComparing(Rank::isShapeStarted)
          .thenComparingInt(Rank::groupCount)
          .thenComparingLong(Rank::getExpectedSize)
          .thenComparingLong(Rank::offerCount)
          .thenComparingInt(Rank::queueIndex);

  private ShrinkOrder() {}

  /**
   * A queued shrink, with the numbers of started shrinks of its anomaly type and predicted group.
   */
  record Rank(
      int queueIndex,
      FindingRecord finding,
      boolean isInterrupted,
      int typeCount,
      int groupCount,
      boolean isShapeStarted,
      long offerCount) {
    boolean isNovel() {
      return groupCount == 0;
    }

    /** A finding that triage did not reduce follows all others, by the size of its history. */
    long getExpectedSize() {
      int operationCount = finding.upload.shape().operationCount();
      return operationCount == 0
          ? (long) Integer.MAX_VALUE + finding.upload.history().size().operationCount()
          : operationCount;
    }
  }

  static void countStartedShrink(CampaignRecord campaign, FindingRecord finding) {
    campaign.startedShrinksByType.merge(finding.upload.anomaly(), 1, Integer::sum);
    campaign.startedShrinksByGroup.merge(finding.getPredictedGroup(), 1, Integer::sum);
  }

  static Optional<Rank> findNextShrink(
      FarmState state, CampaignRecord campaign, Predicate<Job> isEligible) {
    List<Job> queue = campaign.jobs.getQueue(TaskKind.SHRINK);
    IntStream head =
        IntStream.range(0, queue.size())
            .filter(index -> isEligible.test(queue.get(index)))
            .limit(WINDOW_SIZE);
    IntStream tail =
        IntStream.range(Math.max(0, queue.size() - WINDOW_SIZE), queue.size())
            .filter(index -> isEligible.test(queue.get(index)));
    return IntStream.concat(head, tail)
        .mapToObj(index -> computeRank(state, campaign, index))
        .min(ORDER);
  }

  /** Sorts a long queue as if its shrinks started in order, so that the groups take turns. */
  static void sortQueueIfDue(FarmState state, CampaignRecord campaign) {
    List<Job> queue = campaign.jobs.getQueue(TaskKind.SHRINK);
    if (queue.size() <= 2 * WINDOW_SIZE || state.getNow() < campaign.nextSortMillis) {
      return;
    }
    campaign.nextSortMillis =
        state.getNow() + Math.max(MIN_SORT_INTERVAL_MILLIS, queue.size() / JOBS_PER_INTERVAL_MILLI);
    Map<String, Integer> typeTurns = new HashMap<>();
    Map<String, Integer> groupTurns = new HashMap<>();
    List<Rank> ranks = new ArrayList<>();
    for (Rank rank :
        IntStream.range(0, queue.size())
            .mapToObj(index -> computeRank(state, campaign, index))
            .sorted(ORDER)
            .toList()) {
      FindingRecord finding = rank.finding();
      ranks.add(
          new Rank(
              rank.queueIndex(),
              finding,
              rank.isInterrupted(),
              rank.typeCount() + takeTurn(typeTurns, finding.upload.anomaly()),
              rank.groupCount() + takeTurn(groupTurns, finding.getPredictedGroup()),
              rank.isShapeStarted(),
              rank.offerCount()));
    }
    List<Job> sorted =
        ranks.stream().sorted(ORDER).map(rank -> queue.get(rank.queueIndex())).toList();
    queue.clear();
    queue.addAll(sorted);
  }

  /** Returns the number of earlier calls with this key. */
  private static int takeTurn(Map<String, Integer> turns, String key) {
    return turns.merge(key, 1, Integer::sum) - 1;
  }

  /** A reassigned shrink does not count against itself. */
  private static Rank computeRank(FarmState state, CampaignRecord campaign, int queueIndex) {
    Job job = campaign.jobs.getQueue(TaskKind.SHRINK).get(queueIndex);
    FindingRecord finding = state.getFinding(job);
    int ownCount = job.task().taskId() == 0 ? 0 : 1;
    return new Rank(
        queueIndex,
        finding,
        job.failureCount() > 0,
        campaign.startedShrinksByType.getOrDefault(finding.upload.anomaly(), 0) - ownCount,
        campaign.startedShrinksByGroup.getOrDefault(finding.getPredictedGroup(), 0) - ownCount,
        FindingRules.listFindings(state, campaign, finding.upload.shape()).stream()
            .anyMatch(
                each -> each.state != FindingState.QUEUED && each.state != FindingState.DUPLICATE),
        campaign.getShape(finding).offerCount);
  }
}
