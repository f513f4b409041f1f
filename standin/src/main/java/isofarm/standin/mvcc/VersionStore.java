package isofarm.standin.mvcc;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.KeyRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Each key's chain of committed versions, newest first. A null value is a tombstone. */
final class VersionStore {
  private static final int INLINE_VALUE_BYTES = 1024;
  private static final int CHAIN_WALK_LIMIT = 8;

  private static final class Version {
    final String key;
    long timestamp;
    @Nullable String value;
    @Nullable Version older;

    Version(String key, long timestamp, @Nullable String value) {
      this.key = key;
      this.timestamp = timestamp;
      this.value = value;
    }
  }

  private final Set<Bug> bugs;
  private final Map<String, Version> newestVersions = new HashMap<>();
  private final TreeMap<String, Boolean> sortedKeys = new TreeMap<>();

  /** The versions that garbage collection has not visited, in timestamp order. */
  private final Queue<Version> uncollected = new ArrayDeque<>();

  VersionStore(Set<Bug> bugs) {
    this.bugs = bugs;
  }

  /** Returns the value of {@code key} as of {@code timestamp}, or null if it was absent. */
  @Nullable String readValue(String key, long timestamp) {
    Version version = newestVersions.get(key);
    for (int depth = 1; version != null && version.timestamp > timestamp; depth++) {
      if (bugs.contains(Bug.BOUNDED_CHAIN_WALK) && depth == CHAIN_WALK_LIMIT) {
        break;
      }
      version = version.older;
    }
    return version == null ? null : version.value;
  }

  /** Returns the keys in {@code range} that have any version, in ascending order. */
  Set<String> listKeys(KeyRange range) {
    return range.selectEntries(sortedKeys).keySet();
  }

  void installVersion(String key, long timestamp, @Nullable String value) {
    Version version = new Version(key, timestamp, value);
    Version older = newestVersions.put(key, version);
    if (older == null) {
      sortedKeys.put(key, true);
    }
    version.older = older;
    uncollected.add(version);
    if (bugs.contains(Bug.LARGE_VALUE_OVERWRITE)
        && older != null
        && isLarge(value)
        && isLarge(older.value)) {
      older.value = value;
    }
  }

  private static boolean isLarge(@Nullable String value) {
    return value != null && value.length() >= INLINE_VALUE_BYTES;
  }

  /**
   * Drops what no snapshot at or after {@code horizon} can read. The oldest remaining version is
   * visible to all of them, so it is frozen: its timestamp becomes zero.
   */
  void collectGarbage(long horizon) {
    while (!uncollected.isEmpty() && uncollected.element().timestamp <= horizon) {
      Version version = uncollected.remove();
      version.older = null;
      version.timestamp = 0;
      if (version.value == null && newestVersions.remove(version.key, version)) {
        sortedKeys.remove(version.key);
      }
    }
  }

  void removeAllKeys() {
    newestVersions.clear();
    sortedKeys.clear();
    uncollected.clear();
  }
}
