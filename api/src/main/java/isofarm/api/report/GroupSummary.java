package isofarm.api.report;

import isofarm.api.work.Verdict;
import isofarm.verdict.FailOn;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One group, as of one campaign.
 *
 * @param formerIds the groups that were merged into this one, and the provisional ones that it
 *     replaced
 * @param emptiedIds the groups that held one of its findings earlier in the campaign, and now have
 *     none. Links to them lead to this group
 * @param provisional whether it only collects the unreduced findings of one type of failure
 * @param title the failure and what it needs
 * @param verdict the evidence of all the group's findings and retests on this campaign's build. It
 *     is {@code ABSENT} only if every retest is; an unfinished retest counts as {@code UNUSABLE}
 * @param introduced true if a case fails on this build and is absent on the baseline, false if its
 *     cases fail on both, and null if that is unknown or the group does not fail
 * @param decisions one for each value of {@code --fail-on} that the group does not pass
 * @param muted whether a muting covers the group, or may once its replay exists; only for display
 * @param lastGoodBuild the latest build before {@code firstBadBuild} on which the group was absent
 * @param firstBadBuild the first of the latest consecutive builds that showed the group, or the
 *     campaign file's baseline if that has it too
 * @param fixedBuild the first build without the group, if its status is {@code FIXED}
 * @param fixedEarlier whether an earlier campaign has already reported that fix
 * @param sightingCount an estimate: each fingerprint key's sightings are divided like its findings
 * @param caseIds this campaign's cases in the group, best first; may be empty
 * @param maskedCaseIds this campaign's masked cases in the group, best first
 * @param retests the earlier cases that this campaign retests
 * @param pendingIds the group's findings in {@link CampaignReport#pending}
 * @param pendingRetests by finding id, the finished retests of earlier findings without a case
 */
public record GroupSummary(
    String id,
    List<String> formerIds,
    List<String> emptiedIds,
    boolean provisional,
    String anomaly,
    String title,
    String description,
    GroupStatus status,
    Verdict verdict,
    @Nullable Boolean introduced,
    List<GateDecision> decisions,
    boolean muted,
    String note,
    String firstCampaignId,
    @Nullable BuildSummary lastGoodBuild,
    BuildSummary firstBadBuild,
    @Nullable BuildSummary fixedBuild,
    boolean fixedEarlier,
    long sightingCount,
    List<String> caseIds,
    List<String> maskedCaseIds,
    List<RetestSummary> retests,
    List<String> pendingIds,
    Map<String, RetestSummary.Result> pendingRetests) {

  /** Returns the worst decision for the values {@code failOn}; empty if the group passes all. */
  public Optional<GateDecision> findDecision(Collection<FailOn> failOn) {
    return decisions.stream()
        .filter(decision -> failOn.contains(decision.failOn()))
        .min(Comparator.comparing(GateDecision::status));
  }
}
