package isofarm.benchmarks.search.mutant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The state of a database. A version of a key is the committed transaction that wrote it. */
final class Store {
  /** By key, its writers in commit order. */
  final NavigableMap<String, List<Transaction>> versions = new TreeMap<>();

  /** In commit order; the timestamp of a transaction is its index plus 1. */
  final List<Transaction> committed = new ArrayList<>();

  /** In the order of their BEGIN. */
  final List<Transaction> open = new ArrayList<>();

  /** By key, the timestamp at which a writer of it last ended without committing. */
  final Map<String, Integer> abortTimestamps = new HashMap<>();

  /** By key, the timestamp at which a writer of it last closed its connection. */
  final Map<String, Integer> disconnectTimestamps = new HashMap<>();

  /** By key, the timestamp at which a waiter for it last closed its connection. */
  final Map<String, Integer> cancelTimestamps = new HashMap<>();

  /** The keys whose latest version is not a delete. */
  final Set<String> presentKeys = new HashSet<>();

  /** The timestamp of the latest commit that deleted the last row. */
  int emptiedTimestamp = -1;

  int peakRowCount;
  int maintenanceTimestamp = -1;
  int deadlockTimestamp = -1;

  int getTimestamp() {
    return committed.size();
  }

  List<Transaction> getVersions(String key) {
    return versions.getOrDefault(key, List.of());
  }

  /** Returns the transactions that committed after the snapshot of {@code transaction}. */
  List<Transaction> listConcurrent(Transaction transaction) {
    return committed.subList(transaction.snapshotTimestamp, committed.size());
  }
}
