package isofarm.verdict;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the gate concludes about one finding. The coverages of a finding that does not fail are
 * those that it would have if it failed.
 *
 * @param hasPassedBefore whether it failed, and then passed on a build before the tested one
 */
public record FindingVerdict(
    FindingFacts finding,
    FindingStatus status,
    boolean hasPassedBefore,
    Coverage muted,
    Coverage accepted,
    Coverage reported) {

  FindingVerdict withStatus(FindingStatus newStatus) {
    return new FindingVerdict(finding, newStatus, hasPassedBefore, muted, accepted, reported);
  }

  /** Returns the report's {@code introduced}: null if it does not fail or was not compared. */
  public @Nullable Boolean isIntroduced() {
    if (!status.isFailing()) {
      return null;
    }
    if (accepted.isRefuted()) {
      return true;
    }
    boolean isOnFirstBuild =
        accepted.reason() == Coverage.Reason.NEEDS_ACCEPTANCE && accepted.waiver() != null;
    return (accepted.isCovered() || isOnFirstBuild) ? false : null;
  }

  /** Returns whether a reduction of this finding can change the exit code. */
  public boolean needsReduction() {
    return status.isFailing()
        && Stream.of(muted, accepted, reported)
            .anyMatch(each -> each.reason() == Coverage.Reason.NEEDS_REDUCTION);
  }

  /** Returns the coverage that counts for {@code failOn}. */
  public Coverage getCoverage(FailOn failOn) {
    return switch (failOn) {
      case ANY -> muted;
      case INTRODUCED -> muted.chooseBetter(accepted);
      case NEW, REGRESSED -> muted.chooseBetter(reported);
    };
  }

  /** Returns what this finding contributes to the exit code. */
  public ExitStatus decideExit(FailOn failOn) {
    Coverage coverage = getCoverage(failOn);
    return switch (status) {
      case NEW, REGRESSED, STILL_FAILING -> {
        if (coverage.isCovered() || failOn == (hasPassedBefore ? FailOn.NEW : FailOn.REGRESSED)) {
          yield ExitStatus.PASSED;
        }
        yield coverage.isRefuted() ? ExitStatus.FAILED : ExitStatus.INCONCLUSIVE;
      }
      case NEEDS_RETEST -> muted.isCovered() ? ExitStatus.PASSED : ExitStatus.INCONCLUSIVE;
      // The other failure is stored as a finding of its own.
      case AWAITING_LAPSE, OTHER_FAILURE ->
          coverage.isCovered() ? ExitStatus.PASSED : ExitStatus.INCONCLUSIVE;
      case ABSENT, FIXED, LAPSED, ALLOWED, REPRESENTED -> ExitStatus.PASSED;
    };
  }

  /** Returns the reason for {@link #decideExit}, as a clause about the finding. */
  public String describeReason(FailOn failOn) {
    return switch (status) {
      case NEW, REGRESSED, STILL_FAILING -> getCoverage(failOn).reason().getDescription();
      case NEEDS_RETEST -> "its retest gave no evidence or did not finish";
      case OTHER_FAILURE -> "its retest gave another failure, and a lapse needs more fuzzing";
      case AWAITING_LAPSE -> "replay cannot decide it, and a lapse needs more fuzzing";
      case ABSENT, FIXED, LAPSED, ALLOWED, REPRESENTED -> "it does not fail";
    };
  }
}
