package isofarm.search.workload;

import org.jspecify.annotations.Nullable;

/** A key, and what the programs generated so far do to it if they all commit. */
public final class Key {
  final String name;

  /** The start of the key range that contains this key and no key of another group. */
  final String rangePrefix;

  final boolean isList;
  boolean isWritten;
  boolean isPresent;
  boolean needsFinalRead;
  boolean hasEmptyVersion;
  int writtenByteCount;

  /** The first and the latest unique value of a register. */
  @Nullable String firstValue;

  @Nullable String latestValue;

  Key(String name, String rangePrefix, boolean isList) {
    this.name = name;
    this.rangePrefix = rangePrefix;
    this.isList = isList;
  }

  /** Returns the least string above every string that starts with {@link #rangePrefix}. */
  String computeRangeEnd() {
    return computeRangeEnd(rangePrefix);
  }

  /** Returns the least string above every string that starts with {@code prefix}. */
  static String computeRangeEnd(String prefix) {
    int lastIndex = prefix.length() - 1;
    return prefix.substring(0, lastIndex) + (char) (prefix.charAt(lastIndex) + 1);
  }
}
