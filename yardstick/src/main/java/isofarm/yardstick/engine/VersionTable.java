package isofarm.yardstick.engine;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/** A sorted map from each key to its versions. */
final class VersionTable {
  static final long LATEST = Long.MAX_VALUE;

  private final NavigableMap<String, NavigableMap<Long, Version>> chains = new TreeMap<>();

  NavigableSet<String> getKeys() {
    return chains.navigableKeySet();
  }

  void addVersion(String key, Version version) {
    chains.computeIfAbsent(key, unused -> new TreeMap<>()).put(version.timestamp(), version);
  }

  void addTable(VersionTable source) {
    source.chains.forEach(
        (key, chain) -> chain.values().forEach(version -> addVersion(key, version)));
  }

  /** Returns the newest version of {@code key} at or before {@code timestamp}. */
  Version findVersion(String key, long timestamp) {
    var chain = chains.get(key);
    var entry = chain == null ? null : chain.floorEntry(timestamp);
    return entry == null ? Version.INITIAL : entry.getValue();
  }

  /** Returns whether {@code key} has versions, all of them after {@code timestamp}. */
  boolean isPruned(String key, long timestamp) {
    var chain = chains.get(key);
    return chain != null && chain.firstKey() > timestamp;
  }

  /** Removes the versions that no snapshot at or after {@code safePoint} can read. */
  void pruneVersions(long safePoint) {
    for (var chain : chains.values()) {
      Long oldestVisible = chain.floorKey(safePoint);
      if (oldestVisible != null) {
        chain.headMap(oldestVisible).clear();
      }
    }
  }
}
