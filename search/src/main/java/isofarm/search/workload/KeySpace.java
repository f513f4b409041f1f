package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;

/**
 * A set of key ranges that no scan leaves, so that many rows in one do not slow down the others.
 */
public final class KeySpace {
  private static final int RADIX = 36;
  private static final int PREFIX_COUNT = RADIX * RADIX * RADIX * RADIX;

  /** Coprime to {@link #PREFIX_COUNT}, so that consecutive ranges are distinct and far apart. */
  private static final long PREFIX_STRIDE = 1_038_061;

  private static final int WIDE_SCAN_RANGE_LIMIT = 72;

  private final String spacePrefix;
  private final int prefixOffset;
  private int rangeCount;
  private int remainingFullScanCount;

  /** Creates a space in which {@code fullScanCount} wide scans may cover any number of ranges. */
  KeySpace(String spacePrefix, int fullScanCount, SeededRandom random) {
    this.spacePrefix = spacePrefix;
    remainingFullScanCount = fullScanCount;
    prefixOffset = random.drawIndex(PREFIX_COUNT);
  }

  /** Returns a string that is not a prefix of any other that this method returns. */
  String createRangePrefix() {
    long index = (prefixOffset + rangeCount * PREFIX_STRIDE) % PREFIX_COUNT;
    int wrapCount = rangeCount++ / PREFIX_COUNT;
    String digits = Long.toString(PREFIX_COUNT + index, RADIX).substring(1);
    return spacePrefix + (wrapCount == 0 ? digits : digits + wrapCount) + ":";
  }

  /**
   * Returns a scan that covers {@code key} and the ranges of earlier rounds around it. Their rows
   * cross the target's page and batch sizes without a statement to load them.
   */
  Request createWideScan(Key key) {
    int digitCount = 0;
    for (int count = rangeCount; count > WIDE_SCAN_RANGE_LIMIT; count /= RADIX) {
      digitCount++;
    }
    if (digitCount > 0 && remainingFullScanCount > 0) {
      remainingFullScanCount--;
      digitCount = 0;
    }
    String prefix =
        key.rangePrefix.startsWith(KeySpelling.HIGH_BYTE_CHARACTER)
            ? KeySpelling.HIGH_BYTE_CHARACTER + spacePrefix
            : spacePrefix;
    // A key of another space can have a shorter prefix.
    int length = Math.min(key.rangePrefix.length(), prefix.length() + digitCount);
    return digitCount == 0
        ? new Request(Verb.SCAN, prefix + "0", prefix + "{")
        : createPrefixScan(key.rangePrefix.substring(0, length));
  }

  static Request createPrefixScan(String prefix) {
    return new Request(Verb.SCAN, prefix, Key.computeRangeEnd(prefix));
  }
}
