package isofarm.execution;

import org.jspecify.annotations.Nullable;

/** Decides when the target has done everything that the released statements make it do. */
interface QuiescenceDetector {
  /**
   * Collects replies until each outstanding statement has replied or is blocked.
   *
   * @param released the session of the statement that was just released, or null after a reply that
   *     no release caused
   */
  void awaitQuiescence(@Nullable Session released) throws InterruptedException;

  /** Collects the replies that step {@code stepIndex}, which is not a request, has caused. */
  default void awaitWakeUps(int stepIndex) throws InterruptedException {
    awaitQuiescence(null);
  }

  /**
   * Waits for a reply, or times out the statements that overlap a fault. Returns false if there are
   * none.
   */
  default boolean awaitFaultedStatements() throws InterruptedException {
    return false;
  }
}
