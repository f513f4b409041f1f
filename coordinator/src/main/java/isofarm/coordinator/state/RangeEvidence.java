package isofarm.coordinator.state;

import isofarm.api.work.BaselineResult;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the builds on which a group's latest consecutive failures occurred or were absent. */
final class RangeEvidence {
  private final VerdictMatrix matrix;

  /** By the id of a campaign whose build fails, the id of the oldest campaign that showed it. */
  private final NavigableMap<String, String> badSourceIds =
      new TreeMap<>(Comparator.comparingInt(CampaignRecord::parseIndex));

  /** Like {@link #badSourceIds}, for the builds on which a case is absent. */
  private final NavigableMap<String, String> goodSourceIds =
      new TreeMap<>(Comparator.comparingInt(CampaignRecord::parseIndex));

  /** Like {@link #badSourceIds}, for baselines. One can be older than the fix before a return. */
  private final Map<String, String> baselineSourceIds = new HashMap<>();

  RangeEvidence(VerdictMatrix matrix) {
    this.matrix = matrix;
  }

  /** Adds a column that is not newer than those added so far, and its replays on earlier builds. */
  void addFailingColumn(GroupHistory.Column column) {
    CampaignRecord campaign = column.campaign();
    String sourceId = campaign.getId();
    String baselineId = campaign.getBaselineIndex() < 0 ? null : campaign.baselineId;
    badSourceIds.put(sourceId, sourceId);
    for (GroupMember member : column.members()) {
      TaskResult.Backdated range = member.masked() ? null : member.finding().backdating;
      if (range != null) {
        badSourceIds.put(range.firstBadCampaignId(), sourceId);
        Optional.ofNullable(range.lastGoodCampaignId())
            .ifPresent(id -> goodSourceIds.put(id, sourceId));
      }
      BaselineResult result = campaign.grouping.baselineResults.get(member.getId());
      if (baselineId != null && result != null) {
        if (result.verdict() == Verdict.REPRODUCED) {
          baselineSourceIds.put(baselineId, sourceId);
        } else if (result.verdict() == Verdict.ABSENT) {
          goodSourceIds.put(baselineId, sourceId);
        }
      }
    }
  }

  /**
   * {@code absentCampaign} is the last one before the failures in which the retests were absent.
   */
  GroupHistory.RegressionRange computeRange(@Nullable CampaignRecord absentCampaign) {
    Set<String> sourceIds = new HashSet<>();
    if (absentCampaign != null) {
      goodSourceIds.put(absentCampaign.getId(), absentCampaign.getId());
      sourceIds.add(absentCampaign.getId());
    }
    baselineSourceIds.forEach(
        (id, sourceId) -> {
          if (goodSourceIds.higherKey(id) == null) {
            badSourceIds.putIfAbsent(id, sourceId);
          }
        });
    Map.Entry<String, String> firstBad = badSourceIds.firstEntry();
    sourceIds.add(firstBad.getValue());
    Optional<Map.Entry<String, String>> lastGood =
        Optional.ofNullable(goodSourceIds.lowerEntry(firstBad.getKey()));
    lastGood.ifPresent(entry -> sourceIds.add(entry.getValue()));
    return new GroupHistory.RegressionRange(
        lastGood.map(entry -> matrix.getBuild(entry.getKey())).orElse(null),
        matrix.getBuild(firstBad.getKey()),
        sourceIds);
  }
}
