package isofarm.benchmarks.search.mutant;

import isofarm.benchmarks.search.mutant.Transaction.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** A condition that an implementation might branch on, under which a {@link Fault} occurs. */
public final class Trigger {
  /** A decision about {@code own} on {@code key}, which {@code other} has accessed too. */
  record Decision(Store store, Transaction own, String key, Transaction other) {
    List<Transaction> getVersions() {
      return store.getVersions(key);
    }

    long countOpen(Predicate<Transaction> filter) {
      return store.open.stream().filter(filter).count();
    }

    boolean haveEqualValues(Transaction first, Transaction second) {
      Optional<String> value = first.writes.getOrDefault(key, Optional.empty());
      return value.isPresent() && value.equals(second.writes.get(key));
    }

    /** Returns whether the latest version has the value of the one {@code distance} before it. */
    boolean repeatsVersion(int distance) {
      List<Transaction> versions = getVersions();
      int lastIndex = versions.size() - 1;
      return lastIndex >= distance
          && haveEqualValues(versions.get(lastIndex), versions.get(lastIndex - distance));
    }

    /** Returns the number of commits since the snapshot of {@code own}. */
    int countRecentCommits() {
      return store.getTimestamp() - own.snapshotTimestamp;
    }
  }

  /** Makes every protocol correct. */
  public static final Trigger NEVER = new Trigger("never", 0, decision -> false);

  private final String name;
  private final int threshold;
  final Predicate<Decision> condition;

  private Trigger(String name, int threshold, Predicate<Decision> condition) {
    this.name = name;
    this.threshold = threshold;
    this.condition = condition;
  }

  public String getName() {
    return name;
  }

  /** Returns the size of the build-up that the condition needs; 0 for none. */
  public int getThreshold() {
    return threshold;
  }

  public static List<Trigger> listTriggers() {
    Catalog catalog = new Catalog();
    catalog.addTrigger("always", d -> true);
    addSizeTriggers(catalog);
    addAccessTriggers(catalog);
    addSessionTriggers(catalog);
    addKeyTriggers(catalog);
    addHistoryTriggers(catalog);
    addConcurrencyTriggers(catalog);
    addThresholdTriggers(catalog);
    addValueTriggers(catalog);
    return catalog.triggers;
  }

  private static void addSizeTriggers(Catalog catalog) {
    for (int limit : new int[] {6, 24, 100}) {
      catalog.addForBoth("reads>" + limit, (t, key) -> t.countOperations(false) > limit);
      catalog.addForBoth("writes>" + limit, (t, key) -> t.writes.size() > limit);
    }
    for (int limit : new int[] {4, 32}) {
      catalog.addForBoth("access-index>" + limit, (t, key) -> t.findAccess(key) > limit);
      catalog.addForBoth(
          "later-operations>" + limit, (t, key) -> t.operations.size() - t.findAccess(key) > limit);
    }
    catalog.addForBoth("scanned-rows>100", (t, key) -> t.scannedRowCount > 100);
    catalog.addForBoth(
        "written-bytes>32768",
        (t, key) ->
            t.writes.values().stream().mapToInt(value -> value.orElse("").length()).sum() > 32_768);
    catalog.addForBoth("access-index=8", (t, key) -> t.findAccess(key) == 8);
    catalog.addForBoth(
        "least-of-12-keys",
        (t, key) ->
            t.operations.size() >= 12
                && t.operations.stream().allMatch(each -> each.first().compareTo(key) >= 0));
    catalog.addForBoth(
        "greatest-of-12-keys",
        (t, key) ->
            t.operations.size() >= 12
                && t.operations.stream().allMatch(each -> each.first().compareTo(key) <= 0));
    catalog.addForBoth(
        "value>1024",
        (t, key) -> t.writes.getOrDefault(key, Optional.empty()).orElse("").length() > 1024);
  }

  private static void addAccessTriggers(Catalog catalog) {
    catalog.addForBoth("one-operation", (t, key) -> t.operations.size() == 1);
    catalog.addForBoth("no-writes", (t, key) -> t.writes.isEmpty() && t.operations.size() > 1);
    catalog.addForBoth(
        "no-reads", (t, key) -> t.countOperations(false) == 0 && t.writes.size() > 1);
    catalog.addForBoth("blind-put", (t, key) -> t.hasAccessed(Verb.PUT, key) && !t.hasRead(key));
    catalog.addForBoth("written-twice", (t, key) -> countAccesses(t, key, true) > 1);
    catalog.addForBoth("read-twice", (t, key) -> countAccesses(t, key, false) > 1);
    catalog.addForBoth(
        "read-own-write",
        (t, key) -> t.hasRead(key) && t.operations.get(t.findAccess(key)).verb().isWrite());
    for (Verb verb : List.of(Verb.DELETE, Verb.SCAN, Verb.GETFORUPDATE, Verb.APPEND)) {
      catalog.addForBoth(verb.toString(), (t, key) -> t.hasAccessed(verb, key));
    }
    catalog.addForBoth(
        "delete-and-put",
        (t, key) -> t.hasAccessed(Verb.DELETE, key) && t.hasAccessed(Verb.PUT, key));
    catalog.addForBoth(
        "scan-starts-at-key",
        (t, key) ->
            t.operations.stream()
                .anyMatch(each -> each.verb() == Verb.SCAN && each.first().equals(key)));
  }

  private static void addSessionTriggers(Catalog catalog) {
    catalog.addForBoth("after-abort", (t, key) -> followsOutcome(t, Outcome.ABORTED));
    catalog.addForBoth("after-rollback", (t, key) -> followsOutcome(t, Outcome.ROLLED_BACK));
    catalog.addForBoth(
        "retry-of-key",
        (t, key) ->
            t.predecessor != null
                && t.predecessor.outcome != Outcome.COMMITTED
                && t.predecessor.writes.containsKey(key));
    catalog.addForBoth(
        "after-empty", (t, key) -> t.predecessor != null && t.predecessor.operations.isEmpty());
    catalog.addForBoth("late-snapshot", (t, key) -> t.snapshotTimestamp > t.beginTimestamp);
    catalog.addForBoth("declared-read-only", (t, key) -> t.mode.isReadOnly());
    catalog.addForBoth("read-committed", (t, key) -> isReadCommitted(t));
    catalog.addForBoth(
        "after-read-committed",
        (t, key) -> t.predecessor != null && isReadCommitted(t.predecessor));
    catalog.addForBoth("waited", (t, key) -> t.hasWaited);
  }

  private static void addKeyTriggers(Catalog catalog) {
    catalog.addTrigger("key-hash-1-in-64", d -> (d.key.hashCode() * 0x9e3779b9) >>> 26 == 0);
    catalog.addTrigger("key>64-bytes", d -> d.key.length() > 64);
    catalog.addTrigger("key-high-byte", d -> d.key.chars().anyMatch(each -> each > 127));
    catalog.addTrigger(
        "key-first-version", d -> d.getVersions().stream().allMatch(d.other::equals));
    catalog.addTrigger(
        "key-was-deleted",
        d ->
            d.getVersions().stream()
                .anyMatch(t -> t != d.other && Optional.empty().equals(t.writes.get(d.key))));
    for (int limit : new int[] {3, 16, 64}) {
      catalog.addTrigger("key-versions>" + limit, d -> d.getVersions().size() > limit);
    }
    catalog.addTrigger(
        "key-cold",
        d ->
            d.getVersions().stream()
                    .filter(t -> t.commitTimestamp <= d.own.snapshotTimestamp && t != d.other)
                    .mapToInt(t -> d.own.snapshotTimestamp - t.commitTimestamp)
                    .min()
                    .orElse(0)
                > 100);
    catalog.addTrigger(
        "key-disconnect-meanwhile",
        d -> d.store.disconnectTimestamps.getOrDefault(d.key, -1) >= d.own.beginTimestamp);
    catalog.addTrigger(
        "key-cancel-meanwhile",
        d -> d.store.cancelTimestamps.getOrDefault(d.key, -1) >= d.own.beginTimestamp);
    catalog.addTrigger(
        "key-abort-meanwhile",
        d -> d.store.abortTimestamps.getOrDefault(d.key, -1) > d.own.snapshotTimestamp);
  }

  private static void addHistoryTriggers(Catalog catalog) {
    for (int limit : new int[] {2, 12, 100}) {
      catalog.addTrigger("snapshot-age>" + limit, d -> d.countRecentCommits() > limit);
      catalog.addTrigger(
          "commits-after-other>" + limit,
          d -> d.store.getTimestamp() - d.other.commitTimestamp > limit);
    }
    for (int limit : new int[] {1, 4}) {
      catalog.addTrigger(
          "key-newer-versions>" + limit,
          d ->
              d.getVersions().stream()
                      .filter(t -> t.commitTimestamp > d.own.snapshotTimestamp)
                      .count()
                  > limit);
    }
    catalog.addTrigger("timestamp-1-in-64", d -> d.store.getTimestamp() % 64 == 0);
    catalog.addTrigger(
        "maintenance-meanwhile", d -> d.store.maintenanceTimestamp > d.own.snapshotTimestamp);
    catalog.addTrigger(
        "deadlock-meanwhile", d -> d.store.deadlockTimestamp >= d.own.beginTimestamp);
  }

  private static void addConcurrencyTriggers(Catalog catalog) {
    for (int limit : new int[] {3, 7, 15}) {
      catalog.addTrigger("open>" + limit, d -> d.store.open.size() > limit);
    }
    catalog.addTrigger("no-third-open", d -> d.countOpen(t -> t != d.own && t != d.other) == 0);
    catalog.addTrigger(
        "old-third-open", d -> d.store.open.get(0).beginTimestamp < d.own.beginTimestamp - 20);
    catalog.addTrigger("key-readers>2", d -> d.countOpen(t -> t.hasRead(d.key)) > 2);
    catalog.addTrigger("waiters>1", d -> d.countOpen(t -> t.blockedRequest != null) > 1);
  }

  private static void addThresholdTriggers(Catalog catalog) {
    for (int limit : new int[] {2_048, 16_384}) {
      catalog.threshold = limit;
      catalog.addForBoth("operations>" + limit, (t, key) -> t.operations.size() > limit);
      catalog.addTrigger("own-scanned-rows>" + limit, d -> d.own.scannedRowCount > limit);
      catalog.addTrigger("key-versions>" + limit, d -> d.getVersions().size() > limit);
      catalog.addTrigger(
          "commits-after-other>" + limit,
          d -> d.store.getTimestamp() - d.other.commitTimestamp > limit);
      catalog.addTrigger(
          "tombstones>" + limit, d -> d.store.versions.size() - d.store.presentKeys.size() > limit);
    }
    catalog.threshold = 2_048;
    catalog.addTrigger("open>128", d -> d.store.open.size() > 128);
    catalog.addTrigger(
        "inserts-meanwhile>512", d -> d.store.versions.size() - d.own.snapshotKeyCount > 512);
    catalog.addTrigger(
        "large-store-emptied",
        d -> d.store.peakRowCount > 512 && d.store.emptiedTimestamp == d.own.snapshotTimestamp);
    for (int millis : new int[] {100, 250, 500}) {
      catalog.addTrigger("idle-millis>" + millis, d -> d.own.idleMillis > millis);
    }
    catalog.threshold = 0;
    catalog.addTrigger("store-emptied", d -> d.store.emptiedTimestamp == d.own.snapshotTimestamp);
  }

  private static void addValueTriggers(Catalog catalog) {
    catalog.addForBoth("empty-value", (t, key) -> Optional.of("").equals(t.writes.get(key)));
    for (Verb verb : List.of(Verb.PUT, Verb.DELETE)) {
      catalog.addTrigger(
          "appended-after-" + verb,
          d ->
              d.other.hasAccessed(Verb.APPEND, d.key)
                  && d.getVersions().stream().anyMatch(t -> t.hasAccessed(verb, d.key)));
    }
    catalog.addTrigger("equal-writes", d -> d.own != d.other && d.haveEqualValues(d.own, d.other));
    catalog.addTrigger("value-unchanged", d -> d.repeatsVersion(1));
    catalog.addTrigger("value-restored", d -> d.repeatsVersion(2) && !d.repeatsVersion(1));
  }

  private static long countAccesses(Transaction transaction, String key, boolean isWrite) {
    Predicate<Request> isAccess = each -> each.verb().isWrite() == isWrite && each.coversKey(key);
    return transaction.operations.stream().filter(isAccess).count();
  }

  private static boolean isReadCommitted(Transaction transaction) {
    return transaction.mode.level().equals("read-committed");
  }

  private static boolean followsOutcome(Transaction transaction, Outcome outcome) {
    return transaction.predecessor != null && transaction.predecessor.outcome == outcome;
  }

  private static final class Catalog {
    final List<Trigger> triggers = new ArrayList<>();

    /** The threshold of the triggers that are added next. */
    int threshold;

    void addTrigger(String name, Predicate<Decision> condition) {
      triggers.add(new Trigger(name, threshold, condition));
    }

    /** Adds {@code condition} once for each of a decision's two transactions. */
    void addForBoth(String name, BiPredicate<Transaction, String> condition) {
      addTrigger("own-" + name, d -> condition.test(d.own, d.key));
      addTrigger("other-" + name, d -> condition.test(d.other, d.key));
    }
  }
}
