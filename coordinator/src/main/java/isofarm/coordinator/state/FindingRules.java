package isofarm.coordinator.state;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.CaseSummary;
import isofarm.api.work.Task;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Label;
import java.util.List;

/** The grow-only set of findings (P1) and their best-so-far registers (P5). */
final class FindingRules {
  private FindingRules() {}

  static String addFinding(FarmState state, Command.AddFinding upload) {
    CampaignRecord campaign = state.getCampaign(upload.campaignId());
    String id = FindingRecord.computeId(campaign.getId(), upload.history().hash());
    if (state.findings.containsKey(id)) {
      return id;
    }
    FindingRecord finding = new FindingRecord(id, upload);
    finding.acknowledgedAfterSeconds = campaign.getElapsedSeconds(state.getNow());
    finding.acknowledgedAt = state.clock.getWallTime();
    state.findings.put(id, finding);
    state.deletedFindingIds.remove(id);
    ArchiveRules.markUnarchived(state, finding);
    campaign.deletedFindings.removeIf(
        deleted -> CaseSummary.parseFindingId(deleted.facts().id()).equals(id));
    countFinding(campaign, finding);
    if (campaign.counters.build.isEmpty()) {
      campaign.counters.build = upload.origin().build();
    }
    if (upload.reduction() != null) {
      saveReduction(state, finding, upload.reduction());
    }
    campaign.markChanged(finding.id);
    state.invalidateGates(campaign);
    return id;
  }

  static void countFinding(CampaignRecord campaign, FindingRecord finding) {
    campaign.findingIds.add(finding.id);
    campaign.sightings.addFinding(finding.upload.fingerprint().key());
    campaign.counters.uploadedBytes += finding.upload.byteCount();
  }

  /** After publication the case is final, and a late checkpoint changes nothing. */
  static ScheduleSize saveCheckpoint(FarmState state, Command.SaveCheckpoint checkpoint) {
    FindingRecord finding = state.getFinding(checkpoint.findingId());
    if (finding.publishedCase == null) {
      CampaignRecord campaign = state.getCampaign(finding);
      ArchiveRules.markUnarchived(state, finding);
      int previousCount = finding.checkpointCount;
      finding.offerCheckpoint(checkpoint.schedule(), checkpoint.taskId());
      Lease lease = state.leases.get(checkpoint.taskId());
      if (lease != null && finding.checkpointCount > previousCount) {
        // A job that advances outlasts any number of failed attempts (P5).
        campaign.getJob(lease.getTask().getJobId()).resetFailures();
      }
      if (checkpoint.confirmation() != null) {
        finding.offerConfirmed(
            new CaseRef(checkpoint.schedule(), Label.CONFIRMED, checkpoint.confirmation(), false));
      }
      campaign.markChanged(finding.id);
      if (previousCount == 0) {
        state.invalidateGates(campaign);
      }
    }
    return finding.getBestSchedule().size();
  }

  static void recordReduction(FarmState state, Task.Reduce task, Outcome.Reduced result) {
    FindingRecord finding = state.getFinding(task.findingId());
    finding.reduceMissCount = task.missCount();
    saveReduction(state, finding, result);
  }

  private static void saveReduction(
      FarmState state, FindingRecord finding, Outcome.Reduced result) {
    finding.reduced = result.schedule();
    finding.cause = result.cause();
    GroupRules.recordCause(state, state.getCampaign(finding), finding);
  }

  /** Records the result of a publish task, and ends its lease. */
  static void recordCase(FarmState state, Lease lease, Outcome.Shrunk result) {
    Task.Publish task = (Task.Publish) lease.getTask();
    FindingRecord finding = state.getFinding(task.findingId());
    CampaignRecord campaign = state.getCampaign(task.campaignId());
    CaseRef shrunkCase = result.shrunkCase();
    boolean isOvertaken =
        finding.checkpointTaskId != task.taskId()
            && finding.getBestSchedule().isSmallerThan(shrunkCase.schedule());
    finding.offerCheckpoint(shrunkCase.schedule(), task.taskId());
    finding.offerConfirmed(shrunkCase);
    if (result.smallestConfirmed() != null) {
      finding.offerConfirmed(result.smallestConfirmed());
      // The reliable schedule of a failure without a cycle is only witnessed.
      if (finding.smallestConfirmed == null
          && result.smallestConfirmed().label() == Label.WITNESSED
          && !state.isEntryBeforeFormat4()) {
        finding.smallestConfirmed = result.smallestConfirmed();
      }
    }
    if (isOvertaken) {
      // Another holder saved a smaller schedule that this task never saw.
      LeaseRules.revokeLease(state, lease, null);
    } else if (!shrunkCase.minimal()) {
      LeaseRules.recordMiss(state, lease, true, null);
    } else {
      finding.publishedCase = shrunkCase;
      finding.caseSignature = result.signature();
      finding.caseCause = result.cause();
      finding.retained = result.retained();
      finding.retainedSignature = result.retainedSignature();
      finding.publishedAfterSeconds = campaign.getElapsedSeconds(state.getNow());
      finding.publishedAt = state.clock.getWallTime();
      campaign.caseIds.add(finding.id);
      // A later campaign may be retesting the finding.
      state.listActiveCampaigns().forEach(each -> each.markChanged(finding.id));
      GroupRules.recordCase(state, campaign, finding);
      LeaseRules.completeJob(state, task);
    }
  }

  /**
   * Deletes a finding. If it was the last of its key, later sightings of that key count as lost.
   */
  static void deleteAndReleaseKey(FarmState state, String id) {
    FindingRecord finding = state.getFinding(id);
    CampaignRecord owner = state.getCampaign(finding);
    String key = finding.upload.fingerprint().key();
    deleteFinding(state, id);
    if (state.listFindings(owner.findingIds).stream()
        .noneMatch(other -> other.upload.fingerprint().key().equals(key))) {
      owner.sightings.markDeleted(key);
    }
  }

  static void deleteFinding(FarmState state, String id) {
    FindingRecord finding = state.getFinding(id);
    for (Lease lease : List.copyOf(state.leases.values())) {
      if (lease.getTask() instanceof Task.FindingTask task && task.findingId().equals(id)) {
        LeaseRules.completeJob(state, task);
      }
    }
    CampaignRecord owner = state.getCampaign(finding);
    owner.jobs.remove(Task.Reduce.formatJobId(id));
    owner.jobs.remove(Task.Publish.formatJobId(id));
    owner.findingIds.remove(id);
    owner.caseIds.remove(id);
    if (state.isEntryBeforeFormat5()) {
      Format4Rules.removeRetests(state, finding);
    } else {
      for (GroupMember member : GroupMember.listMembers(state, List.of(id))) {
        owner.deletedFindings.add(
            new DeletedFinding(
                member.describeFacts(state, null, /* isDeleted= */ true),
                GroupRules.getGroupId(state, member),
                member.findOwnReplays().orElse(null)));
      }
    }
    state.findings.remove(id);
  }
}
