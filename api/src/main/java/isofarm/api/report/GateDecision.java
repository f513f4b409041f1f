package isofarm.api.report;

import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;

/**
 * Why a group does not pass one value of {@code --fail-on}.
 *
 * @param status {@code FAILED} or {@code INCONCLUSIVE}
 * @param reason a clause about the group, without a final period
 */
public record GateDecision(FailOn failOn, ExitStatus status, String reason) {}
