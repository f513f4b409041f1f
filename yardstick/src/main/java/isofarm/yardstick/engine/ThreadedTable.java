package isofarm.yardstick.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The rows of {@link ThreadedEngine}. Reads take no lock; changes need the commit lock. */
final class ThreadedTable {
  /** An immutable list of one key's versions, newest first. */
  record Chain(long timestamp, @Nullable String value, @Nullable Chain older) {
    static final Chain EMPTY = new Chain(0, null, null);

    Chain findVersion(long snapshot) {
      Chain version = this;
      while (version != null && version.timestamp > snapshot) {
        version = version.older;
      }
      return Objects.requireNonNullElse(version, EMPTY);
    }

    Chain pruneVersions(long safePoint) {
      return timestamp <= safePoint ? new Chain(timestamp, value, null) : this;
    }
  }

  private final BugSwitches bugs;
  private final Map<String, Chain> flushedRows = new ConcurrentHashMap<>();
  private final Map<String, Chain> rowCache = new ConcurrentHashMap<>();
  private final TreeSet<String> keyIndex = new TreeSet<>();
  private volatile Map<String, Chain> memtable = new ConcurrentHashMap<>();

  ThreadedTable(BugSwitches bugs) {
    this.bugs = bugs;
  }

  Chain readRow(String key) {
    Chain chain = memtable.get(key);
    return chain != null ? chain : flushedRows.getOrDefault(key, Chain.EMPTY);
  }

  Chain readCachedRow(String key) {
    if (!bugs.isEnabled(InjectedBug.THREADED_UNLOCKED_CACHE_FILL)) {
      return rowCache.computeIfAbsent(key, this::readRow);
    }
    Chain chain = rowCache.get(key);
    if (chain == null) {
      chain = readRow(key);
      rowCache.put(key, chain);
    }
    return chain;
  }

  void writeRow(String key, Chain chain) {
    synchronized (keyIndex) {
      keyIndex.add(key);
    }
    memtable.put(key, chain);
    // Unlike remove, this waits for a fill that is in progress.
    rowCache.compute(key, (unusedKey, unusedChain) -> null);
  }

  List<String> listKeys(String start, String end) {
    synchronized (bugs.isEnabled(InjectedBug.THREADED_UNLOCKED_SCAN) ? new Object() : keyIndex) {
      return new ArrayList<>(keyIndex.subSet(start, end));
    }
  }

  void flushMemtable() {
    Map<String, Chain> full = memtable;
    if (bugs.isEnabled(InjectedBug.THREADED_EARLY_MEMTABLE_SWITCH)) {
      memtable = new ConcurrentHashMap<>();
      flushedRows.putAll(full);
    } else {
      flushedRows.putAll(full);
      memtable = new ConcurrentHashMap<>();
    }
  }
}
