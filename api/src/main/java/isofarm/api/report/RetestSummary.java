package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/**
 * The retest of one earlier case.
 *
 * @param retained whether the case's retained larger schedule was replayed instead of the case
 * @param result null until the retest has finished
 */
public record RetestSummary(CaseSummary retestedCase, boolean retained, @Nullable Result result) {
  /**
   * A finished retest.
   *
   * @param reason one sentence that justifies {@code verdict}
   * @param controlReplays null if no control was replayed
   */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonTypeName("retested")
  public record Result(
      CaseVerdict verdict,
      String reason,
      ReplayCounts replays,
      @Nullable ReplayCounts controlReplays) {}
}
