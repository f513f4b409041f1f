package isofarm.coordinator.state;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Derives splits, merges, routes and announcements from the verdict matrix. An instance serves one
 * leader's term.
 */
final class RegroupingPolicy {
  /** By campaign id, the value of {@link #summarizeEvidence} at the last evaluation. */
  private final Map<String, List<Object>> evaluatedEvidence = new HashMap<>();

  /** Returns the edits that the results of {@code campaign} call for, if there are new ones. */
  List<Command> listEdits(FarmState state, CampaignRecord campaign) {
    List<Object> evidence = summarizeEvidence(state, campaign);
    if (evidence.equals(evaluatedEvidence.put(campaign.getId(), evidence))) {
      return List.of();
    }
    VerdictMatrix matrix = new VerdictMatrix(state, campaign.getCampaign().name());
    List<Command> edits = listEndedMutings(state, matrix, campaign);
    // A split needs the verdicts of these retests.
    if (edits.addAll(RetestPolicy.planFurtherRetests(state, matrix, campaign).stream().toList())) {
      return edits;
    }
    for (GroupHistory group : matrix.listGroups()) {
      List<String> caseIds =
          group.hasColumn(campaign) ? listFixedCaseIds(matrix, group, campaign) : List.of();
      if (!caseIds.isEmpty()) {
        edits.add(new Command.EditGroup(group.id, new GroupEdit.Split(caseIds)));
      }
    }
    findMergeTargets(state, matrix, campaign)
        .forEach(
            (id, targetId) -> edits.add(new Command.EditGroup(id, new GroupEdit.Merge(targetId))));
    List<Command> routes = new CauseRouting(state, matrix, campaign).listChanges();
    // An announcement names a group, so it waits for the evaluation that new routes cause.
    edits.addAll(
        routes.isEmpty()
            ? Announcements.listMissingAnnouncements(state, matrix, campaign)
            : routes);
    return edits;
  }

  /** Unmutes the groups whose muting did not cover the latest ended campaign. */
  private static List<Command> listEndedMutings(
      FarmState state, VerdictMatrix matrix, CampaignRecord campaign) {
    GroupSuccession succession = new GroupSuccession(state, campaign, matrix);
    List<Command> edits = new ArrayList<>();
    for (GroupHistory group : matrix.listGroups()) {
      group.listColumnsBackFrom(campaign).stream()
          .map(GroupHistory.Column::campaign)
          .filter(earlier -> earlier.state.hasEnded() && !GroupRules.isProvisional(group.id))
          .findFirst()
          .flatMap(earlier -> succession.findMuting(group).filter(scope -> scope.hasEnded(earlier)))
          .ifPresent(
              unused -> edits.add(new Command.EditGroup(group.id, new GroupEdit.Mute(false))));
    }
    return edits;
  }

  /** Returns a value that changes with every result that can call for an edit. */
  private static List<Object> summarizeEvidence(FarmState state, CampaignRecord campaign) {
    Set<String> causeKeys = new HashSet<>();
    state
        .listFindings(campaign.findingIds)
        .forEach(
            finding -> finding.findLatestCause().ifPresent(cause -> causeKeys.add(cause.key())));
    return List.of(
        countResults(state, campaign),
        causeKeys,
        campaign.retests.size(),
        campaign.caseIds.size(),
        campaign.grouping.baselineResults.size(),
        campaign.hasUsableBaseline(),
        Map.copyOf(campaign.grouping.routes));
  }

  /** Returns the number of finished retests plus that of their classified reproductions. */
  private static long countResults(FarmState state, CampaignRecord campaign) {
    Collection<RetestRecord> retests = campaign.retests.values();
    return retests.stream().filter(retest -> retest.result() != null).count()
        + retests.stream()
            .filter(
                retest ->
                    retest.findSuccessor(state).flatMap(FindingRecord::findLatestCause).isPresent())
            .count();
  }

  /** A build that fixes some of a group's cases and not others shows that they differ in cause. */
  private static List<String> listFixedCaseIds(
      VerdictMatrix matrix, GroupHistory group, CampaignRecord campaign) {
    GroupHistory.Column column = group.getColumn(campaign);
    Set<List<Object>> fixedKeys = new HashSet<>();
    Set<List<Object>> failingKeys = new HashSet<>();
    for (RetestRecord retest : column.retests()) {
      ScheduleRow row = matrix.getRow(retest);
      Verdict verdict = matrix.evaluateRetest(retest);
      if (retest.result() == null) {
        return List.of();
      } else if (row.isCase() && verdict == Verdict.REPRODUCED) {
        failingKeys.add(row.getVariantKey());
      } else if (row.isReliableCase() && verdict == Verdict.ABSENT) {
        fixedKeys.add(row.getVariantKey());
      }
    }
    if (failingKeys.isEmpty()) {
      return List.of();
    }
    int index = campaign.header.index();
    fixedKeys.removeAll(failingKeys);
    column
        .members()
        .forEach(member -> fixedKeys.remove(matrix.getRow(member, index).getVariantKey()));
    return group.listMembers(index).stream()
        .map(member -> matrix.getRow(member, index))
        .filter(row -> row.isCase() && fixedKeys.contains(row.getVariantKey()))
        .map(row -> row.getMember().getId())
        .toList();
  }

  /** A new group is not new if its cause is that of an earlier, unclassified case. */
  private static Map<String, String> findMergeTargets(
      FarmState state, VerdictMatrix matrix, CampaignRecord campaign) {
    Map<String, String> targetIds = new TreeMap<>();
    for (RetestRecord retest : campaign.retests.values()) {
      FindingRecord retested = state.getFinding(retest.task().findingId());
      retest
          .findSuccessor(state)
          .filter(unused -> retested.hasUnclassifiedCase())
          .map(matrix::getGroup)
          .filter(
              group ->
                  group.listMembers(campaign.header.index()).stream()
                      .noneMatch(member -> member.finding().hasUnclassifiedCase()))
          .ifPresent(group -> targetIds.putIfAbsent(group.id, matrix.getGroupId(retested)));
    }
    return targetIds;
  }
}
