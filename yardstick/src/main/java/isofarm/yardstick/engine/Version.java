package isofarm.yardstick.engine;

import org.jspecify.annotations.Nullable;

/** A committed value, or a tombstone if {@code value} is null. */
record Version(long timestamp, @Nullable String value) {
  /** The version of a key that was never written. */
  static final Version INITIAL = new Version(0, null);

  boolean isTombstone() {
    return timestamp > 0 && value == null;
  }
}
