package isofarm.yardstick.engine;

import isofarm.yardstick.server.AbortedException;
import isofarm.yardstick.server.Engine;
import isofarm.yardstick.server.ServerOptions;
import isofarm.yardstick.server.Transaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A serializable LSM store. Transactions read a snapshot, and a writer commits only if nothing that
 * it read or wrote has changed since (backward optimistic validation).
 */
public final class LsmEngine implements Engine {
  private record KeyRange(String start, String end) {}

  private final BugSwitches bugs;

  /** The snapshots of the open transactions, in ascending order. */
  private final Deque<Long> openSnapshots = new ArrayDeque<>();

  private final Map<String, Optional<String>> logBuffer = new TreeMap<>();
  private LsmTree tree;
  private long lastSequence;

  public LsmEngine(ServerOptions options) {
    bugs = new BugSwitches(options);
    tree = new LsmTree(bugs);
  }

  @Override
  public List<String> listFeatures() {
    return List.of("append", "delete", "scan", "reset", "maintain");
  }

  @Override
  public Transaction beginTransaction(long sessionId) {
    openSnapshots.add(lastSequence);
    return new OptimisticTransaction();
  }

  @Override
  public void removeAllKeys() {
    tree = new LsmTree(bugs);
    logBuffer.clear();
    bugs.resetCommitCount();
  }

  @Override
  public List<String> listTasks() {
    return List.of("flush", "compact");
  }

  @Override
  public void startTimers() {
    TaskTimer.scheduleTask(this, "flush", Duration.ofMillis(150));
    TaskTimer.scheduleTask(this, "compact", Duration.ofMillis(700));
  }

  @Override
  public void runTask(String taskName) {
    switch (taskName) {
      case "flush" -> tree.flushMemtable();
      case "compact" ->
          tree.compactTables(Objects.requireNonNullElse(openSnapshots.peekFirst(), lastSequence));
      default -> throw new IllegalArgumentException("unknown task " + taskName);
    }
  }

  private final class OptimisticTransaction implements Transaction {
    private final long snapshot = lastSequence;
    private final NavigableMap<String, Optional<String>> writes = new TreeMap<>();
    private final Set<String> readKeys = new HashSet<>();
    private final List<KeyRange> readRanges = new ArrayList<>();

    @Override
    public @Nullable String getValue(String key) {
      readKeys.add(key);
      Optional<String> write = writes.get(key);
      return write != null ? write.orElse(null) : tree.findCachedVersion(key, snapshot).value();
    }

    @Override
    public void putValue(String key, String value) {
      writes.put(key, Optional.of(value));
    }

    @Override
    public void appendValue(String key, String suffix) throws Exception {
      if (bugs.isEnabled(InjectedBug.LSM_MERGE_ERROR)
          && writes.containsKey(key)
          && tree.findVersion(key, snapshot).value() == null) {
        throw new IllegalStateException("merge operand of key " + key + " has no base value");
      }
      Transaction.super.appendValue(key, suffix);
    }

    @Override
    public void deleteKey(String key) {
      writes.put(key, Optional.empty());
    }

    @Override
    public SortedMap<String, String> scanRange(String start, String end) {
      var rows = new TreeMap<String, String>();
      for (String key : tree.listKeys(start, end)) {
        String value = tree.findVersion(key, snapshot).value();
        if (value != null) {
          rows.put(key, value);
        }
      }
      if (bugs.isEnabled(InjectedBug.LSM_PHANTOM_INSERT)) {
        readKeys.addAll(rows.keySet());
      } else {
        readRanges.add(new KeyRange(start, end));
      }
      for (var write : writes.subMap(start, end).entrySet()) {
        if (write.getValue().isPresent()) {
          rows.put(write.getKey(), write.getValue().get());
        } else if (!bugs.isEnabled(InjectedBug.LSM_SCAN_IGNORES_OWN_DELETE)) {
          rows.remove(write.getKey());
        }
      }
      return rows;
    }

    @Override
    public void commitTransaction() {
      if (!writes.isEmpty()) {
        validateKeys();
        lastSequence++;
        logBuffer.putAll(writes);
        for (var write : logBuffer.entrySet()) {
          tree.addVersion(write.getKey(), new Version(lastSequence, write.getValue().orElse(null)));
        }
        logBuffer.clear();
        bugs.countCommit();
      }
      openSnapshots.remove(snapshot);
    }

    @Override
    public void rollBackTransaction() {
      // Only a batch of one write is built in the log buffer itself.
      if (writes.size() == 1
          && bugs.isEnabledAfterThreshold(InjectedBug.LSM_LATE_LOG_BUFFER_REUSE)) {
        logBuffer.putAll(writes);
      }
      openSnapshots.remove(snapshot);
    }

    private void validateKeys() {
      if (bugs.isEnabledByCoinToss(InjectedBug.LSM_COIN_TOSS_VALIDATION)) {
        readKeys.clear();
      }
      readKeys.addAll(writes.keySet());
      for (KeyRange range : readRanges) {
        readKeys.addAll(tree.listKeys(range.start(), range.end()));
      }
      for (String key : readKeys) {
        if (tree.isModifiedAfter(key, snapshot)) {
          throw new AbortedException("conflict");
        }
      }
    }
  }
}
