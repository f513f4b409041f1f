package isofarm.standin.engine;

import org.jspecify.annotations.Nullable;

/**
 * A transaction's accumulated writes to one key: a replacement value (null deletes), or a suffix
 * for the committed value.
 */
public record BufferedWrite(@Nullable String value, boolean isSuffix) {
  /** Returns the write that equals {@code earlier}, if any, followed by {@code statement}. */
  public static BufferedWrite mergeStatement(@Nullable BufferedWrite earlier, Statement statement) {
    boolean isSuffix =
        statement.getKind() == Statement.Kind.APPEND && (earlier == null || earlier.isSuffix);
    return new BufferedWrite(
        statement.computeNewValue(earlier == null ? null : earlier.value), isSuffix);
  }

  public @Nullable String applyTo(@Nullable String committedValue) {
    return isSuffix && committedValue != null ? committedValue + value : value;
  }

  public boolean isDelete() {
    return value == null;
  }
}
