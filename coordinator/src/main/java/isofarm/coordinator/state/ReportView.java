package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.FindingTimes;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.ProgressSample;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.status.WorkerSummary;
import isofarm.api.work.BaselineResult;
import isofarm.config.Campaign;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the state to the wire records of reports and status. */
public final class ReportView {
  private static final int VERSION_DIGIT_COUNT = 12;

  private final FarmState state;
  private final BuildSummaries builds;

  ReportView(FarmState state) {
    this.state = state;
    builds = new BuildSummaries(state);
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
    GroupView view = new GroupView(state, campaign);
    List<GroupSummary> groups = view.listGroups();
    List<CaseSummary> cases = view.listCases(/* masked= */ false);
    List<CaseSummary> maskedCases = view.listCases(/* masked= */ true);
    return new CampaignReport(
        summarizeCampaign(campaign),
        groups,
        cases,
        maskedCases,
        groups.stream()
            .flatMap(group -> state.listFindings(group.pendingIds()).stream())
            .sorted(Comparator.comparing(finding -> finding.acknowledgedAt))
            .map(this::summarizeFinding)
            .toList(),
        TargetFailures.listSummaries(state, campaign),
        listProgress(campaign, Stream.concat(cases.stream(), maskedCases.stream()).toList()),
        new BuildFailures(view.result).listDecisions(),
        view.result.computeWaivedFailureShare());
  }

  private List<ProgressSample> listProgress(CampaignRecord campaign, List<CaseSummary> cases) {
    Map<String, Double> firstSecondsByGroup = new HashMap<>();
    cases.forEach(
        each -> firstSecondsByGroup.merge(each.group(), each.publishedAfterSeconds(), Math::min));
    return campaign
        .counters
        .listSamples(campaign.getElapsedSeconds(state.getNow()), campaign.caseIds.size())
        .stream()
        .map(
            sample ->
                sample.withGroupCount(
                    (int)
                        firstSecondsByGroup.values().stream()
                            .filter(seconds -> seconds <= sample.elapsedSeconds())
                            .count()))
        .toList();
  }

  public List<FindingSummary> listFindings(String campaignId) {
    return state.listFindings(state.getCampaign(campaignId).findingIds).stream()
        .map(this::summarizeFinding)
        .toList();
  }

  public SeedLedgerReport getSeeds(String campaignId) {
    return SeedAccounting.listSeeds(state, state.getCampaign(campaignId));
  }

  private CampaignSummary summarizeCampaign(CampaignRecord campaign) {
    if (campaign.archive != null) {
      return campaign.archive.summary();
    }
    Campaign settings = campaign.getCampaign();
    return new CampaignSummary(
        campaign.getId(),
        settings.name(),
        campaign.state,
        campaign.counters.build,
        builds.describeBuild(campaign).id(),
        campaign.header.submission().bundleHash(),
        settings.isolation(),
        settings.model(),
        settings.target().faults(),
        campaign.header.submittedAt(),
        campaign.startedAt,
        campaign.endedAt,
        settings.duration(),
        settings.seedCount(),
        settings.deadline(),
        campaign.getElapsedSeconds(state.getNow()),
        summarizeTotals(campaign),
        SeedAccounting.countSeeds(campaign),
        campaign.findingIds.size(),
        campaign.caseIds.size(),
        (int) campaign.seeds.countLeased(),
        state.listLeases(campaign).stream().mapToLong(lease -> lease.transactionCount).sum(),
        // Each count evaluates a gate, and a queue can hold thousands of campaigns of one name.
        campaign.startedAt == null
            ? 0
            : (int) PhasePolicy.streamRequiredJobs(state, campaign).count(),
        campaign.failure,
        campaign.shortfall,
        campaign.work.restoreCount,
        campaign.header.submission().failOn());
  }

  private CampaignTotals summarizeTotals(CampaignRecord campaign) {
    CampaignCounters counters = campaign.counters;
    long fuzzEndMillis =
        campaign.state == CampaignState.FUZZING ? state.getNow() : campaign.fuzzEndMillis;
    long endMillis = campaign.state.hasEnded() ? campaign.endMillis : state.getNow();
    return new CampaignTotals(
        counters.seedCount,
        counters.seedCount - campaign.seeds.completedCount,
        counters.statistics,
        campaign.sightings.countAll(),
        campaign.sightings.countSampledOut(),
        campaign.sightings.countLost(),
        campaign.sightings.replayedCount,
        counters.targetFailureCount,
        counters.uploadedBytes,
        (fuzzEndMillis - campaign.startMillis) / 1000.0,
        computeSlotSeconds(campaign),
        findPreviousSlotSeconds(campaign),
        campaign.startedAt == null ? 0 : (endMillis - fuzzEndMillis) / 1000.0,
        counters.sandboxedSeedCount,
        counters.sandboxProblem);
  }

  private double computeSlotSeconds(CampaignRecord campaign) {
    return campaign.archive != null
        ? campaign.archive.summary().totals().fuzzingSlotSeconds()
        : WorkPolicy.computeSlotMillis(state, campaign) / 1000.0;
  }

  /**
   * Returns the slot time of the latest campaign of this name that had finished before this one
   * started.
   */
  private @Nullable Double findPreviousSlotSeconds(CampaignRecord campaign) {
    for (int index = campaign.header.index() - 1; index >= 0; index--) {
      CampaignRecord earlier = state.campaigns.get(index);
      if (earlier.state == CampaignState.FINISHED
          && earlier.endMillis <= campaign.startMillis
          && earlier.getSeriesName().equals(campaign.getSeriesName())) {
        double seconds = computeSlotSeconds(earlier);
        // An archive of format 4 or lower has no slot time.
        return seconds > 0 ? seconds : null;
      }
    }
    return null;
  }

  static CaseSummary summarizeCase(
      FarmState state, GroupMember member, @Nullable BaselineResult baseline) {
    FindingRecord finding = member.finding();
    CaseRef published = member.getCase();
    String groupId = GroupRules.getGroupId(state, member);
    CaseRef confirmed =
        published.label() == Label.FLAKY && !member.masked() ? finding.smallestConfirmed : null;
    return new CaseSummary(
        member.getId(),
        finding.upload.campaignId(),
        groupId,
        formatVersion(published.schedule()) + "-" + groupId,
        member.getAnomaly(),
        member.getSignature(),
        finding.upload.origin().seed(),
        finding.upload.selectOrigin(published.schedule()).target().resolveExecution(),
        published.label(),
        published.minimal(),
        published.replays(),
        published.schedule().size(),
        finding.acknowledgedAfterSeconds,
        finding.publishedAfterSeconds,
        finding.upload.history().size(),
        finding.confirmation,
        confirmed == null ? null : confirmed.schedule().size(),
        finding.retained == null ? null : finding.retained.schedule().size(),
        member.masked()
            ? List.of(GroupRules.getGroupId(state, new GroupMember(finding, false)))
            : List.of(),
        baseline);
  }

  private FindingSummary summarizeFinding(FindingRecord finding) {
    Backlog backlog = state.getBacklog(state.getCampaign(finding));
    return new FindingSummary(
        finding.id,
        finding.upload.campaignId(),
        backlog.getState(finding),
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
        backlog.getFailureCause(finding));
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
