package isofarm.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Builds a state of format 2. Workers and leases end with the upgrade, and format 2 derives its
 * jobs from the findings. A case keeps its group; its cause is unknown until a retest classifies
 * it.
 */
record StateConversion(LegacyState state) {
  JsonNode convertState() {
    ObjectNode root =
        copyFields(
            state, "clock", "next_task_id", "group_count", "bundles", "notifications", "endpoints");
    state.campaigns.forEach(
        campaign -> root.withArrayProperty("campaigns").add(convertCampaign(campaign)));
    state
        .listActiveCampaigns()
        .forEach(campaign -> root.withArrayProperty("active_indexes").add(campaign.getIndex()));
    state.findings.forEach(
        (id, finding) -> root.withObjectProperty("findings").set(id, convertFinding(finding)));
    state.groups.forEach(
        (id, group) ->
            root.withObjectProperty("groups")
                .set(id, copyFields(group, "id", "campaign_name", "muted", "note", "merged_into")));
    return root;
  }

  private JsonNode convertCampaign(LegacyCampaign campaign) {
    ObjectNode node =
        copyFields(
            campaign,
            "header",
            "state",
            "started_at",
            "ended_at",
            "failure",
            "start_millis",
            "fuzz_end_millis",
            "drain_end_millis",
            "end_millis",
            "resumed",
            "seeds",
            "counters",
            "finding_ids",
            "case_ids");
    ObjectNode counters = node.withObjectProperty("counters");
    counters
        .put("target_failure_count", campaign.counters.crashes.totalCount)
        .remove(List.of("sighting_count", "skipped_sighting_count", "crashes"));
    if (campaign.counters.statistics.isEmpty()) {
      counters.remove("statistics");
    }
    ObjectNode pendingSeeds = node.withObject("/seeds/pending");
    Stream.concat(
            campaign.getQueue(LegacyState.Kind.FUZZ).stream().map(LegacyState.Job::task),
            state.listLeases(campaign).stream().map(LegacyState.Lease::getTask))
        .filter(task -> task.getKind() == LegacyState.Kind.FUZZ)
        .forEach(task -> pendingSeeds.set(Long.toString(task.seed()), task.parameters()));
    addSightings(node.putObject("sightings"), campaign);
    state
        .listFindings(campaign.findingIds)
        .forEach(finding -> addAttempts(node.withObjectProperty("jobs"), finding));
    campaign.retests.forEach(
        (id, retest) ->
            node.withObjectProperty("retests")
                .set(
                    "retest/" + id,
                    convertRetest(campaign, state.getFinding(id), retest.result())));
    ArrayNode failures = node.putArray("migrated_failures");
    for (JsonNode crash : campaign.counters.crashes.entries) {
      ObjectNode summary = copyFields(crash, "count", "seed", "host").put("index", failures.size());
      summary.setAll(copyFields(crash.path("example"), "cause", "log"));
      failures.add(
          copyFields(crash.path("example"), "schedule_hash").<JsonNode>set("summary", summary));
    }
    return node;
  }

  /** Shapes become fingerprint keys. Sightings that were only counted get the empty key. */
  private static void addSightings(ObjectNode ledger, LegacyCampaign campaign) {
    ObjectNode counts = ledger.putObject("counts");
    ObjectNode storedCounts = ledger.putObject("stored_counts");
    long remainingCount = campaign.counters.sightingCount;
    for (Map.Entry<String, LegacyCampaign.Shape> shape : campaign.shapes.entrySet()) {
      int storedCount = shape.getValue().findingIds.size();
      counts.put(shape.getKey(), storedCount + shape.getValue().offerCount);
      storedCounts.put(shape.getKey(), storedCount);
      remainingCount -= storedCount + shape.getValue().offerCount;
    }
    if (remainingCount > 0) {
      counts.put("", remainingCount);
      if (!campaign.shapes.isEmpty()) {
        storedCounts.put("", 0);
      }
    }
  }

  private static void addAttempts(ObjectNode jobs, LegacyFinding finding) {
    if (finding.failureCause != null) {
      jobs.putObject("reduce/" + finding.id)
          .put("failure_count", LegacyLeaseRules.MAX_FAILURE_COUNT)
          .put("last_failure_cause", finding.failureCause.replaceFirst("^.*?; the last: ", ""));
    } else if (finding.hasState("not-reproduced", "not-minimal")) {
      jobs.putObject("reduce/" + finding.id)
          .put("miss_count", 1)
          .put("was_reproduced", finding.hasState("not-minimal"));
    }
  }

  private JsonNode convertRetest(LegacyCampaign campaign, LegacyFinding finding, JsonNode result) {
    ObjectNode node = Json.MAPPER.createObjectNode();
    ObjectNode task =
        node.putObject("task")
            .put("type", "retest")
            .put("campaign_id", campaign.getId())
            .put("finding_id", finding.id)
            .put("uploads_reproduction", true);
    JsonNode controlBundle =
        state.getCampaign(finding.controlCampaignId).header.at("/submission/bundle_hash");
    if (result.isObject()) {
      String verdict =
          switch (result.path("verdict").asText()) {
            case "still-failing" -> "reproduced";
            case "fixed", "absent" -> "absent";
            default -> "unusable";
          };
      node.set("result", result.<ObjectNode>deepCopy().put("verdict", verdict));
    } else if (!finding.fixed && state.bundles.containsKey(controlBundle.asText())) {
      task.put("control_campaign_id", finding.controlCampaignId);
    }
    return node;
  }

  private JsonNode convertFinding(LegacyFinding finding) {
    ObjectNode node =
        copyFields(
            finding,
            "id",
            "upload",
            "acknowledged_after_seconds",
            "acknowledged_at",
            "confirmation",
            "checkpoint",
            "checkpoint_count",
            "smallest_confirmed",
            "published_case",
            "published_after_seconds",
            "published_at",
            "case_signature");
    ObjectNode upload =
        node.withObjectProperty("upload").put("host", "").put("target_log", "").without("shape");

    upload.putObject("fingerprint").put("key", finding.getShapeKey()).putArray("features");
    findServingCase(finding)
        .ifPresent(
            served ->
                node.put("assigned_group_id", served.groupId)
                    .putObject(finding.publishedCase == null ? "cause" : "case_cause")
                    .put("key", "")
                    .put("variant", served.getShapeKey())
                    .put("title", served.getCaseAnomaly())
                    .put(
                        "description",
                        "An earlier version published this case, without classifying its cause."));
    return node;
  }

  /** Returns the finding if it is a case, or the case of which it is a duplicate. */
  private Optional<LegacyFinding> findServingCase(LegacyFinding finding) {
    return finding.hasState("duplicate")
        ? state
            .listFindings(state.getCampaign(finding.getCampaignId()).getShape(finding).findingIds)
            .stream()
            .filter(LegacyFinding::hasReliableCase)
            .findFirst()
        : Optional.of(finding).filter(each -> each.publishedCase != null);
  }

  private static ObjectNode copyFields(Object value, String... names) {
    return LegacyStateMachine.MAPPER.<ObjectNode>valueToTree(value).retain(names);
  }
}
