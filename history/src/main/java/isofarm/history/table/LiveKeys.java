package isofarm.history.table;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the deleted keys that have a row at some time during a transaction, going by the order of
 * the replies. It sweeps the history once, so the transactions must be given in ascending order.
 */
final class LiveKeys {
  /** The steps from a writer's start to the end of the next committed deleter. */
  private record Lifetime(String key, int start, int end) {}

  /** Sorted by start. */
  private final List<Lifetime> lifetimes = new ArrayList<>();

  private final Queue<Lifetime> openLifetimes =
      new PriorityQueue<>(Comparator.comparingInt(Lifetime::end));
  private final NavigableMap<String, Integer> openCountsByKey = new TreeMap<>();
  private int startedCount;

  /** The keys whose lifetimes start during the current transaction. */
  private final NavigableSet<String> concurrentKeys = new TreeSet<>();

  private int currentId = NONE;

  LiveKeys(List<Transaction> transactions, Effects effects, Set<String> deletedKeys) {
    Map<String, NavigableSet<Integer>> deleteEndsByKey = new HashMap<>();
    for (Transaction transaction : transactions) {
      for (Effect effect : effects.listEffects(transaction)) {
        if (transaction.isCommitted() && effect.request().verb() == Verb.DELETE) {
          deleteEndsByKey
              .computeIfAbsent(effect.request().first(), key -> new TreeSet<>())
              .add(transaction.endIndex());
        }
      }
    }
    for (Transaction transaction : transactions) {
      for (Effect effect : effects.listEffects(transaction)) {
        Request request = effect.request();
        if (request.verb().isWrite()
            && request.verb() != Verb.DELETE
            && transaction.outcome() != Outcome.ABORTED
            && deletedKeys.contains(request.first())) {
          Integer end =
              deleteEndsByKey
                  .getOrDefault(request.first(), Collections.emptyNavigableSet())
                  .higher(transaction.endIndex());
          lifetimes.add(
              new Lifetime(
                  request.first(), transaction.id(), end == null ? Integer.MAX_VALUE : end));
        }
      }
    }
  }

  /** Returns those of the keys that {@code scan} covers. */
  SortedSet<String> findKeys(Transaction transaction, Request scan) {
    if (transaction.id() != currentId) {
      advanceSweep(transaction);
    }
    SortedSet<String> keys = new TreeSet<>();
    if (scan.first().compareTo(scan.second()) < 0) {
      keys.addAll(openCountsByKey.subMap(scan.first(), scan.second()).keySet());
      keys.addAll(concurrentKeys.subSet(scan.first(), scan.second()));
    }
    return keys;
  }

  private void advanceSweep(Transaction transaction) {
    currentId = transaction.id();
    for (;
        startedCount < lifetimes.size() && lifetimes.get(startedCount).start <= currentId;
        startedCount++) {
      openLifetimes.add(lifetimes.get(startedCount));
      openCountsByKey.merge(lifetimes.get(startedCount).key, 1, Integer::sum);
    }
    while (!openLifetimes.isEmpty() && openLifetimes.element().end < currentId) {
      openCountsByKey.computeIfPresent(
          openLifetimes.remove().key, (key, count) -> count == 1 ? null : count - 1);
    }
    concurrentKeys.clear();
    for (int index = startedCount;
        index < lifetimes.size() && lifetimes.get(index).start <= transaction.endIndex();
        index++) {
      concurrentKeys.add(lifetimes.get(index).key);
    }
  }
}
