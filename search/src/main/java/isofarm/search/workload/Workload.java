package isofarm.search.workload;

import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.target.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.List;

/** The state that all programs of a run share: the target, unique values and unique key ranges. */
public final class Workload {
  /** Bounds the memory of a long run's history; later values are not padded. */
  private static final long PADDING_BYTE_BUDGET = 12 << 20;

  private static final int RADIX = 36;
  private static final int PREFIX_COUNT = RADIX * RADIX * RADIX * RADIX;

  /** Coprime to {@link #PREFIX_COUNT}, so that consecutive ranges are distinct and far apart. */
  private static final long PREFIX_STRIDE = 1_038_061;

  private static final int WIDE_SCAN_RANGE_LIMIT = 72;
  private static final int OLD_ROW_LIMIT = 2_048;

  private final TargetInfo target;
  private final ConsistencyModel model;
  private final SeededRandom random;
  private final Statement begin;
  private final int prefixOffset;
  private final List<Key> oldRows = new ArrayList<>();
  private int prefixCount;
  private long paddingByteCount;
  private int valueCount;

  /** Creates a workload that uses only the features that {@code target} lists. */
  public Workload(
      TargetInfo target, IsolationLevel isolation, ConsistencyModel model, SeededRandom random) {
    this.target = target;
    this.model = model;
    this.random = random;
    begin = new Statement(new Request(Verb.BEGIN, isolation.toString(), ""));
    prefixOffset = random.drawIndex(PREFIX_COUNT);
  }

  public KeyGroup createKeyGroup(Settings settings, boolean isHot) {
    return new KeyGroup(this, settings, isHot);
  }

  public SeededRandom getRandom() {
    return random;
  }

  TargetInfo getTarget() {
    return target;
  }

  boolean hasFeature(Feature feature) {
    return target.features().contains(feature);
  }

  ConsistencyModel getModel() {
    return model;
  }

  Statement getBegin() {
    return begin;
  }

  /**
   * Returns a scan that covers {@code key} and the ranges of earlier rounds around it. Their rows
   * cross the target's page and batch sizes without a statement to load them.
   */
  Request createWideScan(Key key) {
    int digitCount = 0;
    for (int rangeCount = prefixCount; rangeCount > WIDE_SCAN_RANGE_LIMIT; rangeCount /= RADIX) {
      digitCount++;
    }
    String prefix =
        key.rangePrefix.substring(
            0, (key.rangePrefix.startsWith(KeySpelling.HIGH_BYTE_CHARACTER) ? 2 : 0));
    return digitCount == 0
        ? new Request(Verb.SCAN, prefix + "0", prefix + "{")
        : createPrefixScan(key.rangePrefix.substring(0, prefix.length() + digitCount));
  }

  static Request createPrefixScan(String prefix) {
    return new Request(Verb.SCAN, prefix, Key.computeRangeEnd(prefix));
  }

  /** Records filler keys that a finished round wrote and that nothing writes again. */
  void addOldRows(List<Key> keys) {
    oldRows.addAll(keys);
    if (oldRows.size() > OLD_ROW_LIMIT) {
      oldRows.subList(0, oldRows.size() - OLD_ROW_LIMIT / 2).clear();
    }
  }

  /** Returns up to {@code count} old rows that were written consecutively. */
  List<Key> listOldRows(int count) {
    int startIndex = random.drawInteger(0, Math.max(0, oldRows.size() - count));
    return List.copyOf(oldRows.subList(startIndex, Math.min(oldRows.size(), startIndex + count)));
  }

  /** Returns a string that is not a prefix of any other that this method returns. */
  String createRangePrefix() {
    long index = (prefixOffset + prefixCount * PREFIX_STRIDE) % PREFIX_COUNT;
    int wrapCount = prefixCount++ / PREFIX_COUNT;
    String digits = Long.toString(PREFIX_COUNT + index, RADIX).substring(1);
    return wrapCount == 0 ? digits + ":" : digits + wrapCount + ":";
  }

  /** Returns a value that is unique in the run and at least {@code minimumSize} bytes long. */
  String createValue(int requestedSize) {
    paddingByteCount += requestedSize;
    int minimumSize = paddingByteCount <= PADDING_BYTE_BUDGET ? requestedSize : 0;
    String number = Integer.toString(++valueCount);
    return minimumSize <= number.length()
        ? number
        : number + "x".repeat(minimumSize - number.length());
  }
}
