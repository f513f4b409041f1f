package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A retest of formats 2 to 4; see {@link Format4Rules}.
 *
 * @param result null until the retest has finished
 */
record RetestRecord(Task.Retest task, TaskResult.@Nullable Retested result) {
  Verdict getVerdict() {
    return result == null ? Verdict.UNUSABLE : result.verdict();
  }

  /** Returns the finding that holds the reproduction, unless it has been deleted. */
  Optional<FindingRecord> findSuccessor(FarmState state) {
    return findUpload(state, Verdict.REPRODUCED);
  }

  /** Returns the finding that the retest uploaded, if its result is {@code verdict}. */
  Optional<FindingRecord> findUpload(FarmState state, Verdict verdict) {
    return Optional.ofNullable(result)
        .filter(each -> each.verdict() == verdict)
        .map(TaskResult.Retested::findingId)
        .map(state.findings::get)
        .filter(finding -> finding.upload.campaignId().equals(task.campaignId()));
  }
}
