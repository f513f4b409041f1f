package isofarm.yardstick.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** A memtable, immutable tables, and an LRU cache of the newest versions of rows. */
final class LsmTree {
  private static final int CACHE_CAPACITY = 16;

  private final BugSwitches bugs;
  private final Map<String, Version> rowCache = new LinkedHashMap<>(CACHE_CAPACITY, 1, true);

  /** Newest first. The first table is the memtable. */
  private final List<VersionTable> tables = new ArrayList<>(List.of(new VersionTable()));

  LsmTree(BugSwitches bugs) {
    this.bugs = bugs;
  }

  void addVersion(String key, Version version) {
    tables.get(0).addVersion(key, version);
    if (!(version.isTombstone() && bugs.isEnabled(InjectedBug.LSM_CACHE_KEEPS_DELETED_ROW))) {
      rowCache.remove(key);
    }
  }

  Version findVersion(String key, long snapshot) {
    for (VersionTable table : tables) {
      Version version = table.findVersion(key, snapshot);
      if (version.timestamp() > 0) {
        return version;
      }
    }
    return Version.INITIAL;
  }

  Version findCachedVersion(String key, long snapshot) {
    Version cached = rowCache.get(key);
    if (cached != null && cached.timestamp() <= snapshot) {
      return cached;
    }
    Version version = findVersion(key, snapshot);
    boolean isNewest = version.timestamp() == findVersion(key, VersionTable.LATEST).timestamp();
    if (version.value() != null && (isNewest || bugs.isEnabled(InjectedBug.LSM_STALE_CACHE_FILL))) {
      rowCache.putIfAbsent(key, version);
      if (rowCache.size() > CACHE_CAPACITY) {
        rowCache.remove(rowCache.keySet().iterator().next());
      }
    }
    return version;
  }

  boolean isModifiedAfter(String key, long snapshot) {
    Version newest =
        bugs.isEnabled(InjectedBug.LSM_VALIDATION_SKIPS_TABLES)
            ? tables.get(0).findVersion(key, VersionTable.LATEST)
            : findVersion(key, VersionTable.LATEST);
    return newest.timestamp() > snapshot;
  }

  SortedSet<String> listKeys(String start, String end) {
    var keys = new TreeSet<String>();
    for (VersionTable table : tables) {
      keys.addAll(table.getKeys().subSet(start, end));
    }
    return keys;
  }

  void flushMemtable() {
    VersionTable memtable = tables.get(0);
    for (String key : memtable.getKeys()) {
      Version newest = memtable.findVersion(key, VersionTable.LATEST);
      if (newest.isTombstone() && memtable.findVersion(key, newest.timestamp() - 1).isTombstone()) {
        bugs.crashIfEnabled(
            InjectedBug.LSM_DOUBLE_TOMBSTONE_CRASH,
            "tombstone " + newest.timestamp() + " covers no value of key " + key);
      }
    }
    if (!memtable.getKeys().isEmpty()) {
      tables.add(0, new VersionTable());
    }
  }

  void compactTables(long oldestSnapshot) {
    List<VersionTable> inputs = tables.subList(1, tables.size());
    var output = new VersionTable();
    for (VersionTable input : inputs) {
      output.addTable(input);
    }
    output.pruneVersions(
        bugs.isEnabled(InjectedBug.LSM_COMPACTION_IGNORES_SNAPSHOTS)
            ? VersionTable.LATEST
            : oldestSnapshot);
    inputs.clear();
    tables.add(output);
  }
}
