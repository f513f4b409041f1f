package isofarm.scheduler.search.workload;

/** A key, and what the programs generated so far do to it if they all commit. */
public final class Key {
  final String name;

  /** The start of the key range that contains this key and no key of another group. */
  final String rangePrefix;

  final boolean isList;
  boolean isWritten;
  boolean isPresent;
  boolean needsFinalRead;
  int writtenByteCount;

  Key(String name, String rangePrefix, boolean isList) {
    this.name = name;
    this.rangePrefix = rangePrefix;
    this.isList = isList;
  }

  /** Returns the least string above every string that starts with {@link #rangePrefix}. */
  String computeRangeEnd() {
    int lastIndex = rangePrefix.length() - 1;
    return rangePrefix.substring(0, lastIndex) + (char) (rangePrefix.charAt(lastIndex) + 1);
  }
}
