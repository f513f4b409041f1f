package isofarm.checker.exact;

import isofarm.config.ConsistencyModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The accesses of one transaction in a part of a history. Keys are numbered in the part. */
final class Member {
  /**
   * A read that follows no put or delete of its transaction.
   *
   * @param ownSuffix what the transaction appended before, or null if nothing
   * @param acceptsAnyValue whether this is a delete that counted a row, and so has no result
   * @param mayBeStale whether any state before the commit may explain it, and not only the snapshot
   * @param contributors the mask of the other members that may have written a part of the result
   * @param bit identifies the read in a mask
   */
  record Read(
      int access,
      int key,
      @Nullable String result,
      @Nullable String ownSuffix,
      boolean acceptsAnyValue,
      boolean mayBeStale,
      int contributors,
      long bit) {
    /**
     * Returns whether the first {@code length} characters of the result, as a value, explain it.
     */
    boolean matchesPrefix(int length) {
      String suffix = Objects.requireNonNullElse(ownSuffix, "");
      return result != null
          && result.length() == length + suffix.length()
          && result.endsWith(suffix);
    }

    boolean matchesValue(@Nullable String value) {
      return acceptsAnyValue
          ? value != null
          : Objects.equals(result, ownSuffix == null ? value : appendText(value, ownSuffix));
    }
  }

  /** A put, an append, or a delete if {@code text} is null. */
  record Write(int key, boolean isAppend, @Nullable String text) {}

  final int transaction;
  final List<Read> reads = new ArrayList<>();
  final List<Write> writes = new ArrayList<>();

  /** The model that this transaction has to satisfy, without session and real-time order. */
  final ConsistencyModel model;

  /** The mask of the members that must commit before the snapshot. */
  int predecessors;

  /** Whether the outcome is unknown, so that an execution may lack this transaction. */
  final boolean isOptional;

  /** The mask of the keys whose row, if it exists, a delete of this transaction cannot miss. */
  long visibleKeys;

  Member(int transaction, ConsistencyModel model, boolean isOptional) {
    this.isOptional = isOptional;
    this.transaction = transaction;
    this.model = model;
  }

  static String appendText(@Nullable String value, @Nullable String suffix) {
    return Objects.requireNonNullElse(value, "") + suffix;
  }

  /** Returns the mask of the keys whose first write is a delete that may have missed a phantom. */
  long findOptionalDeletes() {
    long written = 0;
    long keys = 0;
    for (Write write : writes) {
      keys |= write.text == null ? 1L << write.key & ~written : 0;
      written |= 1L << write.key;
    }
    for (Read read : reads) {
      keys &= read.acceptsAnyValue ? ~(1L << read.key) : -1;
    }
    return model.implies(ConsistencyModel.SNAPSHOT_ISOLATION) ? 0 : keys & ~visibleKeys;
  }
}
