package isofarm.search.dispatch;

import org.jspecify.annotations.Nullable;

/** The stages of a run. */
public interface Plan {
  /**
   * Returns the next stage, or null to end the run.
   *
   * @param stepIndex the index that the stage's first step will have
   * @param blockedCount how many of the earlier steps had to wait for a lock
   * @param idleSessionCount the sessions that no parked stage or background program holds
   * @param isEnding whether the run has reached its length, so that only final reads should follow
   */
  @Nullable Stage createStage(
      int stepIndex, int blockedCount, int idleSessionCount, boolean isEnding);
}
