package isofarm.shrinker.retest;

import com.fasterxml.jackson.annotation.JsonIgnore;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of replaying a case on another build.
 *
 * @param reason one sentence that justifies {@code verdict}
 * @param stored the replays of the stored schedule on the new build
 * @param neighbors the replays of its variants on the new build
 * @param control the replays of the stored schedule on the old build; null if there were none
 * @param reproduction the new build's recording, if it still fails or shows another failure
 * @param undecidable whether no number of replays can decide, so that only fuzzing can
 * @param report the runs of the stored schedule on the new build
 */
public record RetestResult(
    CaseVerdict verdict,
    String reason,
    ReplayCounts stored,
    ReplayCounts neighbors,
    @Nullable ReplayCounts control,
    @Nullable Counterexample reproduction,
    boolean undecidable,
    @JsonIgnore ReplayReport report) {
  /** Returns the result for a case that the present model allows, which is not replayed. */
  public static RetestResult forAllowedCase(String reason) {
    ReplayCounts none = new ReplayCounts(0, 0);
    ReplayReport report =
        new ReplayReport(ReplayReport.Outcome.ABSENT, List.of(), null, List.of(), null, null, null);
    return new RetestResult(CaseVerdict.ABSENT, reason, none, none, null, null, false, report);
  }

  /**
   * Discards the replays of a control that had no hit, if {@code explanation} accounts for that.
   */
  public RetestResult ignorePassingControl(String explanation) {
    if (control == null || control.hits() > 0) {
      return this;
    }
    boolean isAbsent =
        verdict == CaseVerdict.INCONCLUSIVE && report.outcome() == ReplayReport.Outcome.ABSENT;
    return new RetestResult(
        isAbsent ? CaseVerdict.ABSENT : verdict,
        reason + "; " + explanation,
        stored,
        neighbors,
        null,
        reproduction,
        undecidable,
        report);
  }

  /** Returns the result for a build on which the case cannot be replayed. */
  public static RetestResult forUnusableBuild(String reason) {
    ReplayCounts none = new ReplayCounts(0, 0);
    return new RetestResult(
        CaseVerdict.INCONCLUSIVE,
        reason,
        none,
        none,
        null,
        null,
        false,
        ReplayReport.forDoubt(List.of(), reason));
  }
}
