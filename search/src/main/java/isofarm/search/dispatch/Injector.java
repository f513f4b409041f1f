package isofarm.search.dispatch;

import isofarm.history.step.Verb;
import isofarm.search.workload.Program;
import isofarm.search.workload.RoundContext;
import org.jspecify.annotations.Nullable;

/** Starts background programs between the statements of a stage. They take precedence. */
public interface Injector {
  Injector NONE = new Injector() {};

  /**
   * Returns the program to start after a reply to a statement of the stage, or null.
   *
   * @param isTransactionOpen whether a transaction of the stage is open
   */
  default @Nullable Program injectProgram(Verb verb, boolean isTransactionOpen) {
    return null;
  }

  /** Returns the program to start while {@code paused} is at a pause point, or null. */
  default @Nullable Program injectPauseProbe(Program paused) {
    return null;
  }

  /** Returns the round whose keys the stage uses, or null. */
  default @Nullable RoundContext getRound() {
    return null;
  }

  /** A program that starts right after a commit's reply, on the committer's session or another. */
  record OrderProbe(Program program, boolean usesSameSession) {}

  /** Returns the probe that follows the commit which ended {@code committed}, or null. */
  default @Nullable OrderProbe injectOrderProbe(Program committed) {
    return null;
  }

  /** Returns whether the client whose latest statement is {@code verb} closes its connection. */
  default boolean drawDisconnect(Verb verb, boolean isPaused) {
    return false;
  }

  /** Returns whether {@link #drawBlockedDisconnect} must be told of every lock wait. */
  default boolean observesLockWaits() {
    return false;
  }

  /**
   * Returns whether the client of {@code blocked} closes its connection while it waits for a lock.
   */
  default boolean drawBlockedDisconnect(Program blocked) {
    return false;
  }

  /**
   * Returns the number of steps to park the stage after a reply to {@code verb} of {@code program},
   * while later stages run; 0 to continue. It is called only while a transaction of the stage is
   * open.
   */
  default int drawParkSteps(Program program, Verb verb) {
    return 0;
  }
}
