package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import isofarm.api.report.CaseSummary;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.replication.BlobHash;
import isofarm.verdict.FindingFacts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A case, a masked case or a pending finding. If 1-minimality turned a finding into a case of
 * another bug, the finding gives two members, usually of different groups.
 */
record GroupMember(FindingRecord finding, boolean masked) {
  private static final int SCHEDULE_ID_DIGIT_COUNT = 16;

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

  @Nullable String getAssignedGroupId() {
    return masked ? finding.assignedMaskedGroupId : finding.assignedGroupId;
  }

  /** Returns a key that is equal for the members which show one form of their group's bug. */
  List<Object> getVariantKey() {
    return findCause()
        .map(cause -> List.<Object>of(masked, cause.getPlainKey(), cause.variant()))
        .orElse(List.of(finding.getSightingKey()));
  }

  /**
   * Identifies the case, or else the reduced schedule or the history, with its drawn settings. A
   * checkpoint does not change it, or every step of a shrink would need replays of its own.
   */
  String computeScheduleId() {
    List<String> values = finding.listDrawnValues();
    String id = getSchedule().hash().substring(0, SCHEDULE_ID_DIGIT_COUNT);
    return values.isEmpty()
        ? id
        : BlobHash.computeHash((id + values).getBytes(StandardCharsets.UTF_8))
            .hex()
            .substring(0, SCHEDULE_ID_DIGIT_COUNT);
  }

  private ScheduleRef getSchedule() {
    return isCase()
        ? getCase().schedule()
        : Objects.requireNonNullElse(finding.reduced, finding.upload.history());
  }

  /** Returns the counted replays on the member's own build, unless no replay has failed there. */
  Optional<ReplayCounts> findOwnReplays() {
    if (isCase()) {
      return Optional.of(getCase().replays().selectIndependentCounts());
    }
    if (finding.reduced != null || finding.checkpoint != null) {
      return Optional.of(new ReplayCounts(0, 0));
    }
    return Optional.ofNullable(finding.confirmation)
        .map(TaskResult.Replayed::replays)
        .filter(counts -> counts.hits() > 0)
        .map(ReplayCounts::selectIndependentCounts);
  }

  /** {@code isDeleted} also stands for a member that is not retested. */
  FindingFacts describeFacts(FarmState state, @Nullable String successorId, boolean isDeleted) {
    Optional<Cause> cause = findClassifiedCause();
    String keySuffix = cause.map(each -> GroupRules.getKeySuffix(state, this, each)).orElse("");
    Optional<String> raceKind = cause.flatMap(Cause::findRaceKind);
    return new FindingFacts(
        getId(),
        computeScheduleId(),
        state.getCampaign(finding).header.index(),
        getAnomaly(),
        finding.getSightingKey(),
        cause.map(each -> each.getPlainKey() + keySuffix).orElse(null),
        raceKind.map(kind -> kind + keySuffix).orElse(null),
        cause.map(Cause::variant).orElse(""),
        dependsOnTiming(),
        successorId,
        isDeleted,
        isConverted());
  }

  /** See {@link FindingFacts#isConverted}. */
  boolean isConverted() {
    return Boolean.FALSE.equals(finding.upload.history().hasFaultOrSeed())
        && Boolean.TRUE.equals(getSchedule().hasFaultOrSeed())
        && findClassifiedCause().flatMap(Cause::findRaceKind).isPresent();
  }

  private Optional<Cause> findClassifiedCause() {
    return findCause().filter(each -> !each.key().isEmpty() && !finding.hasUnclassifiedCase());
  }

  boolean dependsOnTiming() {
    String key = findClassifiedCause().map(Cause::getPlainKey).orElse("");
    return finding.getSightingKey().contains(Fingerprint.RACE_PREFIX)
        || key.contains("race")
        || key.contains("sleep")
        || key.contains("unreachable-node")
        || Objects.requireNonNullElseGet(getSchedule().hasFaultOrSeed(), () -> mayNeedFault(key));
  }

  /** Before format 5, only the {@code key} of a confirmed anomaly named all its faults. */
  private boolean mayNeedFault(String key) {
    return !finding.upload.origin().target().faults().isEmpty()
        && (key.isEmpty()
            || !isCase()
            || getCase().label() != Label.CONFIRMED
            || ReplayRules.TARGET_FAILURES.contains(getAnomaly())
            || key.contains("fault"));
  }
}
