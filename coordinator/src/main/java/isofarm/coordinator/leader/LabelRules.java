package isofarm.coordinator.leader;

import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;

/** Refuses the label {@code confirmed} without a cycle (P2) or without 9 hits in 10 (P3). */
final class LabelRules {
  private static final int FINDING_RUN_COUNT = 10;
  private static final int CASE_RUN_COUNT = 20;

  private LabelRules() {}

  static void validateFindingLabel(Label label, ReplayCounts replays, boolean isConfirmable) {
    validateLabel(label, replays, isConfirmable, FINDING_RUN_COUNT);
  }

  /** Replays of one sandbox seed need no more runs than the promise names. */
  static void validateCaseLabel(Label label, ReplayCounts replays, boolean isConfirmable) {
    validateLabel(
        label,
        replays,
        isConfirmable,
        replays.neighborhood() == null ? CASE_RUN_COUNT : FINDING_RUN_COUNT);
  }

  private static void validateLabel(
      Label label, ReplayCounts replays, boolean isConfirmable, int minRunCount) {
    Inputs.require(
        replays.hits() >= 0 && replays.hits() <= replays.runs(), "hits must be 0 to runs");
    if (label == Label.CONFIRMED) {
      Inputs.require(isConfirmable, "the label confirmed needs a cycle of read and write edges");
      Inputs.require(
          replays.runs() >= minRunCount && 10L * replays.hits() >= 9L * replays.runs(),
          "the label confirmed needs 9 hits in 10 over at least %d runs, got %d of %d"
              .formatted(minRunCount, replays.hits(), replays.runs()));
    }
  }
}
