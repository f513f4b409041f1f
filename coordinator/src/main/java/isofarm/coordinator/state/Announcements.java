package isofarm.coordinator.state;

import isofarm.api.report.CaseSummary;
import isofarm.api.report.GroupStatus;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Queues the webhook calls for groups, and decides when each is due. */
final class Announcements {
  private Announcements() {}

  /** Queues a call that links to {@code member}, at most once for each campaign and group. */
  static void announceGroup(FarmState state, CampaignRecord campaign, GroupMember member) {
    String webhook = campaign.getCampaign().webhook();
    GroupRecord group = state.getGroup(GroupRules.getGroupId(state, member));
    if (webhook != null
        && campaign.grouping.announcedGroupIds.add(group.id)
        && !(state.isEntryBeforeFormat4() && Boolean.TRUE.equals(group.muted))) {
      state.notifications.put(
          group.id, new Notification(webhook, describeGroup(campaign, group, member)));
    }
  }

  /**
   * Returns the announcements of the new and the introduced groups that did not get their first
   * case by its publication, but by a route or a retest.
   */
  static List<Command> listMissingAnnouncements(
      FarmState state, VerdictMatrix matrix, CampaignRecord campaign) {
    List<Command> commands = new ArrayList<>();
    Backdating backdating = new Backdating(state, campaign);
    for (GroupHistory group : matrix.listGroups()) {
      if (campaign.getCampaign().webhook() != null
          && group.hasColumn(campaign)
          && !campaign.grouping.announcedGroupIds.contains(group.id)) {
        GroupStatus status = group.computeStatus(campaign);
        group.getColumn(campaign).listFailingCases(state).stream()
            .filter(
                member ->
                    status == GroupStatus.NEW
                        || (status == GroupStatus.REGRESSED
                            && Boolean.TRUE.equals(backdating.decideIntroduced(List.of(member)))))
            .findFirst()
            .ifPresent(
                member ->
                    commands.add(new Command.AnnounceGroup(campaign.getId(), member.getId())));
      }
    }
    return commands;
  }

  /** Returns the calls to make now, by group id. */
  static Map<String, Notification> listDueNotifications(FarmState state) {
    Map<String, Notification> due = new TreeMap<>();
    Map<String, VerdictMatrix> matrices = new HashMap<>();
    state.notifications.forEach(
        (groupId, notification) -> {
          Notification.Payload payload = notification.payload();
          CampaignRecord campaign = state.getCampaign(payload.campaignId());
          Backdating backdating = new Backdating(state, campaign);
          Boolean isIntroduced =
              state.findings.containsKey(CaseSummary.parseFindingId(payload.caseId()))
                  ? backdating.decideIntroduced(
                      List.of(GroupMember.parseId(state, payload.caseId())))
                  : null;
          // Introduced groups come first, so any other waits while the campaign may still find one.
          if ((Boolean.TRUE.equals(isIntroduced) || !backdating.expectsResults())
              && isReportable(state, matrices, payload)) {
            due.put(
                groupId,
                new Notification(notification.url(), payload.withIntroduced(isIntroduced)));
          }
        });
    return due;
  }

  /**
   * Returns the commands that drop the calls for groups that ended up muted or without findings.
   */
  static List<Command> listDismissals(FarmState state) {
    Map<String, VerdictMatrix> matrices = new HashMap<>();
    return state.notifications.values().stream()
        .map(Notification::payload)
        .filter(
            payload ->
                state.getCampaign(payload.campaignId()).state.hasEnded()
                    && !isReportable(state, matrices, payload))
        .<Command>map(payload -> new Command.DismissNotification(payload.group()))
        .toList();
  }

  /** Returns whether the group fails unmuted in the report, and no pending route can remove it. */
  private static boolean isReportable(
      FarmState state, Map<String, VerdictMatrix> matrices, Notification.Payload payload) {
    CampaignRecord campaign = state.getCampaign(payload.campaignId());
    if (campaign.archive != null) {
      return true;
    }
    VerdictMatrix matrix =
        matrices.computeIfAbsent(payload.campaign(), name -> new VerdictMatrix(state, name));
    GroupHistory group =
        matrix.findGroup(GroupRules.resolveMerges(state, payload.group())).orElse(null);
    if (group == null
        || !group.hasColumn(campaign)
        || !group.getColumn(campaign).isFailing()
        || new GroupSuccession(state, campaign, matrix).isMuted(group)) {
      return false;
    }
    CauseRouting routing = new CauseRouting(state, matrix, campaign);
    return campaign.state.hasEnded()
        || (routing.listChanges().isEmpty()
            && group.getColumn(campaign).members().stream()
                .filter(member -> member.isIntroduced(state))
                .flatMap(member -> member.findCause().stream())
                .noneMatch(routing::awaitsComparison));
  }

  private static Notification.Payload describeGroup(
      CampaignRecord campaign, GroupRecord group, GroupMember member) {
    String name = campaign.getCampaign().name();
    Label label = member.getCase().label();
    String title =
        member.findCause().orElseThrow().title()
            + (member.masked() ? " (masked by another bug)" : "");
    return new Notification.Payload(
        "new-group",
        "isofarm: new group %s in campaign %s (%s): %s %s"
            .formatted(group.id, name, campaign.getId(), label, title),
        name,
        campaign.getId(),
        campaign.counters.build,
        group.id,
        member.getId(),
        member.getAnomaly(),
        label,
        member.masked(),
        null);
  }
}
