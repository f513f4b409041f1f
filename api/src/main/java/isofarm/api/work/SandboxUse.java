package isofarm.api.work;

import org.jspecify.annotations.Nullable;

/**
 * How one run used the sandbox.
 *
 * @param problem why {@code execution: auto} does not choose the sandbox on the run's worker
 */
public record SandboxUse(boolean isSandboxed, @Nullable String problem) {
  public static final SandboxUse NONE = new SandboxUse(false, null);
}
