package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.GroupEdit;
import isofarm.history.finding.Label;
import isofarm.replication.BlobHash;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Gives each cause a stable group id, and applies edits of groups. */
final class GroupRules {
  private static final int HASH_DIGIT_COUNT = 8;

  private GroupRules() {}

  static void recordCause(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    String name = campaign.getCampaign().name();
    state
        .groupIdsByKey
        .computeIfAbsent(name, unused -> new TreeMap<>())
        .computeIfAbsent(
            finding.findLatestCause().orElseThrow().key(), unused -> createGroup(state, name));
  }

  static void recordCase(FarmState state, CampaignRecord campaign, FindingRecord finding) {
    recordCause(state, campaign, finding);
    String webhook = campaign.getCampaign().webhook();
    GroupRecord group = state.getGroup(getGroupId(state, finding));
    if (webhook != null
        && !Boolean.TRUE.equals(group.muted)
        && listCaseIds(state, group).size() == 1) {
      state.notifications.put(
          group.id, new Notification(webhook, describeGroup(campaign, group, finding)));
    }
  }

  static void removeFinding(FarmState state, FindingRecord finding) {
    for (CampaignRecord campaign : state.campaigns) {
      campaign.retests.values().removeIf(retest -> retest.task().findingId().equals(finding.id));
    }
  }

  /**
   * Returns the group that a split or the finding's cause names. Findings without a cause have one
   * group for each campaign name and type of failure, whose id is derived from those.
   */
  static String getGroupId(FarmState state, FindingRecord finding) {
    if (finding.assignedGroupId != null) {
      return resolveMerges(state, finding.assignedGroupId);
    }
    String name = state.getCampaign(finding).getCampaign().name();
    return resolveMerges(
        state,
        finding
            .findLatestCause()
            .map(cause -> requireNonNull(state.groupIdsByKey.get(name)).get(cause.key()))
            .orElseGet(() -> "u" + hashText(name + "\n" + finding.upload.anomaly())));
  }

  /** Returns the id of the resulting group. */
  static String editGroup(FarmState state, String groupId, GroupEdit edit) {
    GroupRecord group = registerGroup(state, groupId);
    if (edit instanceof GroupEdit.Merge merge) {
      return mergeGroups(group, registerGroup(state, merge.targetGroupId()));
    }
    if (edit instanceof GroupEdit.Split split) {
      return splitGroup(state, group, new TreeSet<>(split.caseIds()));
    }
    if (edit instanceof GroupEdit.Annotate annotate) {
      group.note = annotate.note();
    } else if (edit instanceof GroupEdit.Mute mute) {
      group.muted = mute.muted();
    }
    return group.id;
  }

  private static String splitGroup(FarmState state, GroupRecord source, Set<String> caseIds) {
    List<FindingRecord> cases = state.listFindings(caseIds);
    Set<String> sourceIds = listCaseIds(state, source);
    if (!cases.isEmpty() && Collections.disjoint(sourceIds, caseIds)) {
      GroupRecord current = state.groups.get(getGroupId(state, cases.get(0)));
      if (current != null && caseIds.equals(listCaseIds(state, current))) {
        return current.id;
      }
    }
    if (cases.isEmpty() || !sourceIds.containsAll(caseIds) || sourceIds.equals(caseIds)) {
      throw new ApiException(
          ErrorCode.INVALID,
          "expected some but not all of the cases of group " + source.id + ": " + sourceIds);
    }
    String targetId = createGroup(state, source.campaignName);
    cases.forEach(finding -> finding.assignedGroupId = targetId);
    return targetId;
  }

  private static String mergeGroups(GroupRecord source, GroupRecord target) {
    if (!source.campaignName.equals(target.campaignName)) {
      throw new ApiException(
          ErrorCode.INVALID,
          "groups " + source.id + " and " + target.id + " belong to different campaign names");
    }
    if (!source.id.equals(target.id)) {
      source.mergedInto = target.id;
      target.note = (target.note + "\n" + source.note).strip();
    }
    return target.id;
  }

  private static Set<String> listCaseIds(FarmState state, GroupRecord group) {
    return state.campaigns.stream()
        .flatMap(campaign -> campaign.caseIds.stream())
        .filter(id -> getGroupId(state, state.getFinding(id)).equals(group.id))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String createGroup(FarmState state, String campaignName) {
    String id = "g" + ++state.groupCount;
    state.groups.put(id, new GroupRecord(id, campaignName));
    return id;
  }

  /** Returns a group's record. A group of findings without a cause gets it at its first edit. */
  private static GroupRecord registerGroup(FarmState state, String id) {
    if (!state.groups.containsKey(id)) {
      state.findings.values().stream()
          .filter(finding -> getGroupId(state, finding).equals(id))
          .findFirst()
          .map(finding -> new GroupRecord(id, state.getCampaign(finding).getCampaign().name()))
          .ifPresent(group -> state.groups.put(id, group));
    }
    return state.getGroup(resolveMerges(state, id));
  }

  static String resolveMerges(FarmState state, String id) {
    GroupRecord group = state.groups.get(id);
    return group == null || group.mergedInto == null ? id : resolveMerges(state, group.mergedInto);
  }

  private static String hashText(String text) {
    return BlobHash.computeHash(text.getBytes(UTF_8)).hex().substring(0, HASH_DIGIT_COUNT);
  }

  private static Notification.Payload describeGroup(
      CampaignRecord campaign, GroupRecord group, FindingRecord finding) {
    String name = campaign.getCampaign().name();
    Label label = finding.getCase().label();
    String title = finding.findLatestCause().orElseThrow().title();
    return new Notification.Payload(
        "new-group",
        "isofarm: new group %s in campaign %s (%s): %s %s"
            .formatted(group.id, name, campaign.getId(), label, title),
        name,
        campaign.getId(),
        finding.upload.origin().build(),
        group.id,
        finding.id,
        finding.getCaseAnomaly(),
        label);
  }
}
