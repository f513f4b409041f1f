package isofarm.search.dispatch;

import isofarm.history.step.Request;
import org.jspecify.annotations.Nullable;

/** The stages of a run. */
public interface Plan {
  /**
   * Returns the next stage. After null, the open programs finish, and a further null ends the run.
   */
  @Nullable Stage createStage(Progress progress);

  /** Returns how many sessions the next stages need beyond those of the run. */
  default int getExtraSessionCount() {
    return 0;
  }

  /** Reports that the target does not support the isolation level of {@code begin}. */
  default void acceptRefusal(Request begin) {}
}
