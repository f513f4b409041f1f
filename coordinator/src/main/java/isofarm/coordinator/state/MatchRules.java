package isofarm.coordinator.state;

import isofarm.api.work.Task;
import isofarm.verdict.MatchOutcome;

/** Stores the result of each {@link Task.Match} once. */
final class MatchRules {
  private MatchRules() {}

  static boolean isUnfinished(FarmState state, Task.Match task) {
    return state.findings.containsKey(task.findingId())
        && state.getCampaign(task.campaignId()).grouping.matches.stream()
            .noneMatch(
                row ->
                    row.definitionId().equals(task.definitionId())
                        && Task.Match.sortKeys(row.causeKey(), row.referenceKey())
                            .equals(Task.Match.sortKeys(task.causeKey(), task.referenceKey())));
  }

  static void recordOutcome(FarmState state, Task.Match task, MatchOutcome outcome) {
    if (isUnfinished(state, task)) {
      state
          .getCampaign(task.campaignId())
          .grouping
          .matches
          .add(new MatchRecord(task.definitionId(), task.causeKey(), task.referenceKey(), outcome));
    }
  }
}
