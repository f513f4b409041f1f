package isofarm.coordinator.state;

import isofarm.coordinator.command.Pruning;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.history.finding.Cause;
import isofarm.verdict.BuildId;
import isofarm.verdict.FindingStatus;
import isofarm.verdict.FindingVerdict;
import isofarm.verdict.ReplayOutcome;
import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses what stays in memory of the archived campaigns of one name: a sample of each group's
 * findings, and the rows at which their results change. Their number depends on the groups, and not
 * on the number of nights. {@link ArchiveRules} adds what waivers and recent campaigns refer to.
 *
 * <p>For example, a schedule that failed in nights 1 to 40 and has passed since keeps its rows of
 * nights 2, 40 and 41, and that of the last archived night.
 */
final class PruningPolicy {
  /** A bug that stays for a year gets a case of each variant in every night. */
  private static final int MAX_OPEN_FINDING_COUNT = 16;

  private static final int MAX_PASSED_FINDING_COUNT = 4;

  /**
   * Of a schedule that keeps changing its result, these include the last fix and the last return.
   */
  private static final int MAX_RETEST_COUNT = 4;

  /** Two weeks of nights, which is twice the default retention of a bundle. */
  private static final int MAX_FAILING_BUILD_COUNT = 14;

  private final CampaignSeries series;
  private final Set<CampaignRecord> archived;
  private final List<WaiverRecord> waivers;
  private final Set<FindingRecord> keptFindings = new HashSet<>();
  private final Set<EvidenceTable.Row> keptRows = new HashSet<>();

  private PruningPolicy(CampaignSeries series, List<CampaignRecord> archived) {
    this.series = series;
    this.archived = Set.copyOf(archived);
    waivers = new ArrayList<>(series.listWaivers());
  }

  /** Returns what stays of {@code archived}, which are campaigns named {@code campaignName}. */
  static Pruning planPruning(FarmState state, String campaignName, List<CampaignRecord> archived) {
    CampaignSeries series = new CampaignSeries(state, campaignName);
    PruningPolicy policy = new PruningPolicy(series, archived);
    CampaignGate latest = series.getGate(series.campaigns.get(series.campaigns.size() - 1));
    List<WaiverRecord> endedWaivers = policy.listEndedWaivers();
    policy.waivers.removeAll(endedWaivers);
    Set<String> referencedIds =
        ArchiveRules.listReferencedFindingIds(state, policy.waivers, policy.archived);
    series.listMembers().stream()
        .filter(
            member ->
                referencedIds.contains(member.finding().id)
                    || !policy.archived.contains(series.getCampaign(member)))
        .forEach(member -> policy.keptFindings.add(member.finding()));
    policy.waivers.stream()
        .filter(waiver -> waiver.kind() == Waiver.Kind.MUTED)
        .forEach(waiver -> waiver.memberIds().forEach(policy::keepSuccessors));
    policy.waivers.stream()
        .flatMap(waiver -> ConvertedVerdicts.addClassifiedIds(series, waiver.memberIds()).stream())
        .flatMap(id -> Stream.ofNullable(state.findings.get(id)))
        .forEach(policy.keptFindings::add);
    series.listGroupIds().forEach(groupId -> policy.keepSample(latest, groupId));
    series.listGroupIds().forEach(policy::keepConvertedFindings);
    series.listGroupIds().forEach(policy::keepRows);
    Map<String, Set<String>> rowKeys = new TreeMap<>();
    Map<String, Pruning.KeptFinding> findings = new TreeMap<>();
    for (CampaignRecord campaign : archived) {
      rowKeys.put(
          campaign.getId(),
          policy.keptRows.stream()
              .filter(row -> row.campaign().equals(campaign))
              .map(row -> row.replay().formatKey())
              .collect(Collectors.toCollection(TreeSet::new)));
      state.listFindings(campaign.findingIds).stream()
          .filter(policy.keptFindings::contains)
          .forEach(finding -> findings.put(finding.id, policy.describeFinding(finding)));
    }
    return new Pruning(rowKeys, findings, endedWaivers);
  }

  private List<WaiverRecord> listEndedWaivers() {
    List<CampaignRecord> recent =
        series.campaigns.stream().filter(each -> !archived.contains(each)).toList();
    Set<List<Object>> liveKeys =
        recent.stream()
            .flatMap(campaign -> series.getGate(campaign).gate.listLiveWaivers().stream())
            .map(waiver -> List.<Object>of(waiver.kind(), waiver.campaignIndex()))
            .collect(Collectors.toSet());
    return waivers.stream()
        .filter(waiver -> waiver.kind() != Waiver.Kind.ACCEPTED)
        .filter(
            waiver -> {
              CampaignRecord waived = series.state.getCampaign(waiver.campaignId());
              return archived.contains(waived)
                  && !liveKeys.contains(List.<Object>of(waiver.kind(), waived.header.index()))
                  && recent.stream()
                      .anyMatch(
                          each ->
                              each.header.index() > waived.header.index()
                                  && (waiver.kind() == Waiver.Kind.MUTED
                                      || waived.wasDeliveredBefore(each)));
            })
        .toList();
  }

  /** A muted unreduced finding gets its cause from its successors. */
  private void keepSuccessors(String memberId) {
    series
        .findSuccessor(memberId)
        .ifPresent(
            successor -> {
              keptFindings.add(successor);
              keepSuccessors(successor.id);
            });
  }

  /** Keeps a group's first finding, its first case, and the latest findings of each variant. */
  private void keepSample(CampaignGate latest, String groupId) {
    List<GroupMember> members = new ArrayList<>(series.listMembers(groupId));
    keptFindings.add(members.get(0).finding());
    members.stream()
        .filter(GroupMember::isCase)
        .limit(1)
        .forEach(each -> keptFindings.add(each.finding()));
    Collections.reverse(members);
    Map<List<Object>, Integer> counts = new HashMap<>();
    Set<String> scheduleIds = new HashSet<>();
    for (GroupMember member : members) {
      FindingVerdict verdict = latest.gate.findVerdict(member.getId()).orElse(null);
      if (verdict == null
          || series.isDuplicate(member)
          || series.findSuccessor(member).isPresent()
          || !scheduleIds.add(member.computeScheduleId())) {
        continue;
      }
      boolean hasPassed =
          verdict.status().compareTo(FindingStatus.ABSENT) >= 0
              && verdict.status() != FindingStatus.REPRESENTED;
      // A flood leaves many fingerprints of one bug.
      List<Object> variantKey =
          hasPassed && member.findCause().isEmpty() ? List.of() : member.getVariantKey();
      List<Object> key =
          List.of(
              variantKey, hasPassed, verdict.muted().isRefuted(), verdict.accepted().isRefuted());
      if (counts.merge(key, 1, Integer::sum)
          <= (hasPassed ? MAX_PASSED_FINDING_COUNT : MAX_OPEN_FINDING_COUNT)) {
        keptFindings.add(member.finding());
      }
    }
  }

  /**
   * A converted finding is evidence of a native failure even if it is a duplicate. For each cause,
   * keeps the latest of each waived build, and the latest of all other builds.
   */
  private void keepConvertedFindings(String groupId) {
    Set<BuildId> waivedBuilds = listWaivedBuilds();
    Map<List<Object>, FindingRecord> latestFindings = new HashMap<>();
    for (GroupMember member : series.listMembers(groupId)) {
      if (member.isConverted()) {
        BuildId build = series.getCampaign(member).getBuildId();
        latestFindings.put(
            List.of(
                member.findCause().map(Cause::getPlainKey),
                Optional.of(build).filter(waivedBuilds::contains)),
            member.finding());
      }
    }
    keptFindings.addAll(latestFindings.values());
  }

  private Set<BuildId> listWaivedBuilds() {
    return waivers.stream()
        .map(waiver -> series.evidence.getBuild(waiver.campaignId()))
        .collect(Collectors.toSet());
  }

  private void keepRows(String groupId) {
    List<GroupMember> members = series.listMembers(groupId);
    Set<BuildId> waivedBuilds = listWaivedBuilds();
    Set<BuildId> passingBuilds = new HashSet<>();
    for (GroupMember member : members) {
      if (keptFindings.contains(member.finding())) {
        for (EvidenceTable.Row row : selectRows(member, waivedBuilds)) {
          keptRows.add(row);
          if (row.replay().outcome() == ReplayOutcome.ABSENT) {
            passingBuilds.add(row.build());
          }
        }
      }
    }
    // A stored build can be tested again, and a retest can then miss an intermittent failure.
    Set<BuildId> failingBuilds = new HashSet<>();
    members.stream()
        .filter(member -> keptFindings.contains(member.finding()))
        .flatMap(member -> series.evidence.listRows(member).stream())
        .filter(
            row -> row.replay().isRetest() && row.replay().outcome() == ReplayOutcome.REPRODUCED)
        .sorted(Comparator.comparingInt(row -> -row.campaign().header.index()))
        .filter(
            row -> series.state.hasStoredBuild(row.campaign()) && failingBuilds.add(row.build()))
        .limit(MAX_FAILING_BUILD_COUNT)
        .forEach(keptRows::add);
    // A build that passes only a part of the group must not appear to pass all of it.
    for (GroupMember member : members) {
      Set<BuildId> disputedBuilds = series.evidence.listFailingBuilds(member);
      disputedBuilds.retainAll(passingBuilds);
      if (passingBuilds.removeAll(disputedBuilds)) {
        keptFindings.add(member.finding());
        keptRows.addAll(selectRows(member, waivedBuilds));
        series.evidence.listRows(member).stream()
            .filter(row -> disputedBuilds.contains(row.build()))
            .forEach(keptRows::add);
      }
    }
  }

  /**
   * Returns the comparisons, and the first and last retest of each run of equal results. Every
   * return of a bug adds controls and comparisons that fail, which matter only while their build is
   * waived.
   */
  private List<EvidenceTable.Row> selectRows(GroupMember member, Set<BuildId> waivedBuilds) {
    CampaignRecord origin = series.getCampaign(member);
    List<EvidenceTable.Row> selected = new ArrayList<>();
    List<EvidenceTable.Row> retests = new ArrayList<>();
    for (EvidenceTable.Row row : series.evidence.listRows(member)) {
      boolean isOnOwnBuild = row.replay().definitionId().equals(row.campaign().getId());
      boolean isLaterFailure =
          row.replay().outcome() == ReplayOutcome.REPRODUCED && !row.campaign().equals(origin);
      if (waivedBuilds.contains(row.build()) || (!isOnOwnBuild && !isLaterFailure)) {
        selected.add(row);
      } else if (isOnOwnBuild && row.replay().outcome() != ReplayOutcome.UNUSABLE) {
        retests.add(row);
      }
    }
    IntStream.iterate(retests.size() - 1, index -> index >= 0, index -> index - 1)
        .filter(
            index ->
                index == 0
                    || index == retests.size() - 1
                    || !hasSameResult(retests.get(index - 1), retests.get(index))
                    || !hasSameResult(retests.get(index), retests.get(index + 1)))
        .limit(MAX_RETEST_COUNT)
        .forEach(index -> selected.add(retests.get(index)));
    return selected;
  }

  private static boolean hasSameResult(EvidenceTable.Row first, EvidenceTable.Row second) {
    return first.replay().outcome() == second.replay().outcome()
        && first.replay().isControlled() == second.replay().isControlled()
        && first.campaign().getGuarantee().equals(second.campaign().getGuarantee());
  }

  private Pruning.KeptFinding describeFinding(FindingRecord finding) {
    GroupMember member = new GroupMember(finding, false);
    boolean losesSuccessor =
        series.findSuccessor(member).filter(each -> !keptFindings.contains(each)).isPresent();
    String groupId = series.getGroupId(member);
    return new Pruning.KeptFinding(
        groupId.equals(GroupRules.getGroupId(series.state, member)) ? null : groupId,
        series.isDuplicate(member) || losesSuccessor);
  }
}
