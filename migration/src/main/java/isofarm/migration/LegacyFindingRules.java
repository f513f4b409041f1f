package isofarm.migration;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.migration.LegacyFinding.Case;
import isofarm.migration.LegacyFinding.Schedule;
import isofarm.migration.LegacyState.Lease;
import isofarm.migration.LegacyState.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which findings format 1 shrinks, and what their results change. */
record LegacyFindingRules(LegacyState state) {
  void addFinding(JsonNode upload) {
    LegacyFinding finding = new LegacyFinding();
    finding.upload = upload;
    LegacyCampaign campaign = state.getCampaign(finding.getCampaignId());
    finding.id = campaign.getId() + "-" + upload.at("/history/hash").asText().substring(0, 12);
    if (state.findings.putIfAbsent(finding.id, finding) != null) {
      return;
    }
    finding.controlCampaignId = finding.getCampaignId();
    finding.acknowledgedAfterSeconds = campaign.getElapsedSeconds(state.getNow());
    finding.acknowledgedAt = state.clock.wallTime();
    campaign.findingIds.add(finding.id);
    campaign.counters.uploadedBytes += upload.path("byte_count").asLong();
    campaign.recordBuild(upload.at("/origin/build"));
    campaign.getShape(finding).findingIds.add(finding.id);
    queueWithinQuota(finding);
    if (finding.hasState("queued")) {
      new LegacyCampaignRules(state).reopenForLateFinding(campaign);
    }
  }

  void saveCheckpoint(JsonNode command) {
    LegacyFinding finding = state.getFinding(command.path("finding_id").asText());
    if (finding.hasState("published")) {
      return;
    }
    Schedule schedule = Json.MAPPER.convertValue(command.path("schedule"), Schedule.class);
    long taskId = command.path("task_id").asLong();
    Lease lease = state.leases.get(taskId);
    if (finding.offerCheckpoint(schedule, taskId) && lease != null) {
      lease.hasStoredCheckpoint = true;
    }
    if (command.hasNonNull("confirmation")) {
      finding.offerConfirmed(new Case(schedule, "confirmed", command.path("confirmation"), false));
    }
  }

  void recordCase(Task task, JsonNode outcome) {
    LegacyFinding finding = state.getFinding(task.findingId());
    LegacyCampaign campaign = state.getCampaign(task.campaignId());
    Case shrunkCase = Json.MAPPER.convertValue(outcome.path("shrunk_case"), Case.class);
    boolean isOvertaken =
        finding.checkpointTaskId != task.taskId()
            && finding.getBestSchedule().isSmallerThan(shrunkCase.schedule());
    finding.offerCheckpoint(shrunkCase.schedule(), task.taskId());
    finding.offerConfirmed(shrunkCase);
    finding.offerConfirmed(
        Json.MAPPER.convertValue(outcome.path("smallest_confirmed"), Case.class));
    if (isOvertaken) {
      queueShrink(finding);
    } else if (!shrunkCase.minimal()) {
      endShrink(finding, "not-minimal");
    } else {
      finding.publishedCase = shrunkCase;
      finding.caseSignature = outcome.path("signature").asText();
      finding.publishedAfterSeconds = campaign.getElapsedSeconds(state.getNow());
      finding.publishedAt = state.clock.wallTime();
      campaign.caseIds.add(finding.id);
      new LegacyGroupRules(state)
          .assignGroup(campaign, finding, outcome.path("group_key").asText());
      endShrink(finding, "published");
    }
  }

  void endShrink(LegacyFinding finding, String endState) {
    finding.state = endState;
    if (!finding.hasState("failed")) {
      state.getCampaign(finding.getCampaignId()).queueTask("confirm", finding);
    }
    queueWithinQuota(finding);
  }

  void queueShrink(LegacyFinding finding) {
    finding.state = "queued";
    state.getCampaign(finding.getCampaignId()).queueTask("shrink", finding);
  }

  void deleteFinding(String id) {
    LegacyFinding finding = state.getFinding(id);
    List.copyOf(state.leases.values()).stream()
        .filter(lease -> id.equals(lease.getTask().findingId()))
        .forEach(new LegacyLeaseRules(state)::endLease);
    for (LegacyCampaign campaign : state.campaigns) {
      campaign
          .jobs
          .queued
          .values()
          .forEach(queue -> queue.removeIf(job -> id.equals(job.task().findingId())));
      campaign.retests.remove(id);
    }
    LegacyCampaign owner = state.getCampaign(finding.getCampaignId());
    owner.findingIds.remove(id);
    owner.caseIds.remove(id);
    owner.getShape(finding).findingIds.remove(id);
    if (finding.publishedCase != null) {
      new LegacyGroupRules(state).removeCase(finding);
    }
    state.findings.remove(id);
    queueWithinQuota(finding);
  }

  private void queueWithinQuota(LegacyFinding changed) {
    List<LegacyFinding> findings =
        state.listFindings(state.getCampaign(changed.getCampaignId()).getShape(changed).findingIds);
    findings.stream()
        .limit(computeQuota(findings, changed))
        .filter(finding -> finding.hasState("duplicate"))
        .forEachOrdered(this::queueShrink);
  }

  private static int computeQuota(List<LegacyFinding> findings, LegacyFinding changed) {
    Set<String> groupIds = new HashSet<>();
    int unreliableCount = 0;
    int smallerCount = 0;
    int smallestSize = 0;
    for (LegacyFinding finding : findings) {
      if (smallestSize == 0 || isSmaller(finding, smallestSize)) {
        smallerCount += smallestSize == 0 ? 0 : 1;
        smallestSize = finding.getShapeSize();
      }
      if (finding.hasReliableCase()) {
        groupIds.add(finding.groupId);
      } else if (!finding.hasState("queued", "shrinking", "duplicate")) {
        unreliableCount++;
      }
    }
    return changed.isReduced()
        ? Math.min(4, 1 + unreliableCount)
            + smallerCount
            + (isSmaller(changed, smallestSize) ? 1 : 0)
        : Math.min(16, 3 * Math.max(1, groupIds.size()) + unreliableCount);
  }

  private static boolean isSmaller(LegacyFinding finding, int operationCount) {
    return finding.getShapeSize() > 0 && finding.getShapeSize() < operationCount;
  }
}
