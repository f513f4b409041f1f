package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.report.FindingState;
import isofarm.api.work.Verdict;
import isofarm.history.finding.Fingerprint;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The groups of one campaign's findings. A case is in the group of its cause. A finding without a
 * case is in the group to which the campaign's other results point, if there is one.
 */
final class GroupMembers {
  /** The snapshot of the campaign's findings for which this object is valid. */
  final Backlog backlog;

  private final FarmState state;
  private final CampaignRecord campaign;
  private final Map<FindingRecord, String> groupIds = new LinkedHashMap<>();
  private final List<FindingRecord> distinctFindings;

  GroupMembers(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    backlog = state.getBacklog(campaign);
    List<FindingRecord> findings = state.listFindings(campaign.findingIds);
    distinctFindings =
        findings.stream()
            .filter(finding -> backlog.getState(finding) != FindingState.DUPLICATE)
            .toList();
    addClassifiedFindings(findings);
    addUnclassifiedFindings(findings);
  }

  String getGroupId(FindingRecord finding) {
    return requireNonNull(groupIds.get(finding));
  }

  /** Returns the cases and the pending findings, without the duplicates. */
  List<FindingRecord> listDistinctFindings() {
    return distinctFindings;
  }

  /** A cause without a case of its own joins the group in which its findings were published. */
  private void addClassifiedFindings(List<FindingRecord> findings) {
    Map<String, String> publishedGroupIds = new HashMap<>();
    Set<String> caseKeys = new HashSet<>();
    for (FindingRecord finding : state.listFindings(campaign.caseIds)) {
      caseKeys.add(finding.findLatestCause().orElseThrow().key());
      if (finding.cause != null) {
        publishedGroupIds.putIfAbsent(finding.cause.key(), GroupRules.getGroupId(state, finding));
      }
    }
    publishedGroupIds.keySet().removeAll(caseKeys);
    for (FindingRecord finding : findings) {
      finding
          .findLatestCause()
          .map(
              cause ->
                  publishedGroupIds.getOrDefault(
                      cause.key(), GroupRules.getGroupId(state, finding)))
          .ifPresent(groupId -> groupIds.put(finding, groupId));
    }
  }

  /**
   * A retest's reproduction stays in the retested group. Any other finding joins the most frequent
   * group of its fingerprint key, among the groups that fail on this campaign's build.
   */
  private void addUnclassifiedFindings(List<FindingRecord> findings) {
    Map<FindingRecord, String> failing = new LinkedHashMap<>(groupIds);
    for (RetestRecord retest : campaign.retests.values()) {
      if (retest.getVerdict() == Verdict.REPRODUCED && !retest.task().retained()) {
        FindingRecord retested = state.getFinding(retest.task().findingId());
        String groupId = state.getMembers(state.getCampaign(retested)).getGroupId(retested);
        failing.put(retested, groupId);
        retest
            .findSuccessor(state)
            .ifPresent(successor -> groupIds.putIfAbsent(successor, groupId));
      }
    }
    Map<String, Map<String, Integer>> countsByKey = new HashMap<>();
    failing.forEach(
        (finding, groupId) ->
            countsByKey
                .computeIfAbsent(finding.upload.fingerprint().key(), unused -> new TreeMap<>())
                .merge(groupId, 1, Integer::sum));
    for (FindingRecord finding : findings) {
      String key = finding.upload.fingerprint().key();
      Map<String, Integer> counts =
          countsByKey.get(
              countsByKey.containsKey(key)
                  ? key
                  : key.replaceFirst(Fingerprint.RACE_PREFIX + "\\w+:", ""));
      groupIds.computeIfAbsent(
          finding,
          unused ->
              counts == null
                  ? GroupRules.getGroupId(state, finding)
                  : Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }
}
