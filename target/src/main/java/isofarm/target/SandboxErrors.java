package isofarm.target;

import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;

/** Classifies the exceptions of sandboxed instances. */
public final class SandboxErrors {
  private SandboxErrors() {}

  /** Returns whether {@code error} says that this machine cannot run any sandbox. */
  public static boolean isUnavailable(RuntimeException error) {
    return error.getCause() instanceof SandboxUnavailableException;
  }

  /** Returns whether {@code error} says that the target used a call that the sandbox lacks. */
  public static boolean isUnsupported(RuntimeException error) {
    return error.getCause() instanceof UnsupportedTargetException;
  }
}
