package isofarm.target;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.history.proof.TargetFailure;
import java.time.Duration;

/** Thrown by an {@link Instance} that cannot be used any further. */
public final class TargetFailureException extends InconclusiveException {
  public static final TargetFailure.Crash REFUSED_CONNECTION =
      new TargetFailure.Crash("the target stopped accepting connections");

  private static final long serialVersionUID = 1;

  private final transient TargetFailure failure;

  public TargetFailureException(TargetFailure failure) {
    super(failure.cause());
    this.failure = failure;
  }

  /** Returns the failure of a target that did not answer {@code command} within {@code timeout}. */
  public static TargetFailureException forTimeout(String command, Duration timeout) {
    return new TargetFailureException(
        new TargetFailure.Hang(
            "the target did not answer %s within %s (statement_timeout)"
                .formatted(command, Durations.formatDuration(timeout))));
  }

  /** Returns the failure of a target that refuses connections and has no known exit code. */
  public static TargetFailureException forRefusedConnection() {
    return new TargetFailureException(REFUSED_CONNECTION);
  }

  public TargetFailure getFailure() {
    return failure;
  }
}
