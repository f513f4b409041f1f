package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.CampaignReport;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.WaiverRecord;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.BuildId;
import isofarm.verdict.Waiver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the waivers that a final verdict or an edit of a group writes. */
final class WaiverPolicy {
  private WaiverPolicy() {}

  /** Returns the commands that store the verdicts of the campaigns which have just ended. */
  static List<Command> planVerdicts(FarmState state) {
    List<Command> commands = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (CampaignRecord campaign : state.campaigns) {
      // A verdict depends on the reported waivers of the earlier ones.
      if (campaign.lacksVerdictRecord() && names.add(campaign.getSeriesName())) {
        CampaignGate result = state.evaluateGate(campaign);
        commands.addAll(NotificationPolicy.listAnnouncements(result));
        commands.add(describeVerdict(result));
      }
    }
    return commands;
  }

  private static Command describeVerdict(CampaignGate result) {
    CampaignRecord campaign = result.campaign;
    CampaignReport report = new ReportView(result.series.state).getReport(campaign.getId());
    List<String> reportedIds =
        result.gate.createReportedWaiver().map(Waiver::findingIds).orElse(List.of()).stream()
            .filter(id -> campaign.hasReported(result.series.getMember(id).finding()))
            .toList();
    return new Command.RecordVerdict(
        campaign.getId(),
        List.copyOf(new TreeSet<>(result.gate.listOpenRetestIds())),
        // Without a value of --fail-on, only the work that the campaign has done is judged.
        ReportVerdict.judgeReport(report, List.of()).getExitCode() == 0,
        campaign.findDelivery().isPresent() ? reportedIds : null);
  }

  /** Returns the command for a user's edit, with the mutings that it writes and withdraws. */
  static Command planEdit(FarmState state, String groupId, GroupEdit edit) {
    String id = GroupRules.resolveMerges(state, groupId);
    CampaignSeries series = findSeries(state, id).orElse(null);
    List<WaiverRecord> mutings = new ArrayList<>();
    List<String> unmutedIds = List.of();
    if (series != null && edit instanceof GroupEdit.Mute mute) {
      if (mute.muted()) {
        mutings.add(createMuting(series, id, id).orElseThrow(() -> describeNoFailure(id)));
      } else {
        unmutedIds = listUnmutedIds(series, id);
      }
    } else if (series != null
        && edit instanceof GroupEdit.Merge merge
        && !GroupRules.resolveMerges(state, merge.targetGroupId()).equals(id)) {
      // The merged findings take the muting of the target, or its absence.
      String targetId = GroupRules.resolveMerges(state, merge.targetGroupId());
      if (findLatestFailure(series, targetId)
          .flatMap(each -> each.findGroup(targetId))
          .filter(GroupVerdict::isMuted)
          .isPresent()) {
        createMuting(series, id, targetId).ifPresent(mutings::add);
      }
      unmutedIds = listUnmutedIds(series, id);
    }
    return new Command.EditGroup(groupId, edit, mutings, unmutedIds);
  }

  private static Optional<WaiverRecord> createMuting(
      CampaignSeries series, String groupId, String mutedGroupId) {
    List<String> memberIds = series.listMembers(groupId).stream().map(GroupMember::getId).toList();
    return findLatestFailure(series, groupId)
        .flatMap(
            result ->
                result
                    .gate
                    .createMutedWaiver(memberIds)
                    .map(
                        waiver ->
                            new WaiverRecord(
                                Waiver.Kind.MUTED,
                                result.campaign.getId(),
                                mutedGroupId,
                                waiver.findingIds())));
  }

  /**
   * Returns the campaign in which a user has last seen the group fail. A running campaign counts
   * only if the group did not fail in the last ended one, since its build may have added a bug.
   */
  private static Optional<CampaignGate> findLatestFailure(CampaignSeries series, String groupId) {
    List<CampaignRecord> newestFirst = new ArrayList<>(series.campaigns);
    Collections.reverse(newestFirst);
    Set<BuildId> failingBuilds = new HashSet<>();
    series
        .listMembers(groupId)
        .forEach(each -> failingBuilds.addAll(series.evidence.listFailingBuilds(each)));
    return Stream.concat(
            newestFirst.stream().filter(each -> each.state.hasEnded()).limit(1),
            newestFirst.stream())
        .filter(each -> each.startedAt != null || !each.findingIds.isEmpty())
        .filter(each -> failingBuilds.contains(each.getBuildId()))
        .map(series::getGate)
        .filter(result -> result.findGroup(groupId).filter(GroupVerdict::isFailing).isPresent())
        .findFirst();
  }

  /** A muted unreduced finding also covers the reduced ones with its fingerprint. */
  private static List<String> listUnmutedIds(CampaignSeries series, String groupId) {
    Set<String> fingerprints =
        series.listMembers(groupId).stream()
            .map(member -> member.finding().getSightingKey())
            .collect(Collectors.toSet());
    Set<String> mutedIds =
        series.listWaivers().stream()
            .filter(waiver -> waiver.kind() == Waiver.Kind.MUTED)
            .flatMap(waiver -> waiver.memberIds().stream())
            .collect(Collectors.toSet());
    return series.listMembers().stream()
        .filter(
            member ->
                series.getGroupId(member).equals(groupId)
                    || (member.findCause().isEmpty()
                        && fingerprints.contains(member.finding().getSightingKey())))
        .map(GroupMember::getId)
        .filter(mutedIds::contains)
        .toList();
  }

  private static Optional<CampaignSeries> findSeries(FarmState state, String groupId) {
    return Optional.ofNullable(state.groups.get(groupId))
        .map(group -> group.campaignName)
        .or(
            () ->
                state.findings.values().stream()
                    .filter(
                        each ->
                            GroupRules.getGroupId(state, new GroupMember(each, false))
                                .equals(groupId))
                    .map(each -> state.getCampaign(each).getSeriesName())
                    .findFirst())
        .map(name -> new CampaignSeries(state, name));
  }

  private static ApiException describeNoFailure(String groupId) {
    return new ApiException(
        ErrorCode.CONFLICT, "group " + groupId + " has no stored failure to mute");
  }
}
