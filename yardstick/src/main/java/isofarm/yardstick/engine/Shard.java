package isofarm.yardstick.engine;

import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One partition of {@link ShardedEngine}: committed versions, and locks that await resolution. */
final class Shard {
  /** A prewritten version. It is committed once {@code primaryKey} has the same timestamp. */
  record Lock(Version version, Shard primaryShard, String primaryKey) {}

  private final BugSwitches bugs;
  private final long clockSkew;
  private final VersionTable versions = new VersionTable();
  private final NavigableMap<String, Lock> locks = new TreeMap<>();

  Shard(BugSwitches bugs, long clockSkew) {
    this.bugs = bugs;
    this.clockSkew = clockSkew;
  }

  Version findLatestVersion(String key) {
    resolveLock(key);
    return versions.findVersion(key, VersionTable.LATEST);
  }

  @Nullable String readValue(String key, long snapshot) {
    resolveLock(key);
    return versions.findVersion(key, snapshot + clockSkew).value();
  }

  SortedMap<String, String> scanRange(String start, String end, long snapshot) {
    if (!bugs.isEnabled(InjectedBug.SHARDED_SCAN_SKIPS_LOCKS)) {
      List.copyOf(locks.subMap(start, end).keySet()).forEach(this::resolveLock);
    }
    var rows = new TreeMap<String, String>();
    for (String key : versions.getKeys().subSet(start, end)) {
      String value = versions.findVersion(key, snapshot + clockSkew).value();
      if (value != null) {
        rows.put(key, value);
      }
    }
    return rows;
  }

  boolean hasConflict(String key, long snapshot) {
    Version latest = findLatestVersion(key);
    return latest.timestamp() > snapshot
        && !(latest.isTombstone()
            && bugs.isEnabled(InjectedBug.SHARDED_PREWRITE_IGNORES_TOMBSTONE));
  }

  void addLock(String key, Lock lock) {
    resolveLock(key);
    locks.put(key, lock);
  }

  void removeLock(String key) {
    locks.remove(key);
  }

  /** Rolls the lock on {@code key} forward. A failed commit has removed its own locks. */
  void resolveLock(String key) {
    Lock lock = locks.remove(key);
    if (lock == null) {
      return;
    }
    versions.addVersion(key, lock.version());
    long timestamp = lock.version().timestamp();
    if (lock.primaryShard().versions.isPruned(lock.primaryKey(), timestamp)) {
      bugs.crashIfEnabled(
          InjectedBug.SHARDED_MISSING_PRIMARY_CRASH,
          "no commit record " + timestamp + " for primary " + lock.primaryKey());
    }
  }

  void resolveAllLocks() {
    List.copyOf(locks.keySet()).forEach(this::resolveLock);
  }

  void collectGarbage(long safePoint) {
    versions.pruneVersions(safePoint);
  }
}
