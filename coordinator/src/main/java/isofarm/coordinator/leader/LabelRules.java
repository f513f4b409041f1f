package isofarm.coordinator.leader;

import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;

/** Refuses the label {@code confirmed} without a cycle (P2) or without enough hits (P3). */
final class LabelRules {
  private static final int FINDING_RUN_COUNT = 10;
  private static final int CASE_RUN_COUNT = 20;

  private LabelRules() {}

  static void validateFindingLabel(Label label, ReplayCounts replays, boolean isConfirmable) {
    validateLabel(
        label, replays, isConfirmable, hasNineInTen(replays, FINDING_RUN_COUNT), "9 of 10");
  }

  static void validateCaseLabel(Label label, ReplayCounts replays, boolean isConfirmable) {
    boolean hasEnoughHits =
        (replays.runs() >= CASE_RUN_COUNT && replays.hits() == replays.runs())
            || hasNineInTen(replays, 2 * CASE_RUN_COUNT);
    validateLabel(label, replays, isConfirmable, hasEnoughHits, "20 of 20 or 36 of 40");
  }

  private static boolean hasNineInTen(ReplayCounts replays, int minRunCount) {
    return replays.runs() >= minRunCount && 10L * replays.hits() >= 9L * replays.runs();
  }

  private static void validateLabel(
      Label label,
      ReplayCounts replays,
      boolean isConfirmable,
      boolean hasEnoughHits,
      String rule) {
    Inputs.require(
        replays.hits() >= 0 && replays.hits() <= replays.runs(), "hits must be 0 to runs");
    if (label == Label.CONFIRMED) {
      Inputs.require(isConfirmable, "the label confirmed needs a cycle of read and write edges");
      Inputs.require(
          hasEnoughHits,
          "the label confirmed needs "
              + rule
              + " hits, got "
              + replays.hits()
              + " of "
              + replays.runs());
    }
  }
}
