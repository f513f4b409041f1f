package isofarm.migration;

import static isofarm.migration.LegacyState.requireCondition;
import static isofarm.migration.LegacyState.requireValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.migration.LegacyCampaign.Retest;
import isofarm.migration.LegacyState.Group;
import isofarm.migration.LegacyState.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The groups and retests of format 1. */
record LegacyGroupRules(LegacyState state) {
  private static final int MAX_REPRESENTATIVE_COUNT = 16;

  void assignGroup(LegacyCampaign campaign, LegacyFinding finding, String groupKey) {
    String name = campaign.getName();
    Map<String, String> idsByKey =
        state.groupIdsByKey.computeIfAbsent(name, unused -> new TreeMap<>());
    Group group =
        state.resolveGroup(idsByKey.computeIfAbsent(groupKey, unused -> createGroup(name).id));
    finding.groupId = group.id;
    group.caseIds.add(finding.id);
    electRepresentatives(group);
    if (campaign.getSetting("webhook").isTextual() && group.caseIds.size() == 1 && !group.muted) {
      state.notifications.put(group.id, createNotification(campaign, finding));
    }
  }

  void removeCase(LegacyFinding finding) {
    Group group = state.resolveGroup(finding.groupId);
    group.caseIds.remove(finding.id);
    electRepresentatives(group);
  }

  void editGroup(String groupId, JsonNode edit) {
    Group group = state.resolveGroup(groupId);
    switch (edit.path("type").asText()) {
      case "merge" -> mergeGroups(group, state.resolveGroup(edit.path("target_group_id").asText()));
      case "split" -> {
        Set<String> ids =
            new TreeSet<>(edit.path("case_ids").valueStream().map(JsonNode::asText).toList());
        requireCondition(
            !ids.isEmpty() && group.caseIds.containsAll(ids) && ids.size() < group.caseIds.size());
        moveCases(group, createGroup(group.campaignName), state.listFindings(ids));
      }
      case "annotate" -> group.note = edit.path("note").asText();
      default -> group.muted = edit.path("muted").asBoolean();
    }
  }

  void queueRetests(LegacyCampaign campaign) {
    for (Group group : state.groups.values()) {
      for (LegacyFinding finding : listEarlierCases(group, campaign)) {
        if (finding.representative && group.campaignName.equals(campaign.getName())) {
          campaign.retests.put(finding.id, new Retest(finding.fixed, Json.MAPPER.nullNode()));
          campaign.queueTask("retest", finding);
        }
      }
    }
  }

  void recordRetest(Task task, JsonNode result) {
    LegacyCampaign campaign = state.getCampaign(task.campaignId());
    LegacyFinding finding = state.getFinding(task.findingId());
    Retest retest = new Retest(requireValue(campaign.retests.get(finding.id)).wasFixed(), result);
    campaign.retests.put(finding.id, retest);
    Group group = state.resolveGroup(finding.groupId);
    if (retest.hasVerdict("still-failing")) {
      finding.fixed = false;
      finding.controlCampaignId = campaign.getId();
    } else if (retest.isFixed()) {
      listEarlierCases(group, campaign).stream()
          .filter(other -> other.getShapeKey().equals(finding.getShapeKey()))
          .forEach(other -> other.fixed = true);
    }
    List<Retest> retests =
        group.caseIds.stream().map(campaign.retests::get).filter(Objects::nonNull).toList();
    List<LegacyFinding> fixedCases =
        state.listFindings(group.caseIds).stream().filter(each -> each.fixed).toList();
    if (retests.stream().allMatch(each -> each.result().isObject())
        && retests.stream().anyMatch(each -> each.hasVerdict("still-failing"))
        && retests.stream().anyMatch(Retest::isFixed)
        && !fixedCases.isEmpty()) {
      moveCases(group, createGroup(group.campaignName), fixedCases);
    }
  }

  private List<LegacyFinding> listEarlierCases(Group group, LegacyCampaign campaign) {
    return state.listFindings(group.caseIds).stream()
        .filter(
            finding -> state.getCampaign(finding.getCampaignId()).getIndex() < campaign.getIndex())
        .toList();
  }

  private void mergeGroups(Group source, Group target) {
    requireCondition(source.campaignName.equals(target.campaignName) && !source.equals(target));
    moveCases(source, target, state.listFindings(source.caseIds));
    source.mergedInto = target.id;
    target.note = (target.note + "\n" + source.note).strip();
  }

  private void moveCases(Group source, Group target, List<LegacyFinding> cases) {
    for (LegacyFinding finding : cases) {
      source.caseIds.remove(finding.id);
      target.caseIds.add(finding.id);
      finding.groupId = target.id;
    }
    electRepresentatives(source);
    electRepresentatives(target);
  }

  private void electRepresentatives(Group group) {
    List<LegacyFinding> cases = new ArrayList<>(state.listFindings(group.caseIds));
    cases.sort(
        Comparator.comparing((LegacyFinding finding) -> finding.fixed)
            .thenComparing(finding -> !finding.hasReliableCase())
            .thenComparing(finding -> !finding.representative));
    Set<String> shapeKeys = new HashSet<>();
    for (LegacyFinding finding : cases) {
      finding.representative =
          shapeKeys.size() < MAX_REPRESENTATIVE_COUNT && shapeKeys.add(finding.getShapeKey());
    }
  }

  private Group createGroup(String campaignName) {
    Group group = new Group();
    group.id = "g" + ++state.groupCount;
    group.campaignName = campaignName;
    state.groups.put(group.id, group);
    return group;
  }

  private static JsonNode createNotification(LegacyCampaign campaign, LegacyFinding finding) {
    String label = requireValue(finding.publishedCase).label();
    ObjectNode notification =
        Json.MAPPER.createObjectNode().set("url", campaign.getSetting("webhook"));
    notification
        .putObject("payload")
        .put("event", "new-group")
        .put(
            "text",
            "isofarm: new group %s in campaign %s (%s): %s %s"
                .formatted(
                    finding.groupId,
                    campaign.getName(),
                    campaign.getId(),
                    label,
                    finding.getCaseAnomaly()))
        .put("campaign", campaign.getName())
        .put("campaign_id", campaign.getId())
        .put("build", finding.upload.at("/origin/build").asText())
        .put("group", finding.groupId)
        .put("case_id", finding.id)
        .put("anomaly", finding.getCaseAnomaly())
        .put("label", label);
    return notification;
  }
}
