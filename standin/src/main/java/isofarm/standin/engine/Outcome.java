package isofarm.standin.engine;

/** The result of executing a statement once: a reply, or the reason that there is none yet. */
public sealed interface Outcome permits Reply, Outcome.Blocked, Outcome.Paused {
  /** The statement waits for a lock; the lock table reports when to execute it again. */
  enum Blocked implements Outcome {
    ON_LOCK
  }

  /** The statement stopped at {@code point} and continues on {@code RESUME}. */
  record Paused(PausePoint point) implements Outcome {}
}
