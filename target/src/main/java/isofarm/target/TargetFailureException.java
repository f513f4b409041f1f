package isofarm.target;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import java.time.Duration;

/** Thrown by an {@link Instance} that cannot be used any further. */
public final class TargetFailureException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  private final TargetFailure.Kind kind;
  private final String description;

  public TargetFailureException(TargetFailure.Kind kind, String description) {
    super(description);
    this.kind = kind;
    this.description = description;
  }

  /** Returns the failure of a target that did not answer {@code command} within {@code timeout}. */
  public static TargetFailureException forTimeout(String command, Duration timeout) {
    return new TargetFailureException(
        TargetFailure.Kind.HANG,
        "the target did not answer "
            + command
            + " within "
            + Durations.formatDuration(timeout)
            + " (statement_timeout)");
  }

  public TargetFailure toFailure(String log) {
    return new TargetFailure(kind, description, log);
  }
}
