package isofarm.target;

import isofarm.base.UnattributedFailureException;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;

/** Classifies the exceptions of sandboxed instances. */
public final class SandboxErrors {
  private SandboxErrors() {}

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
