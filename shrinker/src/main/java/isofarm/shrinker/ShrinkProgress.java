package isofarm.shrinker;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import isofarm.shrinker.trial.ReplayCost;

/**
 * The state of a running shrink.
 *
 * @param operationCount the size of the smallest schedule that has reproduced the anomaly
 */
public record ShrinkProgress(Stage stage, int operationCount, ReplayCost cost) {
  /** The stages in their usual order; a shrink can return to an earlier one. */
  public enum Stage {
    REDUCING,
    SIMPLIFYING,
    STABILIZING,
    CONFIRMING,
    CHECKING_MINIMALITY,
    GROUPING;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }
}
