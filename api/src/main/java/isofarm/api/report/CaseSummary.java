package isofarm.api.report;

import static java.util.Objects.requireNonNullElse;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.ExecutionMode;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One published or masked case.
 *
 * @param id that of the finding that it was shrunk from, with {@link #MASKED_SUFFIX} if masked
 * @param version changes whenever the case's content does
 * @param execution {@code sandbox} or {@code native}
 * @param findingSize the size of the finding's full history
 * @param findingConfirmation the replays of the full history; null until they are done
 * @param confirmedSize the size of the smallest confirmed schedule, if the case itself is flaky
 * @param retainedSize the size of the finding's masked case, if there is one
 * @param maskedBy the groups whose bugs a removal from a masked case shows; otherwise empty
 * @param baseline the result on the baseline of the report's campaign; null if there is none
 */
public record CaseSummary(
    String id,
    String campaignId,
    String group,
    String version,
    String anomaly,
    String signature,
    long seed,
    ExecutionMode execution,
    Label label,
    boolean minimal,
    ReplayCounts replays,
    ScheduleSize size,
    double acknowledgedAfterSeconds,
    double publishedAfterSeconds,
    ScheduleSize findingSize,
    TaskResult.@Nullable Replayed findingConfirmation,
    @Nullable ScheduleSize confirmedSize,
    @Nullable ScheduleSize retainedSize,
    List<String> maskedBy,
    @Nullable BaselineResult baseline) {
  /** A finding can give both a 1-minimal and a masked case. This ends the id of the latter. */
  public static final String MASKED_SUFFIX = "-masked";

  /** Archived reports of earlier releases have no {@code execution}. */
  @Override
  public ExecutionMode execution() {
    return requireNonNullElse(execution, ExecutionMode.NATIVE);
  }

  public static boolean isMaskedId(String caseId) {
    return caseId.endsWith(MASKED_SUFFIX);
  }

  public static String parseFindingId(String caseId) {
    return isMaskedId(caseId)
        ? caseId.substring(0, caseId.length() - MASKED_SUFFIX.length())
        : caseId;
  }

  public boolean isMasked() {
    return isMaskedId(id);
  }

  /** Returns whether the case fails on the report's build and is absent on its baseline. */
  public boolean isIntroduced() {
    return baseline != null && baseline.verdict() == Verdict.ABSENT;
  }
}
