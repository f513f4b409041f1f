package isofarm.target;

import isofarm.base.InvalidInputException;
import isofarm.base.UnattributedFailureException;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;
import java.util.Objects;

/** Classifies the exceptions of sandboxed instances. */
public final class SandboxErrors {
  private static final String AFTER_FAULT = ", after a fault";

  private SandboxErrors() {}

  /**
   * Returns {@code unsupported} for a node that is recovering, or has met a disk error or a clock
   * step.
   */
  public static InvalidInputException markAfterFault(RuntimeException unsupported) {
    return new InvalidInputException(
        unsupported.getMessage() + AFTER_FAULT, Objects.requireNonNull(unsupported.getCause()));
  }

  /** Returns whether {@code error} is from {@link #markAfterFault}. */
  public static boolean isAfterFault(RuntimeException error) {
    return String.valueOf(error.getMessage()).endsWith(AFTER_FAULT);
  }

  /** Returns whether {@code error} says that this machine cannot run any sandbox. */
  public static boolean isUnavailable(RuntimeException error) {
    return error.getCause() instanceof SandboxUnavailableException;
  }

  /** Returns the error for a failure that the target has only in the sandbox. */
  public static UnattributedFailureException createUnservedFailure(String message) {
    UnattributedFailureException error = new UnattributedFailureException(message);
    error.initCause(new UnsupportedTargetException("this target"));
    return error;
  }

  /** Returns whether {@code error} says that the target needs something that the sandbox lacks. */
  public static boolean isUnsupported(RuntimeException error) {
    return error.getCause() instanceof UnsupportedTargetException;
  }
}
