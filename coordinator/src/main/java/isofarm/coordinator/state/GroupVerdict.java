package isofarm.coordinator.state;

import isofarm.api.report.GateDecision;
import isofarm.api.report.GroupStatus;
import isofarm.api.work.Verdict;
import isofarm.verdict.Coverage;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import isofarm.verdict.FindingStatus;
import isofarm.verdict.FindingVerdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group in one campaign. It only summarizes the verdicts of its findings.
 *
 * @param verdicts those of the findings that fail or were retested, oldest first; never empty
 */
record GroupVerdict(String id, List<FindingVerdict> verdicts) {
  FindingStatus getWorstStatus() {
    return verdicts.stream()
        .map(FindingVerdict::status)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  boolean isFailing() {
    return getWorstStatus().isFailing();
  }

  GroupStatus computeStatus() {
    return switch (getWorstStatus()) {
      case NEW -> GroupStatus.NEW;
      case REGRESSED -> GroupStatus.REGRESSED;
      case STILL_FAILING -> GroupStatus.STILL_FAILING;
      case ABSENT -> hasFixOfEachVariant() ? GroupStatus.FIXED : GroupStatus.INCONCLUSIVE;
      case FIXED -> GroupStatus.FIXED;
      case LAPSED, ALLOWED -> GroupStatus.LAPSED;
      case NEEDS_RETEST, OTHER_FAILURE, AWAITING_LAPSE, REPRESENTED -> GroupStatus.INCONCLUSIVE;
    };
  }

  Verdict computeVerdict() {
    return switch (getWorstStatus()) {
      case NEW, REGRESSED, STILL_FAILING -> Verdict.REPRODUCED;
      case NEEDS_RETEST, REPRESENTED -> Verdict.UNUSABLE;
      case OTHER_FAILURE -> Verdict.OTHER_FAILURE;
      case AWAITING_LAPSE, LAPSED -> Verdict.UNDECIDABLE;
      case ABSENT, FIXED -> Verdict.ABSENT;
      case ALLOWED -> Verdict.ALLOWED;
    };
  }

  /** Returns true if a failure is introduced, false if none is, and null if that is unknown. */
  @Nullable Boolean decideIntroduced() {
    if (streamFailures().anyMatch(each -> Boolean.TRUE.equals(each.isIntroduced()))) {
      return true;
    }
    return (isFailing() && streamFailures().allMatch(each -> each.isIntroduced() != null))
        ? false
        : null;
  }

  /** Returns whether a muting covers the group, or may do so once its replays exist. */
  boolean isMuted() {
    return isFailing()
        ? streamFailures().allMatch(GroupVerdict::mayBeMuted)
        : verdicts.stream().anyMatch(each -> each.muted().isCovered()) && !hasEndedMuting();
  }

  /** Returns whether a fix has ended a muting, and no later one covers the group. */
  boolean hasEndedMuting() {
    return verdicts.stream().anyMatch(each -> each.muted().reason() == Coverage.Reason.ENDED)
        && !(isFailing() && isMuted());
  }

  /** A finding without a cause awaits the replays on every build with a muting of its type. */
  private static boolean mayBeMuted(FindingVerdict verdict) {
    return verdict.muted().isCovered()
        || (!verdict.muted().isRefuted()
            && verdict.muted().reason() != Coverage.Reason.NEEDS_LISTED_CAUSE
            && verdict.finding().cause() != null);
  }

  /** Returns one decision for each value of {@code --fail-on} that the group does not pass. */
  List<GateDecision> listDecisions() {
    List<GateDecision> decisions = new ArrayList<>();
    for (FailOn failOn : FailOn.values()) {
      FindingVerdict worst =
          Collections.min(verdicts, Comparator.comparing(each -> each.decideExit(failOn)));
      ExitStatus status = worst.decideExit(failOn);
      if (status != ExitStatus.PASSED) {
        decisions.add(new GateDecision(failOn, status, worst.describeReason(failOn)));
      }
    }
    return decisions;
  }

  Stream<FindingVerdict> streamFailures() {
    return verdicts.stream().filter(each -> each.status().isFailing());
  }

  boolean hasStatus(FindingStatus status) {
    return verdicts.stream().anyMatch(each -> each.status() == status);
  }

  /**
   * The builds of a variant's older cases may have expired, which leaves those without a control.
   */
  private boolean hasFixOfEachVariant() {
    return listVariants(FindingStatus.FIXED).containsAll(listVariants(FindingStatus.ABSENT));
  }

  private Set<String> listVariants(FindingStatus status) {
    return verdicts.stream()
        .filter(each -> each.status() == status)
        .map(each -> each.finding().variant())
        .collect(Collectors.toSet());
  }
}
