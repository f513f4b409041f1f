package isofarm.search.dispatch;

import org.jspecify.annotations.Nullable;

/** The stages of a run. */
public interface Plan {
  /** Returns the next stage, or null to end the run. */
  @Nullable Stage createStage(Progress progress);
}
