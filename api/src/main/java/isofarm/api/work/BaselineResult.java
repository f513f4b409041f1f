package isofarm.api.work;

import isofarm.history.step.Step;
import org.jspecify.annotations.Nullable;

/**
 * What a case that fails on a campaign's build does on that campaign's baseline.
 *
 * @param build the baseline's reply to BUILD; empty if it is unknown
 * @param reason one sentence that justifies {@code verdict}
 * @param firstDifference null unless the case is absent on the baseline
 */
public record BaselineResult(
    String build, Verdict verdict, String reason, @Nullable Difference firstDifference) {
  /**
   * The first step of a case whose reply or blocking differs between the two builds.
   *
   * @param stepIndex the zero-based index in the case's steps
   * @param baselineStep null if the step could not be released on the baseline
   */
  public record Difference(int stepIndex, @Nullable Step baselineStep) {}
}
