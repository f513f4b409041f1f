package isofarm.search.workload;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Keys that are created together and share no range with any other group. */
public final class KeyGroup {
  /** Bounds the size of the replies that later rounds get from this group. */
  private static final int REUSE_BYTE_LIMIT = 600;

  private static final int HOT_REUSE_BYTE_LIMIT = 5_000;
  private static final int HOT_KEY_COUNT = 2;

  final KeySpace keySpace;

  private final Workload workload;
  private final KeySpelling spelling;
  private final String commonPrefix;
  private final boolean isHot;

  /** Whether the group serves one round only. */
  private final boolean needsOwnKeys;

  /** Whether the group was created for range deletes or conditional puts, and has no build-up. */
  final boolean hasKnownRows;

  private final int variant;
  private final String rangePrefix;
  private final List<Key> contendedKeys = new ArrayList<>();
  private final List<Key> fillerKeys = new ArrayList<>();
  private final List<Key> allKeys = new ArrayList<>();

  KeyGroup(Workload workload, KeySpace keySpace, Settings settings, boolean isHot) {
    this.keySpace = keySpace;
    this.isHot = isHot;
    needsOwnKeys = settings.needsOwnKeys();
    hasKnownRows = settings.needsKnownRows() && !settings.isEnabled(Parameter.BUILD_UP);
    SeededRandom random = workload.getRandom();
    this.workload = workload;
    spelling = KeySpelling.values()[settings.getValue(Parameter.SPELLING)];
    commonPrefix =
        spelling == KeySpelling.COMMON_SUFFIX
            ? ""
            : "x".repeat(settings.getValue(Parameter.KEY_PREFIX));
    variant = random.drawIndex(1 << 16);
    boolean startsWithHighByte = settings.isEnabled(Parameter.HIGH_FIRST_BYTE);
    rangePrefix =
        (startsWithHighByte ? KeySpelling.HIGH_BYTE_CHARACTER : "") + keySpace.createRangePrefix();
  }

  /** Returns whether the group suits another round. */
  public boolean isReusable() {
    int byteCount = 0;
    for (Key key : allKeys) {
      byteCount += key.writtenByteCount + (key.isWritten ? key.name.length() : 0);
    }
    return !needsOwnKeys && byteCount < (isHot ? HOT_REUSE_BYTE_LIMIT : REUSE_BYTE_LIMIT);
  }

  /**
   * Returns {@code count} random keys, creating those that the group lacks. A hot group always
   * starts with the same few.
   */
  List<Key> selectKeys(int count, Settings settings) {
    boolean isReused = !contendedKeys.isEmpty();
    while (contendedKeys.size() < count) {
      contendedKeys.add(createContendedKey(settings));
    }
    workload
        .getRandom()
        .shuffleElements(
            isHot
                ? contendedKeys.subList(0, Math.min(HOT_KEY_COUNT, contendedKeys.size()))
                : contendedKeys);
    if (isReused && !isHot) {
      chooseFirstKey(settings);
    }
    return List.copyOf(contendedKeys.subList(0, count));
  }

  /**
   * Most of a round's conflicts are on its first key. Deletes need a register with a row there, and
   * a new key tests an insert and another hash while the earlier rows stay around it.
   */
  private void chooseFirstKey(Settings settings) {
    boolean hasDeletes = settings.isEnabled(Parameter.DELETES);
    if (hasDeletes) {
      contendedKeys.sort(Comparator.comparing(key -> key.isList || !key.isPresent));
    }
    if (hasDeletes ? contendedKeys.get(0).isList : settings.isEnabled(Parameter.NEW_FIRST_KEY)) {
      contendedKeys.add(0, createContendedKey(settings));
    }
  }

  private Key createContendedKey(Settings settings) {
    boolean isScattered = spelling == KeySpelling.SCATTERED && !contendedKeys.isEmpty();
    int listPercent =
        workload.hasFeature(Feature.APPEND) && !needsOwnKeys
            ? settings.getValue(Parameter.LISTS)
            : 0;
    if (settings.isEnabled(Parameter.DELETES)) {
      // Only registers are deleted.
      listPercent /= 4;
    }
    return createKey(
        isScattered ? keySpace.createRangePrefix() : rangePrefix,
        "",
        workload.getRandom().drawChance(listPercent));
  }

  /** Returns a new register in the group's range that no round contends for. */
  Key createFillerKey() {
    return createFillerKey("");
  }

  /** Returns a filler key whose suffix starts with {@code orderPrefix}. */
  Key createFillerKey(String orderPrefix) {
    Key key = createKey(rangePrefix, orderPrefix, false);
    fillerKeys.add(key);
    return key;
  }

  /** Returns the filler keys that were written since the last call, in order of creation. */
  List<Key> takeWrittenFillerKeys() {
    List<Key> writtenKeys = fillerKeys.stream().filter(key -> key.isWritten).toList();
    fillerKeys.clear();
    return writtenKeys;
  }

  List<Key> listWrittenKeys() {
    return allKeys.stream().filter(key -> key.isWritten).toList();
  }

  List<Key> getContendedKeys() {
    return contendedKeys;
  }

  private Key createKey(String prefix, String orderPrefix, boolean isList) {
    String suffix = spelling.spellSuffix(allKeys.size(), variant, workload.getRandom());
    Key key = new Key(prefix + orderPrefix + commonPrefix + suffix, prefix, isList);
    allKeys.add(key);
    return key;
  }
}
