package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.report.CaseSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.CaseRef;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A case, a masked case or a pending finding. If 1-minimality turned a finding into a case of
 * another bug, the finding gives two members, usually of different groups.
 */
record GroupMember(FindingRecord finding, boolean masked) {
  static GroupMember parseId(FarmState state, String id) {
    return new GroupMember(
        state.getFinding(CaseSummary.parseFindingId(id)), CaseSummary.isMaskedId(id));
  }

  static GroupMember fromRetest(FarmState state, RetestRecord retest) {
    return new GroupMember(state.getFinding(retest.task().findingId()), retest.task().retained());
  }

  static List<GroupMember> listMembers(FarmState state, Collection<String> findingIds) {
    List<GroupMember> members = new ArrayList<>();
    for (FindingRecord finding : state.listFindings(findingIds)) {
      members.add(new GroupMember(finding, false));
      if (finding.retained != null) {
        members.add(new GroupMember(finding, true));
      }
    }
    return members;
  }

  String getId() {
    return masked ? finding.id + CaseSummary.MASKED_SUFFIX : finding.id;
  }

  boolean isCase() {
    return finding.publishedCase != null;
  }

  CaseRef getCase() {
    return masked ? requireNonNull(finding.retained) : finding.getCase();
  }

  /** Format 2 did not store the signature of a masked case. */
  String getSignature() {
    String signature = masked ? finding.retainedSignature : finding.caseSignature;
    return signature == null ? finding.upload.signature() : signature;
  }

  /** The checker can name a case differently from its finding. */
  String getAnomaly() {
    return isCase() ? getSignature().split(":", 2)[0] : finding.upload.anomaly();
  }

  Optional<Cause> findCause() {
    return masked ? Optional.ofNullable(finding.cause) : finding.findLatestCause();
  }

  /**
   * Returns whether the member is absent on the baseline of its own campaign. Until its case has
   * been replayed there, the less certain result of its reduction counts.
   */
  boolean isIntroduced(FarmState state) {
    BaselineResult result = state.getCampaign(finding).grouping.baselineResults.get(getId());
    Verdict verdict = result == null ? Verdict.UNUSABLE : result.verdict();
    return verdict == Verdict.ABSENT
        || (verdict != Verdict.REPRODUCED && findCause().filter(Cause::isIntroduced).isPresent());
  }

  /**
   * Returns a key that the members of one campaign share if they belong in one group. Causes of
   * format 1 have none.
   */
  Optional<String> findRouteKey(FarmState state) {
    return findCause()
        .filter(cause -> !cause.key().isEmpty())
        .map(cause -> isIntroduced(state) ? cause.asIntroduced().key() : cause.getPlainKey());
  }
}
