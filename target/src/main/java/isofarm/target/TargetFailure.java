package isofarm.target;

/**
 * A crash, a hang or a protocol violation that ended a run.
 *
 * @param cause one sentence without run-specific values, so that equal causes form a group
 * @param log the end of the target's log
 */
public record TargetFailure(Kind kind, String cause, String log) {
  /** How the target failed. */
  public enum Kind {
    CRASH,
    HANG,
    PROTOCOL_VIOLATION
  }
}
