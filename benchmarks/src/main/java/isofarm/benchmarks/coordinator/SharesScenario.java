package isofarm.benchmarks.coordinator;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.Submission;
import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/** A night shares a full farm with pull requests, of which one after another is replaced. */
record SharesScenario(CoordinatorClient admin, WorkerFleet fleet, int slotCount) {
  /** The night gets as many slots as all pull requests together. */
  static final int NIGHT_PRIORITY = 50;

  private static final int PULL_REQUEST_COUNT = 50;

  /** A campaign has its share at this fraction of it. */
  private static final double SHARE_THRESHOLD = 0.9;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Measures {@code arrivalCount} new pull requests, evenly spread over {@code duration}. */
  void measureShares(String nightId, Duration warmUp, Duration duration, int arrivalCount)
      throws InterruptedException {
    Queue<String> pullRequestIds = new ArrayDeque<>();
    for (int number = 0; number < PULL_REQUEST_COUNT; number++) {
      pullRequestIds.add(submitPullRequest(number));
    }
    Thread.sleep(warmUp.toMillis());
    double share = (double) slotCount / (NIGHT_PRIORITY + PULL_REQUEST_COUNT + 1);
    Latencies arrivals = new Latencies();
    LongSummaryStatistics nightCounts = new LongSummaryStatistics();
    fleet.leaseCount.reset();
    fleet.buildChangeCount.reset();
    for (int number = 0; number < arrivalCount; number++) {
      long startNanos = System.nanoTime();
      String id = submitPullRequest(PULL_REQUEST_COUNT + number);
      while (fleet.countBusySlots().getOrDefault(id, 0) < Math.floor(SHARE_THRESHOLD * share)) {
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
      arrivals.addSince(startNanos);
      admin.cancelCampaign(pullRequestIds.remove());
      pullRequestIds.add(id);
      do {
        Thread.sleep(POLL_INTERVAL.toMillis());
        nightCounts.accept(fleet.countBusySlots().getOrDefault(nightId, 0));
      } while (!TimeSource.SYSTEM.hasElapsed(startNanos, duration.dividedBy(arrivalCount)));
    }
    System.out.println("submission to 90% of the share: " + arrivals.formatQuantiles());
    System.out.printf(
        "%.1f%% of %d leases changed build; the night ran on %.1f%% of the slots, with a weight of %.1f%%%n",
        100.0 * fleet.buildChangeCount.sum() / fleet.leaseCount.sum(),
        fleet.leaseCount.sum(),
        100 * nightCounts.getAverage() / slotCount,
        100.0 * NIGHT_PRIORITY / (NIGHT_PRIORITY + PULL_REQUEST_COUNT));
  }

  private String submitPullRequest(int number) throws InterruptedException {
    String name = "pr-" + number;
    Campaign campaign = SyntheticData.CAMPAIGN.withNameAndPriority(name, Campaign.DEFAULT_PRIORITY);
    return admin.submitCampaign(new Submission(name, campaign, 1, null, false, false));
  }
}
