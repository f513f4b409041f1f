package isofarm.api.report;

import isofarm.api.work.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * The retest of one earlier case.
 *
 * @param result null until the retest has finished
 */
public record RetestSummary(CaseSummary retestedCase, TaskResult.@Nullable Retested result) {}
