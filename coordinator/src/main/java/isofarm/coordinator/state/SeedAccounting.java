package isofarm.coordinator.state;

import isofarm.api.report.SeedCounts;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.report.SeedLedgerReport.SeedRange;
import isofarm.api.report.SeedLedgerReport.SeedState;
import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** Says what became of each issued seed (P4). */
final class SeedAccounting {
  private SeedAccounting() {}

  static SeedCounts countSeeds(CampaignRecord campaign) {
    long queuedCount = campaign.seeds.pending.size();
    boolean hasEnded = campaign.state.hasEnded();
    return new SeedCounts(
        campaign.seeds.issuedCount,
        hasEnded ? 0 : queuedCount,
        campaign.seeds.countLeased(),
        campaign.seeds.completedCount,
        campaign.seeds.failedNumbers.countValues(),
        hasEnded ? queuedCount : 0,
        campaign.seeds.reassignedCount);
  }

  static SeedLedgerReport listSeeds(FarmState state, CampaignRecord campaign) {
    long baseSeed = campaign.header.submission().baseSeed();
    List<SeedRange> ranges = new ArrayList<>();
    long nextNumber = 0;
    for (SeedRange range : listIncompleteRanges(state, campaign, baseSeed)) {
      long number = range.firstSeed() - baseSeed;
      appendRange(
          ranges, new SeedRange(baseSeed + nextNumber, number - nextNumber, SeedState.COMPLETED));
      appendRange(ranges, range);
      nextNumber = number + range.count();
    }
    long remainingCount = campaign.seeds.issuedCount - nextNumber;
    appendRange(ranges, new SeedRange(baseSeed + nextNumber, remainingCount, SeedState.COMPLETED));
    return new SeedLedgerReport(
        countSeeds(campaign), ranges, new TreeMap<>(campaign.seeds.failureCauses));
  }

  private static List<SeedRange> listIncompleteRanges(
      FarmState state, CampaignRecord campaign, long baseSeed) {
    List<SeedRange> ranges = new ArrayList<>();
    SeedState queuedState = campaign.state.hasEnded() ? SeedState.ABANDONED : SeedState.PENDING;
    for (long seed : campaign.seeds.pending.keySet()) {
      ranges.add(new SeedRange(seed, 1, queuedState));
    }
    for (Lease lease : state.listLeases(campaign)) {
      if (lease.getTask() instanceof Task.Fuzz fuzz) {
        ranges.add(new SeedRange(fuzz.seed(), 1, SeedState.LEASED));
      }
    }
    campaign.seeds.failedNumbers.visitRanges(
        (start, end) -> ranges.add(new SeedRange(baseSeed + start, end - start, SeedState.FAILED)));
    ranges.sort(Comparator.comparingLong(range -> range.firstSeed() - baseSeed));
    return ranges;
  }

  private static void appendRange(List<SeedRange> ranges, SeedRange range) {
    if (range.count() == 0) {
      return;
    }
    if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).state() == range.state()) {
      SeedRange last = ranges.remove(ranges.size() - 1);
      ranges.add(new SeedRange(last.firstSeed(), last.count() + range.count(), range.state()));
    } else {
      ranges.add(range);
    }
  }
}
