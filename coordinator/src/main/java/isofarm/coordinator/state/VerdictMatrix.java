package isofarm.coordinator.state;

import isofarm.api.report.BuildSummary;
import isofarm.api.report.CaseSummary;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.proof.TargetFailure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The findings and retests of the campaigns of one name, by schedule and by group. It is derived
 * from the stored facts whenever it is needed, and no rule that applies a command reads it.
 */
final class VerdictMatrix {
  static final Set<String> TARGET_FAILURES =
      Set.of(TargetFailure.Crash.NAME, TargetFailure.Hang.NAME, TargetFailure.ErrorReply.NAME);

  private final FarmState state;
  private final Map<GroupMember, List<RetestRecord>> rows = new HashMap<>();
  private final Map<String, GroupHistory> groups = new LinkedHashMap<>();

  /** The pending findings that have followed their successors into another group. */
  private final Map<GroupMember, String> movedGroupIds = new HashMap<>();

  /** The cache of {@link #listArchivedGroupIds}. */
  private final Map<CampaignRecord, Set<String>> archivedGroupIds = new HashMap<>();

  VerdictMatrix(FarmState state, String campaignName) {
    this.state = state;
    List<CampaignRecord> campaigns = state.listCampaigns(campaignName);
    moveToSuccessors(campaigns);
    for (CampaignRecord campaign : campaigns) {
      for (GroupMember member : state.getMembers(campaign).listDistinctMembers()) {
        getGroup(member).getColumn(campaign).members().add(member);
      }
      campaign.retests.values().forEach(retest -> addRetest(campaign, retest));
      campaign.grouping.deletedVerdicts.forEach(
          (id, verdict) ->
              findGroup(GroupRules.resolveMerges(state, id))
                  .filter(
                      group ->
                          verdict != CaseVerdict.INCONCLUSIVE
                              && !group.listColumnsBackFrom(campaign).isEmpty())
                  .ifPresent(group -> group.getColumn(campaign)));
    }
  }

  FarmState getState() {
    return state;
  }

  Collection<GroupHistory> listGroups() {
    return groups.values();
  }

  BuildSummary getBuild(String campaignId) {
    return state.getCampaign(campaignId).getBuild();
  }

  String getGroupId(FindingRecord finding) {
    return getGroupId(new GroupMember(finding, false));
  }

  String getGroupId(GroupMember member) {
    return movedGroupIds.getOrDefault(
        member, state.getMembers(state.getCampaign(member.finding())).getGroupId(member));
  }

  GroupHistory getGroup(FindingRecord finding) {
    return getGroup(new GroupMember(finding, false));
  }

  GroupHistory getGroup(GroupMember member) {
    return groups.computeIfAbsent(getGroupId(member), id -> new GroupHistory(id, this));
  }

  Optional<GroupHistory> findGroup(String id) {
    return Optional.ofNullable(groups.get(id));
  }

  /** Returns a schedule's row, limited to the campaigns below {@code endIndex}. */
  ScheduleRow getRow(GroupMember member, int endIndex) {
    return new ScheduleRow(
        member.finding(),
        member.masked(),
        rows.getOrDefault(member, List.of()).stream()
            .filter(retest -> CampaignRecord.parseIndex(retest.task().campaignId()) < endIndex)
            .toList());
  }

  /** Returns the row that ends with {@code retest}. */
  ScheduleRow getRow(RetestRecord retest) {
    return getRow(
        GroupMember.fromRetest(state, retest),
        CampaignRecord.parseIndex(retest.task().campaignId()) + 1);
  }

  /**
   * Returns what a retest is evidence of. A case's absence is none if the bundle that showed the
   * case does not reproduce it either. A control without a bundle may have been overwritten, so it
   * can only confirm.
   */
  Verdict evaluateRetest(RetestRecord retest) {
    if (isOtherAnomaly(retest) && !getRow(retest).isCase()) {
      // A schedule that is not minimal also meets other bugs, which have groups of their own.
      return Verdict.UNDECIDABLE;
    }
    if (retest.getVerdict() == Verdict.UNUSABLE
        && retest.hasRuns()
        && !getRow(retest).hasReplayed()) {
      // Its own build may not execute the trigger of such a schedule either.
      return Verdict.UNDECIDABLE;
    }
    if (retest.getVerdict() == Verdict.UNDECIDABLE
        && !retest.hasRuns()
        && getRow(retest).wasAbsent()) {
      // A feature that the schedule needs was retired after the fix.
      return Verdict.ABSENT;
    }
    String controlId = retest.task().controlCampaignId();
    boolean isRefuted =
        retest.getVerdict() == Verdict.ABSENT
            && retest.hasControlRuns()
            && !retest.isConfirmedAbsent()
            && controlId != null
            && state.getCampaign(controlId).header.submission().bundleHash() != null
            && getRow(retest).isCase();
    return isRefuted ? Verdict.UNUSABLE : retest.getVerdict();
  }

  /** Returns a lower bound of the runs of {@code campaign} that had a sighting of {@code group}. */
  long countSightingRuns(GroupHistory group, CampaignRecord campaign) {
    List<Command.AddFinding> uploads =
        group.getColumn(campaign).members().stream()
            .map(member -> member.finding().upload)
            .toList();
    // One run can have sightings of several keys, so their counts must not be added.
    return uploads.stream()
        .mapToLong(
            upload -> campaign.sightings.runCounts.getOrDefault(upload.fingerprint().key(), 0L))
        .reduce(
            uploads.stream().map(upload -> upload.origin().seed()).distinct().count(), Math::max);
  }

  /**
   * Returns the commits that were fuzzed after {@code first} and up to {@code last}, by the
   * campaigns whose search covers that of {@code sighting}.
   */
  long countLaterCommits(Campaign sighting, CampaignRecord first, CampaignRecord last) {
    List<CampaignRecord> later =
        state.listCampaigns(first.getCampaign().name()).stream()
            .filter(
                each ->
                    first.header.index() < each.header.index()
                        && each.header.index() <= last.header.index())
            .toList();
    Campaign reference =
        SearchCoverage.chooseReference(
            sighting,
            later.stream()
                .filter(each -> each.equals(last) || each.wasDeliveredBefore(last))
                .map(CampaignRecord::getCampaign)
                .toList());
    return later.stream()
        .filter(each -> SearchCoverage.coversCampaign(each.getCampaign(), sighting, reference))
        .mapToLong(each -> each.counters.statistics.committedCount())
        .sum();
  }

  /**
   * Returns whether the group failed in an earlier, archived campaign on the build of {@code
   * campaign}.
   */
  boolean hasArchivedFailure(String groupId, CampaignRecord campaign) {
    return archivedGroupIds.computeIfAbsent(campaign, this::listArchivedGroupIds).contains(groupId);
  }

  private Set<String> listArchivedGroupIds(CampaignRecord campaign) {
    Set<String> groupIds = new HashSet<>();
    for (CampaignRecord earlier : state.listCampaigns(campaign.getCampaign().name())) {
      if (earlier.header.index() < campaign.header.index()
          && !earlier.archivedFailures.isEmpty()
          && earlier.hasSameBuild(campaign)) {
        earlier.archivedFailures.forEach(
            (memberId, groupId) -> {
              String findingId = CaseSummary.parseFindingId(memberId);
              if (state.findings.containsKey(findingId)) {
                groupIds.add(getGroupId(GroupMember.parseId(state, memberId)));
              } else if (!state.deletedFindingIds.contains(findingId)) {
                groupIds.add(GroupRules.resolveMerges(state, groupId));
              }
            });
      }
    }
    return groupIds;
  }

  private boolean isOtherAnomaly(RetestRecord retest) {
    return retest
        .findUpload(state, Verdict.OTHER_FAILURE)
        .filter(finding -> !TARGET_FAILURES.contains(finding.upload.anomaly()))
        .isPresent();
  }

  /** A schedule other than a case says nothing about its group if it fails for another cause. */
  private void addRetest(CampaignRecord campaign, RetestRecord retest) {
    GroupMember member = GroupMember.fromRetest(state, retest);
    rows.computeIfAbsent(member, unused -> new ArrayList<>()).add(retest);
    boolean hasOtherCause =
        retest
            .findSuccessor(state)
            .filter(successor -> !getGroupId(successor).equals(getGroupId(member)))
            .isPresent();
    if (!hasOtherCause || getRow(retest).isCase()) {
      getGroup(member).getColumn(campaign).retests().add(retest);
    }
  }

  /** A group without a case is provisional: its findings go where their reproductions went. */
  private void moveToSuccessors(List<CampaignRecord> campaigns) {
    Map<String, Integer> firstCaseIndexes = new HashMap<>();
    for (int index = 0; index < campaigns.size(); index++) {
      for (GroupMember member : GroupMember.listMembers(state, campaigns.get(index).caseIds)) {
        firstCaseIndexes.putIfAbsent(getGroupId(member), index);
      }
    }
    for (int index = campaigns.size() - 1; index >= 0; index--) {
      for (RetestRecord retest : campaigns.get(index).retests.values()) {
        FindingRecord finding = state.getFinding(retest.task().findingId());
        FindingRecord successor = retest.findSuccessor(state).orElse(null);
        if (successor != null
            && firstCaseIndexes.getOrDefault(getGroupId(finding), index) >= index
            && hasBugOf(finding, successor)) {
          if (firstCaseIndexes.getOrDefault(getGroupId(successor), index) >= index) {
            getGroup(successor).formerIds.add(getGroupId(finding));
          }
          movedGroupIds.put(new GroupMember(finding, false), getGroupId(successor));
        }
      }
    }
  }

  /**
   * Returns whether there is evidence that the build of {@code finding} has the bug of {@code
   * successor}. A long history also fails through a bug that a later build has added.
   */
  private boolean hasBugOf(FindingRecord finding, FindingRecord successor) {
    CampaignRecord earlier = state.getCampaign(finding);
    CampaignRecord campaign = state.getCampaign(successor);
    String groupId = getGroupId(successor);
    GroupMember member = new GroupMember(successor, false);
    if (campaign.seemsUnchangedSince(earlier) || GroupRules.isProvisional(groupId)) {
      return true;
    }
    if (!member.isIntroduced(state)
        && (repliesAsRecorded(campaign, finding)
            || (campaign.baselineId != null && !wasAbsentBefore(finding, campaign)))) {
      return true;
    }
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(later -> later.header.index() >= campaign.header.index())
        .flatMap(later -> state.listFindings(later.caseIds).stream())
        .filter(published -> getGroupId(published).equals(groupId))
        .flatMap(published -> Stream.ofNullable(published.backdating))
        .anyMatch(
            range ->
                CampaignRecord.parseIndex(range.firstBadCampaignId()) <= earlier.header.index());
  }

  /** After an absence, the baseline of {@code campaign} says nothing about the finding's build. */
  private boolean wasAbsentBefore(FindingRecord finding, CampaignRecord campaign) {
    return state
        .campaigns
        .subList(state.getCampaign(finding).header.index(), campaign.header.index())
        .stream()
        .flatMap(each -> each.retests.values().stream())
        .anyMatch(
            retest ->
                retest.getVerdict() == Verdict.ABSENT
                    && retest.task().findingId().equals(finding.id));
  }

  /**
   * Returns whether no retested history of the group and campaign of {@code finding} tells the
   * build of {@code campaign} from the finding's own. An equal proof is not enough: a broader bug
   * gives it too.
   */
  private boolean repliesAsRecorded(CampaignRecord campaign, FindingRecord finding) {
    GroupMembers members = state.getMembers(state.getCampaign(finding));
    String groupId = members.getGroupId(new GroupMember(finding, false));
    return campaign.retests.values().stream()
        .filter(retest -> retest.result() != null)
        .filter(
            retest -> {
              GroupMember retested = GroupMember.fromRetest(state, retest);
              return retested.finding().upload.campaignId().equals(finding.upload.campaignId())
                  && members.getGroupId(retested).equals(groupId);
            })
        .allMatch(
            retest ->
                retest.findSuccessor(state).filter(FindingRecord::hasRetestedReplies).isPresent());
  }
}
