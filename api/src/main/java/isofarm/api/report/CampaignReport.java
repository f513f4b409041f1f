package isofarm.api.report;

import isofarm.api.campaign.CampaignState;
import java.util.List;

/**
 * Everything known about one campaign.
 *
 * @param groups the groups of this campaign's findings, and the earlier groups that it retests
 * @param cases the cases that this campaign published, in order of publication
 * @param maskedCases the cases that are as small as their own bug allows, but not 1-minimal
 * @param pending the findings without a case: this campaign's, and earlier ones that are still open
 * @param targetFailures crashes and hangs, grouped by cause; a bounded list
 * @param progress a bounded series that covers the whole campaign
 */
public record CampaignReport(
    CampaignSummary summary,
    List<GroupSummary> groups,
    List<CaseSummary> cases,
    List<CaseSummary> maskedCases,
    List<FindingSummary> pending,
    List<TargetFailureSummary> targetFailures,
    List<ProgressSample> progress) {
  /** Returns this report as one that no quorum has confirmed. Its verdict is never a pass. */
  public CampaignReport markIncomplete() {
    return new CampaignReport(
        summary.replaceState(CampaignState.INCOMPLETE),
        groups,
        cases,
        maskedCases,
        pending,
        targetFailures,
        progress);
  }
}
