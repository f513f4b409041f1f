package isofarm.search.fault;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of one fault round, and transactions on them. Every written value is unique on its key.
 */
final class RoundTransactions {
  /** Six keys lie on at least two of three shards in all but 1 of 243 rounds. */
  private static final int SHARED_KEY_COUNT = 6;

  private static final int AUDIT_READ_LIMIT = 16;
  private static final int LONG_VALUE_PERCENT = 20;
  private static final int BULK_PERCENT = 7;
  private static final int REWRITE_PERCENT = 15;

  /** Later, a scan across the round's keys would return too many rows of earlier rounds. */
  private static final int WIDE_SCAN_ROUND_LIMIT = 20;

  private final Set<Feature> features;
  private final Request begin;
  private final SeededRandom random;
  private final int roundNumber;
  private final List<String> keys = new ArrayList<>();
  private final Set<String> listKeys = new HashSet<>();
  private final int listPercent;
  private final int deletePercent;
  private final int blindPercent;
  private final int scanPercent;
  private final int lockPercent;
  private int valueCount;

  RoundTransactions(
      Set<Feature> features, IsolationLevel isolation, int roundNumber, SeededRandom random) {
    this.features = features;
    this.random = random;
    this.roundNumber = roundNumber;
    begin = new Request(Verb.BEGIN, isolation.toString(), "");
    deletePercent = drawPercent(Feature.DELETE, List.of(0, 0, 0, 40, 85));
    listPercent = deletePercent > 0 ? 0 : drawPercent(Feature.APPEND, List.of(0, 50, 100));
    scanPercent = drawPercent(Feature.SCAN, List.of(0, 0, 70));
    lockPercent = drawPercent(Feature.LOCK, List.of(0, 0, 60));
    blindPercent = random.drawElement(List.of(0, 50, 100));
    IntStream.range(0, SHARED_KEY_COUNT).forEach(unused -> createKey());
  }

  private int drawPercent(Feature feature, List<Integer> levels) {
    return features.contains(feature) ? random.drawElement(levels) : 0;
  }

  /** The first byte spreads the keys over range shards; the second is in no key of the workload. */
  String createKey() {
    String key = (char) ('a' + random.drawIndex(26)) + "!" + roundNumber + "." + keys.size();
    keys.add(key);
    if (random.drawChance(listPercent)) {
      listKeys.add(key);
    }
    return key;
  }

  /**
   * Returns from {@code minimum} to {@code maximum} distinct keys that the round's transactions
   * share.
   */
  List<String> drawSharedKeys(int minimum, int maximum) {
    List<String> shuffled = new ArrayList<>(getSharedKeys());
    random.shuffleElements(shuffled);
    return shuffled.subList(0, random.drawInteger(minimum, maximum));
  }

  /** Returns the round's keys, so far. */
  List<String> getKeys() {
    return keys;
  }

  /**
   * Returns BEGIN and updates of {@code writtenKeys}; at times with long values or many new keys.
   */
  List<Request> openWriter(List<String> writtenKeys) {
    int valueSize = random.drawChance(LONG_VALUE_PERCENT) ? random.drawLogUniform(100, 40_000) : 0;
    List<Request> requests = new ArrayList<>(List.of(begin));
    writtenKeys.forEach(
        key -> addUpdate(key, random.drawChance(blindPercent), valueSize, requests));
    if (random.drawChance(REWRITE_PERCENT)) {
      addUpdate(writtenKeys.get(0), true, 0, requests);
    }
    if (random.drawChance(BULK_PERCENT)) {
      IntStream.range(0, random.drawLogUniform(4, 140))
          .forEach(unused -> addUpdate(createKey(), true, 0, requests));
    }
    return requests;
  }

  /**
   * Returns BEGIN and exactly these operations, since a further one may make the target validate
   * more.
   */
  List<Request> openTransaction(List<String> readKeys, List<String> writtenKeys) {
    List<Request> requests = new ArrayList<>(List.of(begin));
    readKeys.forEach(key -> requests.add(createRead(key, false)));
    writtenKeys.forEach(key -> requests.add(createWrite(key, 0)));
    return requests;
  }

  /** Returns a transaction that writes every shared key, so that later ones find rows to delete. */
  List<Request> createLoader() {
    return appendRequest(openTransaction(List.of(), getSharedKeys()), Request.COMMIT);
  }

  List<String> getSharedKeys() {
    return List.copyOf(keys.subList(0, SHARED_KEY_COUNT));
  }

  /** Returns BEGIN, reads of {@code readKeys}, and at times a write of a new key. */
  List<Request> openBystander(List<String> readKeys) {
    List<Request> requests = new ArrayList<>(List.of(begin));
    readKeys.forEach(key -> requests.add(createRead(key, true)));
    if (readKeys.isEmpty() || random.drawChance(50)) {
      requests.add(createWrite(createKey(), 0));
    }
    return requests;
  }

  /**
   * Returns reads of {@code readKeys}, writes of {@code writtenKeys} and COMMIT, which end a
   * bystander.
   */
  List<Request> finishBystander(List<String> readKeys, List<String> writtenKeys) {
    List<Request> requests = openTransaction(readKeys, writtenKeys);
    return appendRequest(requests.subList(1, requests.size()), Request.COMMIT);
  }

  /**
   * Returns a transaction that reads {@code key} before it writes it, and so hides no lost version.
   */
  List<Request> createUpdater(String key) {
    List<Request> requests = new ArrayList<>(List.of(begin));
    addUpdate(key, false, 0, requests);
    return appendRequest(requests, Request.COMMIT);
  }

  /** Returns a transaction that writes a new key. */
  List<Request> createInserter() {
    return List.of(begin, createWrite(createKey(), 0), Request.COMMIT);
  }

  /**
   * Returns a transaction that reads {@code readKeys}, at times with one scan across their shards.
   */
  List<Request> createReader(List<String> readKeys) {
    if (readKeys.size() > 1
        && roundNumber <= WIDE_SCAN_ROUND_LIMIT
        && random.drawChance(scanPercent)) {
      return List.of(
          begin,
          new Request(Verb.SCAN, Collections.min(readKeys), Collections.max(readKeys) + "!"),
          Request.COMMIT);
    }
    return createPointReader(readKeys);
  }

  private List<Request> createPointReader(List<String> readKeys) {
    List<Request> requests = new ArrayList<>(List.of(begin));
    readKeys.forEach(key -> requests.add(createRead(key, false)));
    return appendRequest(requests, Request.COMMIT);
  }

  /** Returns short transactions that together read {@code readKeys}. */
  List<List<Request>> createAudit(List<String> readKeys) {
    return IntStream.iterate(0, start -> start < readKeys.size(), start -> start + AUDIT_READ_LIMIT)
        .mapToObj(start -> readKeys.stream().skip(start).limit(AUDIT_READ_LIMIT).toList())
        .map(this::createPointReader)
        .toList();
  }

  static List<Request> appendRequest(List<Request> requests, Request last) {
    return Stream.concat(requests.stream(), Stream.of(last)).toList();
  }

  /** A delete is never blind, because one that finds no row may do nothing. */
  private void addUpdate(String key, boolean isBlind, int valueSize, List<Request> requests) {
    boolean deletes =
        !listKeys.contains(key)
            && keys.indexOf(key) < SHARED_KEY_COUNT
            && random.drawChance(deletePercent);
    if (deletes || !isBlind) {
      requests.add(createRead(key, true));
    }
    requests.add(deletes ? new Request(Verb.DELETE, key, "") : createWrite(key, valueSize));
  }

  private Request createRead(String key, boolean mayLock) {
    if (mayLock && random.drawChance(lockPercent)) {
      return new Request(Verb.GETFORUPDATE, key, "");
    }
    return random.drawChance(scanPercent)
        ? new Request(Verb.SCAN, key, key + "!")
        : new Request(Verb.GET, key, "");
  }

  /** Only registers get long values, so that no list outgrows the protocol's limit. */
  private Request createWrite(String key, int valueSize) {
    String value = Integer.toString(++valueCount);
    return listKeys.contains(key)
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value + "x".repeat(valueSize));
  }
}
