package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.api.campaign.CampaignState;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Cause;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunEvidence;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything known about one campaign.
 *
 * @param groups the groups of this campaign's findings, and the earlier groups that it retests
 * @param cases the cases that this campaign published, in order of publication
 * @param maskedCases the cases that are as small as their own bug allows, but not 1-minimal
 * @param pending the findings without a case: this campaign's, and earlier ones that are still open
 * @param targetFailures crashes and hangs, grouped by cause; a bounded list
 * @param progress a bounded series that covers the whole campaign
 * @param buildDecisions like {@link GroupSummary#decisions}, for the build's failures that no group
 *     has, such as deleted findings
 * @param waivedFailureShare the highest share of runs that a crash or a hang has ended in a
 *     campaign on which a muting or the acceptance is based
 */
public record CampaignReport(
    CampaignSummary summary,
    List<GroupSummary> groups,
    List<CaseSummary> cases,
    List<CaseSummary> maskedCases,
    List<FindingSummary> pending,
    List<TargetFailureSummary> targetFailures,
    List<ProgressSample> progress,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<GateDecision> buildDecisions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) double waivedFailureShare) {
  /**
   * Returns the strongest models that held. They are unknown without a recorded run, or if no such
   * run shows the anomaly of a failing group, which a retest or an abandoned seed has found.
   */
  public Optional<List<ConsistencyModel>> findStrongestModels() {
    RunEvidence evidence = summary.totals().statistics().evidence();
    boolean hasAnomaly =
        groups.stream()
            .anyMatch(
                group ->
                    group.status().isFailing()
                        && !TargetFailure.FATAL_NAMES.contains(group.anomaly())
                        && !group.anomaly().equals(TargetFailure.ErrorReply.NAME));
    return evidence.effectiveCounts().isEmpty()
            || (hasAnomaly && !evidence.violatedModels().contains(summary.model()))
        ? Optional.empty()
        : Optional.of(
            evidence
                .addEvidence(new RunEvidence(Map.of(), listModelsOfLosses(), Map.of()))
                .listStrongestModels());
  }

  /** A run sees a lost commit as a stale read, and only its classification proves the loss. */
  private List<ConsistencyModel> listModelsOfLosses() {
    List<ConsistencyModel> models = List.of(ConsistencyModel.values());
    return models.stream()
        .filter(
            weakest ->
                groups.stream()
                    .filter(group -> group.status().isFailing())
                    .anyMatch(group -> group.description().contains(Cause.describeLoss(weakest))))
        .flatMap(weakest -> models.stream().filter(model -> model.implies(weakest)))
        .toList();
  }

  /** Returns this report as one that no quorum has confirmed. Its verdict is never a pass. */
  public CampaignReport markIncomplete() {
    return new CampaignReport(
        summary.replaceState(CampaignState.INCOMPLETE),
        groups,
        cases,
        maskedCases,
        pending,
        targetFailures,
        progress,
        buildDecisions,
        waivedFailureShare);
  }
}
