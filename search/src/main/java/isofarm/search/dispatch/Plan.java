package isofarm.search.dispatch;

import isofarm.history.step.Request;
import org.jspecify.annotations.Nullable;

/** The stages of a run. */
public interface Plan {
  /** Returns the next stage, or null to end the run. */
  @Nullable Stage createStage(Progress progress);

  /** Reports that the target does not support the isolation level of {@code begin}. */
  default void acceptRefusal(Request begin) {}
}
