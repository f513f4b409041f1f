package isofarm.standin.mvcc;

import isofarm.standin.engine.Bug;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * First-committer-wins. A key's stamp is the timestamp of its last committed write. Stamps are kept
 * in two generations, like the memtables of a log-structured store, until no snapshot precedes
 * them.
 */
final class WriteConflictDetector {
  private static final int SHARD_COUNT = 64;
  private static final int NARROW_TIMESTAMP_MASK = 0xFF;
  private static final int CHECKSUM_RANGE = 512;

  private final Set<Bug> bugs;
  private final VersionStore store;
  private final SplittableRandom random;
  private final boolean isUninitializedFlagSet;

  // Both are in timestamp order.
  private Map<String, Long> recentStamps = new LinkedHashMap<>();
  private final Map<String, Long> flushedStamps = new LinkedHashMap<>();
  private long lastStamp;

  /** {@code random} is used only by the coin-toss bugs. */
  WriteConflictDetector(Set<Bug> bugs, VersionStore store, SplittableRandom random) {
    this.store = store;
    this.bugs = bugs;
    this.random = random;
    this.isUninitializedFlagSet = random.nextBoolean();
  }

  /** Returns the timestamp of the last write to {@code key}, or 0 if every snapshot includes it. */
  long findStamp(String key) {
    Long stamp = recentStamps.get(key);
    return stamp != null ? stamp : flushedStamps.getOrDefault(key, 0L);
  }

  /** Returns whether a key that {@code transaction} wrote was committed after its snapshot. */
  boolean hasConflict(MvccTransaction transaction) {
    int keyIndex = 0;
    for (String key : transaction.writes.keySet()) {
      long stamp = findStamp(key);
      if (stamp > transaction.snapshot && !isConflictMissed(transaction, key, keyIndex, stamp)) {
        return true;
      }
      keyIndex++;
    }
    return false;
  }

  /** The faults of the comparison; always false in a correct engine. */
  private boolean isConflictMissed(
      MvccTransaction transaction, String key, int keyIndex, long stamp) {
    for (Bug bug : bugs) {
      boolean isMissed =
          switch (bug) {
            case LOST_UPDATE -> transaction.readTimestamps.containsKey(key);
            case RANGE_DELETE_UNVALIDATED, CONDITIONAL_PUT_UNVALIDATED ->
                transaction.unvalidatedKeys.contains(key);
            case LAST_COMMIT_ONLY -> stamp != lastStamp;
            case TIMESTAMP_WRAPAROUND ->
                (stamp & NARROW_TIMESTAMP_MASK) <= (transaction.snapshot & NARROW_TIMESTAMP_MASK);
            case LAST_SHARD_UNCHECKED -> computeHash(key, SHARD_COUNT) == SHARD_COUNT - 1;
            case COIN_TOSS -> random.nextBoolean();
            case PROCESS_COIN_TOSS -> isUninitializedFlagSet;
            case PAIR_COMMON -> keyIndex > 0;
            case PAIR_RARE ->
                keyIndex == 0
                    && computeChecksum(key, stamp) == computeChecksum(key, transaction.snapshot);
            case COLLATED_STAMP_LOOKUP -> findStamp(collateKey(key)) <= transaction.snapshot;
            default -> false;
          };
      if (isMissed) {
        return true;
      }
    }
    return false;
  }

  private int computeChecksum(String key, long timestamp) {
    return computeHash(key + '=' + store.readValue(key, timestamp), CHECKSUM_RANGE);
  }

  /** Returns a uniform hash below {@code range}; the generator serves as a mixing function. */
  private static int computeHash(String text, int range) {
    return new SplittableRandom(text.hashCode()).nextInt(range);
  }

  /** Returns {@code key} under a case-insensitive, space-padded ASCII collation. */
  private static String collateKey(String key) {
    return key.stripTrailing().toLowerCase(Locale.ROOT).replaceAll("[^\\p{ASCII}]", "?");
  }

  void recordWrite(String key, long timestamp, boolean isDelete) {
    lastStamp = timestamp;
    recentStamps.remove(key);
    recentStamps.put(key, timestamp);
    if (bugs.contains(Bug.DELETE_ERASES_STAMP) && isDelete) {
      recentStamps.remove(key);
    }
  }

  void recordAbort(Set<String> writtenKeys) {
    if (bugs.contains(Bug.ABORT_ERASES_STAMP)) {
      recentStamps.keySet().removeAll(writtenKeys);
    }
  }

  /** Merges the recent generation into the flushed one. */
  void flushStamps() {
    if (bugs.contains(Bug.FLUSH_DROPS_STAMPS)) {
      flushedStamps.clear();
    }
    for (Map.Entry<String, Long> stamp : recentStamps.entrySet()) {
      flushedStamps.remove(stamp.getKey());
      flushedStamps.put(stamp.getKey(), stamp.getValue());
    }
    recentStamps = new LinkedHashMap<>();
  }

  void collectGarbage(long horizon) {
    removeStamps(recentStamps, horizon);
    removeStamps(flushedStamps, horizon);
  }

  private static void removeStamps(Map<String, Long> generation, long horizon) {
    Iterator<Long> stamps = generation.values().iterator();
    while (stamps.hasNext() && stamps.next() <= horizon) {
      stamps.remove();
    }
  }
}
