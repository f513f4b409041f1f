package isofarm.yardstick.engine;

import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A hash-partitioned store with snapshot isolation, after Percolator (Peng and Dabek, OSDI 2010). A
 * commit prewrites a lock on each key and commits its primary key. Later readers, or a timer, roll
 * the secondary locks forward.
 */
public final class ShardedEngine implements Engine {
  private static final int SHARD_COUNT = 4;
  private static final int SKEWED_SHARD = 3;
  private static final int SPLIT_SHARD = 1;

  private final BugSwitches bugs;
  private final List<Shard> shards = new ArrayList<>();

  /** The snapshots of the open transactions, in ascending order. */
  private final Deque<Long> openSnapshots = new ArrayDeque<>();

  private long lastTimestamp;

  public ShardedEngine(ServerOptions options) {
    bugs = new BugSwitches(options);
    removeAllKeys();
  }

  @Override
  public List<String> listFeatures() {
    return List.of("append", "delete", "scan", "lock", "reset", "maintain");
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    openSnapshots.add(lastTimestamp);
    return new TwoPhaseTransaction();
  }

  @Override
  public void removeAllKeys() {
    shards.clear();
    for (int index = 0; index < SHARD_COUNT; index++) {
      boolean isSkewed = index == SKEWED_SHARD && bugs.isEnabled(InjectedBug.SHARDED_CLOCK_SKEW);
      shards.add(new Shard(bugs, isSkewed ? 1 : 0));
    }
    bugs.resetCommitCount();
  }

  @Override
  public List<String> listTasks() {
    return List.of("resolve-locks", "gc");
  }

  @Override
  public void startTimers() {
    TaskTimer.scheduleTask(this, "resolve-locks", Duration.ofSeconds(1));
  }

  @Override
  public void runTask(String taskName) {
    switch (taskName) {
      case "resolve-locks" -> shards.forEach(Shard::resolveAllLocks);
      case "gc" -> shards.forEach(shard -> shard.collectGarbage(computeSafePoint()));
      default -> throw new IllegalArgumentException("unknown task " + taskName);
    }
  }

  private long computeSafePoint() {
    if (openSnapshots.isEmpty()) {
      return lastTimestamp;
    }
    return bugs.isEnabled(InjectedBug.SHARDED_WRONG_SAFE_POINT)
        ? openSnapshots.getLast()
        : openSnapshots.getFirst();
  }

  private static int computeShardIndex(String key) {
    return Math.floorMod(key.hashCode(), SHARD_COUNT);
  }

  private Shard findShard(String key) {
    return shards.get(computeShardIndex(key));
  }

  private final class TwoPhaseTransaction implements Transaction {
    private final long snapshot = lastTimestamp;
    private final NavigableMap<String, Optional<String>> writes = new TreeMap<>();
    private final Set<String> lockedKeys = new HashSet<>();

    @Override
    public @Nullable String getValue(String key) {
      if (computeShardIndex(key) == SPLIT_SHARD
          && bugs.isEnabledAfterThreshold(InjectedBug.SHARDED_LATE_SPLIT_STALE_ROUTE)) {
        return findShard(key).readValue(key, snapshot);
      }
      return readThroughBuffer(key);
    }

    @Override
    public @Nullable String getValueForUpdate(String key) {
      if (!lockedKeys.add(key) && bugs.isEnabled(InjectedBug.SHARDED_RELOCK_ERROR)) {
        throw new IllegalStateException("key " + key + " is already locked at " + snapshot);
      }
      Version latest = findShard(key).findLatestVersion(key);
      if (latest.timestamp() <= snapshot || writes.containsKey(key)) {
        return readThroughBuffer(key);
      }
      if (bugs.isEnabled(InjectedBug.SHARDED_LOCKING_READ_SEES_LATEST)) {
        return latest.value();
      }
      throw new AbortedException("conflict");
    }

    @Override
    public void putValue(String key, String value) {
      writes.put(key, Optional.of(value));
    }

    @Override
    public void appendValue(String key, String suffix) {
      putValue(key, Objects.requireNonNullElse(readThroughBuffer(key), "") + suffix);
    }

    @Override
    public void deleteKey(String key) {
      writes.put(key, Optional.empty());
    }

    @Override
    public SortedMap<String, String> scanRange(String start, String end) {
      var rows = new TreeMap<String, String>();
      for (Shard shard : shards) {
        rows.putAll(shard.scanRange(start, end, snapshot));
      }
      writes
          .subMap(start, end)
          .forEach(
              (key, write) ->
                  write.ifPresentOrElse(value -> rows.put(key, value), () -> rows.remove(key)));
      return rows;
    }

    @Override
    public void commitTransaction() {
      if (!writes.isEmpty()) {
        var keys = new ArrayList<>(writes.keySet());
        keys.sort(Comparator.comparingInt(ShardedEngine::computeShardIndex));
        String primaryKey = keys.get(0);
        boolean isOnePhase =
            computeShardIndex(primaryKey) == computeShardIndex(keys.get(keys.size() - 1));
        prewriteKeys(keys, isOnePhase);
        for (String key : isOnePhase ? keys : List.of(primaryKey)) {
          findShard(key).resolveLock(key);
        }
        bugs.countCommit();
      }
      openSnapshots.remove(snapshot);
    }

    @Override
    public void rollBackTransaction() {
      openSnapshots.remove(snapshot);
    }

    private @Nullable String readThroughBuffer(String key) {
      Optional<String> write = writes.get(key);
      return write != null ? write.orElse(null) : findShard(key).readValue(key, snapshot);
    }

    private void prewriteKeys(List<String> keys, boolean isOnePhase) {
      long timestamp = ++lastTimestamp;
      boolean checksPrimaryOnly =
          isOnePhase && bugs.isEnabled(InjectedBug.SHARDED_ONE_PHASE_CHECKS_PRIMARY);
      for (int index = 0; index < keys.size(); index++) {
        String key = keys.get(index);
        boolean skipsCheck =
            index == 0
                ? bugs.isEnabledByCoinToss(InjectedBug.SHARDED_COIN_TOSS_PRIMARY_CHECK)
                : checksPrimaryOnly;
        if (!skipsCheck && findShard(key).hasConflict(key, snapshot)) {
          removeLocks(keys.subList(0, index), computeShardIndex(key));
          throw new AbortedException("conflict");
        }
        var version = new Version(timestamp, readThroughBuffer(key));
        findShard(key).addLock(key, new Shard.Lock(version, findShard(keys.get(0)), keys.get(0)));
      }
    }

    private void removeLocks(List<String> keys, int failedShardIndex) {
      for (String key : keys) {
        if (computeShardIndex(key) == failedShardIndex
            || !bugs.isEnabled(InjectedBug.SHARDED_PARTIAL_ROLLBACK)) {
          findShard(key).removeLock(key);
        }
      }
    }
  }
}
