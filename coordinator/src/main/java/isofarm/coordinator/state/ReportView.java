package isofarm.coordinator.state;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.FindingTimes;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.RetestSummary;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.report.TargetFailureSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.config.Campaign;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Converts the state to the wire records of reports and status. */
public final class ReportView {
  private static final int VERSION_DIGIT_COUNT = 12;

  private final FarmState state;

  ReportView(FarmState state) {
    this.state = state;
  }

  /** Returns every campaign, newest first. */
  public List<CampaignSummary> listCampaigns() {
    List<CampaignSummary> summaries = new ArrayList<>();
    state.campaigns.forEach(campaign -> summaries.add(summarizeCampaign(campaign)));
    Collections.reverse(summaries);
    return summaries;
  }

  public List<WorkerSummary> listWorkers() {
    List<CampaignRecord> campaigns = state.listActiveCampaigns();
    return state.workers.values().stream()
        .map(worker -> summarizeWorker(worker, campaigns))
        .toList();
  }

  public CampaignReport getReport(String campaignId) {
    CampaignRecord campaign = state.getCampaign(campaignId);
    return new CampaignReport(
        summarizeCampaign(campaign),
        listGroups(campaign),
        state.listFindings(campaign.caseIds).stream().map(ReportView::summarizeCase).toList(),
        state.listFindings(campaign.findingIds).stream()
            .filter(
                finding ->
                    finding.state != FindingState.PUBLISHED
                        && finding.state != FindingState.DUPLICATE)
            .map(ReportView::summarizeFinding)
            .toList(),
        listTargetFailures(campaign.counters.crashes.entries),
        campaign.counters.listSamples(
            campaign.getElapsedSeconds(state.getNow()), campaign.caseIds.size()));
  }

  public List<FindingSummary> listFindings(String campaignId) {
    return state.listFindings(state.getCampaign(campaignId).findingIds).stream()
        .map(ReportView::summarizeFinding)
        .toList();
  }

  public SeedLedgerReport getSeeds(String campaignId) {
    return SeedAccounting.listSeeds(state, state.getCampaign(campaignId));
  }

  private CampaignSummary summarizeCampaign(CampaignRecord campaign) {
    Campaign settings = campaign.getCampaign();
    return new CampaignSummary(
        campaign.getId(),
        settings.name(),
        campaign.state,
        campaign.counters.build,
        campaign.header.submission().bundleHash(),
        settings.isolation(),
        settings.model(),
        campaign.header.submittedAt(),
        campaign.startedAt,
        campaign.endedAt,
        settings.duration(),
        settings.deadline(),
        campaign.getElapsedSeconds(state.getNow()),
        summarizeTotals(campaign),
        SeedAccounting.countSeeds(campaign),
        campaign.findingIds.size(),
        campaign.caseIds.size(),
        campaign.jobs.countLeased(TaskKind.FUZZ),
        campaign.jobs.countUnfinishedReplays(),
        campaign.failure);
  }

  private CampaignTotals summarizeTotals(CampaignRecord campaign) {
    CampaignCounters counters = campaign.counters;
    long fuzzEndMillis = Math.min(state.getNow(), campaign.fuzzEndMillis);
    return new CampaignTotals(
        counters.seedCount,
        counters.seedCount - campaign.seeds.completedCount,
        counters.statistics,
        counters.sightingCount,
        counters.skippedSightingCount,
        counters.crashes.totalCount,
        counters.uploadedBytes,
        (fuzzEndMillis - campaign.startMillis) / 1000.0);
  }

  private List<GroupSummary> listGroups(CampaignRecord campaign) {
    return Stream.concat(campaign.caseIds.stream(), campaign.retests.keySet().stream())
        .map(caseId -> state.getFinding(caseId).groupId)
        .distinct()
        .map(groupId -> summarizeGroup(campaign, state.getGroup(groupId)))
        .sorted(Comparator.comparing(GroupSummary::status))
        .toList();
  }

  private GroupSummary summarizeGroup(CampaignRecord campaign, GroupRecord group) {
    List<FindingRecord> allCases = state.listFindings(group.caseIds);
    List<FindingRecord> ownCases =
        allCases.stream()
            .filter(finding -> finding.upload.campaignId().equals(campaign.getId()))
            .sorted(
                Comparator.comparing(
                        (FindingRecord finding) -> finding.getCase().label() == Label.FLAKY)
                    .thenComparing(finding -> finding.getCase().label())
                    .thenComparing(finding -> finding.getCase().schedule().size()))
            .toList();
    List<RetestSummary> retests = new ArrayList<>();
    for (FindingRecord finding : allCases) {
      CampaignRecord.RetestEntry entry = campaign.retests.get(finding.id);
      if (entry != null) {
        retests.add(new RetestSummary(summarizeCase(finding), entry.result()));
      }
    }
    return new GroupSummary(
        group.id,
        allCases.get(0).getCaseAnomaly(),
        RetestRules.computeStatus(state, campaign, group),
        group.muted,
        group.note,
        RetestRules.findFirstCampaign(state, group),
        ownCases.stream()
            .map(campaign::getShape)
            .distinct()
            .mapToLong(shape -> shape.findingIds.size() + shape.offerCount)
            .sum(),
        ownCases.stream().map(finding -> finding.id).toList(),
        retests);
  }

  private static CaseSummary summarizeCase(FindingRecord finding) {
    CaseRef published = finding.getCase();
    CaseRef confirmed = published.label() == Label.FLAKY ? finding.smallestConfirmed : null;
    return new CaseSummary(
        finding.id,
        finding.upload.campaignId(),
        finding.groupId,
        formatVersion(published.schedule()) + "-" + finding.groupId,
        finding.getCaseAnomaly(),
        finding.caseSignature,
        finding.upload.origin().seed(),
        published.label(),
        published.minimal(),
        published.replays(),
        published.schedule().size(),
        finding.acknowledgedAfterSeconds,
        finding.publishedAfterSeconds,
        finding.upload.history().size(),
        finding.confirmation,
        confirmed == null ? null : confirmed.schedule().size());
  }

  private static FindingSummary summarizeFinding(FindingRecord finding) {
    return new FindingSummary(
        finding.id,
        finding.upload.campaignId(),
        finding.state,
        finding.upload.anomaly(),
        finding.upload.signature(),
        finding.upload.origin().seed(),
        finding.upload.history().hash(),
        finding.upload.history().size(),
        finding.getBestSchedule().size(),
        formatVersion(finding.getBestSchedule()),
        finding.checkpointCount,
        finding.acknowledgedAfterSeconds,
        new FindingTimes(finding.upload.sightedAt(), finding.acknowledgedAt, finding.publishedAt),
        finding.confirmation,
        finding.failureCause);
  }

  private static List<TargetFailureSummary> listTargetFailures(List<CrashLog.Entry> entries) {
    List<TargetFailureSummary> summaries = new ArrayList<>();
    for (CrashLog.Entry entry : entries) {
      Outcome.Crash example = entry.example();
      summaries.add(
          new TargetFailureSummary(
              summaries.size(),
              example.cause(),
              entry.count(),
              entry.seed(),
              entry.host(),
              example.log()));
    }
    return summaries;
  }

  private WorkerSummary summarizeWorker(WorkerRecord worker, List<CampaignRecord> campaigns) {
    return new WorkerSummary(
        worker.identity.id(),
        worker.identity.host(),
        worker.identity.slotCount(),
        worker.live,
        (state.getNow() - worker.heardMillis) / 1000.0,
        worker.taskIds.size(),
        worker.seedCount,
        worker.transactionCount,
        worker.fuzzMillis / 1000.0,
        worker.spooledFindingCount,
        worker.diskBytes,
        campaigns.stream()
            .map(campaign -> campaign.setupFailures.get(worker.identity.id()))
            .filter(Objects::nonNull)
            .map(failure -> failure.last().cause())
            .findFirst()
            .orElse(null));
  }

  private static String formatVersion(ScheduleRef schedule) {
    return schedule.hash().substring(0, VERSION_DIGIT_COUNT);
  }
}
