package isofarm.coordinator.state;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.finding.Shape;
import isofarm.api.report.FindingState;
import isofarm.api.work.Task;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Label;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The grow-only set of findings (P1) and their best-so-far registers (P5). */
final class FindingRules {
  private static final int REDUCED_QUOTA = 1;
  private static final int MAX_REDUCED_QUOTA = 4;
  private static final int UNREDUCED_QUOTA = 3;
  private static final int MAX_UNREDUCED_QUOTA = 16;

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
    campaign.findingIds.add(id);
    campaign.counters.uploadedBytes += upload.byteCount();
    if (campaign.counters.build.isEmpty()) {
      campaign.counters.build = upload.origin().build();
    }
    campaign
        .shapes
        .computeIfAbsent(upload.shape().key(), unused -> new ShapeRecord())
        .findingIds
        .add(id);
    queueWithinQuota(state, campaign, upload.shape());
    if (finding.state == FindingState.QUEUED) {
      CampaignRules.reopenForLateFinding(state, campaign);
    }
    return id;
  }

  /**
   * Returns how many findings of a shape are requested and shrunk. Each finding that gave no
   * reliable case raises the quota, and so does each further group that an unreduced shape turned
   * out to contain, and each sighting that triage reduced further than all before it.
   */
  static int computeQuota(FarmState state, CampaignRecord campaign, Shape shape) {
    int unreliableCount = 0;
    Set<String> groupIds = new HashSet<>();
    int smallerCount = 0;
    int smallestSize = 0;
    for (FindingRecord finding : listFindings(state, campaign, shape)) {
      int size = finding.upload.shape().operationCount();
      if (smallestSize == 0 || isSmaller(size, smallestSize)) {
        smallerCount += smallestSize == 0 ? 0 : 1;
        smallestSize = size;
      }
      if (finding.publishedCase != null && finding.publishedCase.label() != Label.FLAKY) {
        groupIds.add(finding.groupId);
      } else if (!finding.isShrinkUnfinished() && finding.state != FindingState.DUPLICATE) {
        unreliableCount++;
      }
    }
    smallerCount += isSmaller(shape.operationCount(), smallestSize) ? 1 : 0;
    return shape.reduced()
        ? Math.min(MAX_REDUCED_QUOTA, REDUCED_QUOTA + unreliableCount) + smallerCount
        : Math.min(
            MAX_UNREDUCED_QUOTA, UNREDUCED_QUOTA * Math.max(1, groupIds.size()) + unreliableCount);
  }

  private static boolean isSmaller(int operationCount, int otherCount) {
    return operationCount > 0 && operationCount < otherCount;
  }

  static List<FindingRecord> listFindings(FarmState state, CampaignRecord campaign, Shape shape) {
    ShapeRecord shapeRecord = campaign.shapes.get(shape.key());
    return shapeRecord == null ? List.of() : state.listFindings(shapeRecord.findingIds);
  }

  /** After publication the case is final, and a late checkpoint changes nothing. */
  static ScheduleSize saveCheckpoint(FarmState state, Command.SaveCheckpoint checkpoint) {
    FindingRecord finding = state.getFinding(checkpoint.findingId());
    if (finding.state != FindingState.PUBLISHED) {
      int previousCount = finding.checkpointCount;
      finding.offerCheckpoint(checkpoint.schedule(), checkpoint.taskId());
      Lease lease = state.leases.get(checkpoint.taskId());
      if (lease != null && finding.checkpointCount > previousCount) {
        lease.hasStoredCheckpoint = true;
      }
      if (checkpoint.confirmation() != null) {
        finding.offerConfirmed(
            new CaseRef(checkpoint.schedule(), Label.CONFIRMED, checkpoint.confirmation(), false));
      }
    }
    return finding.getBestSchedule().size();
  }

  static void recordCase(FarmState state, Task.Shrink task, Outcome.Shrunk result) {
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
    }
    if (isOvertaken) {
      // An earlier holder saved a smaller schedule that this shrink never saw.
      queueShrink(campaign, finding);
    } else if (!shrunkCase.minimal()) {
      endShrink(state, finding, FindingState.NOT_MINIMAL);
    } else {
      finding.publishedCase = shrunkCase;
      finding.caseSignature = result.signature();
      finding.publishedAfterSeconds = campaign.getElapsedSeconds(state.getNow());
      finding.publishedAt = state.clock.getWallTime();
      campaign.caseIds.add(finding.id);
      campaign.publishedGroups.add(finding.getPredictedGroup());
      GroupRules.assignGroup(state, campaign, finding, result.groupKey());
      endShrink(state, finding, FindingState.PUBLISHED);
    }
  }

  static void endShrink(FarmState state, FindingRecord finding, FindingState endState) {
    CampaignRecord campaign = state.getCampaign(finding.upload.campaignId());
    finding.state = endState;
    if (endState != FindingState.FAILED) {
      campaign.queueTask(new Task.Confirm(0, campaign.getId(), finding.id));
    }
    queueWithinQuota(state, campaign, finding.upload.shape());
  }

  static void requeueFailedShrinks(FarmState state, CampaignRecord campaign) {
    for (FindingRecord finding : state.listFindings(campaign.findingIds)) {
      if (finding.state == FindingState.FAILED) {
        finding.failureCause = null;
        queueShrink(campaign, finding);
      }
    }
  }

  static void deleteFinding(FarmState state, String id) {
    FindingRecord finding = state.getFinding(id);
    Predicate<Job> usesFinding = job -> id.equals(job.getFindingId());
    for (Lease lease : List.copyOf(state.leases.values())) {
      if (usesFinding.test(lease.grant.job())) {
        LeaseRules.endLease(state, lease);
      }
    }
    for (CampaignRecord campaign : state.campaigns) {
      campaign.jobs.removeJobs(usesFinding);
      campaign.retests.remove(id);
    }
    CampaignRecord owner = state.getCampaign(finding.upload.campaignId());
    owner.findingIds.remove(id);
    owner.caseIds.remove(id);
    owner.getShape(finding).findingIds.remove(id);
    if (finding.publishedCase != null) {
      GroupRules.removeCase(state, finding);
    }
    state.findings.remove(id);
    queueWithinQuota(state, owner, finding.upload.shape());
  }

  private static void queueWithinQuota(FarmState state, CampaignRecord campaign, Shape shape) {
    listFindings(state, campaign, shape).stream()
        .limit(computeQuota(state, campaign, shape))
        .filter(finding -> finding.state == FindingState.DUPLICATE)
        .forEachOrdered(finding -> queueShrink(campaign, finding));
  }

  private static void queueShrink(CampaignRecord campaign, FindingRecord finding) {
    finding.state = FindingState.QUEUED;
    campaign.queueTask(new Task.Shrink(0, campaign.getId(), finding.id, false));
  }
}
