package isofarm.search.fault;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Transactions that only read, or write one key, for which targets often have a fast path that
 * skips validation.
 */
final class Probes {
  /** Three hashed keys reach a given one of three shards with probability 0.7. */
  private static final int KEY_COUNT = 3;

  private final Load load;
  private final Request begin;
  private final Settings settings;
  private final SeededRandom random;
  private final Supplier<String> newKeys;
  private final List<String> keys = new ArrayList<>();

  Probes(
      Load load,
      IsolationLevel isolation,
      Settings settings,
      Supplier<String> newKeys,
      SeededRandom random) {
    this.load = load;
    this.settings = settings;
    this.random = random;
    begin = new Request(Verb.BEGIN, isolation.toString(), "");
    this.newKeys = newKeys;
  }

  List<String> getKeys() {
    return keys;
  }

  /**
   * Writes new keys through a healthy node. Each of {@code readerNodes} reads them afterwards, and
   * at times before.
   */
  void addVisibilityProbe(List<Integer> readerNodes) {
    for (String key : Stream.generate(newKeys).limit(KEY_COUNT).toList()) {
      if (random.drawChance(load.activeFaults.isEmpty() ? 50 : 15)) {
        readerNodes.forEach(node -> addRead(node, key));
      }
      addWrite(load.drawHealthyNode(), key);
      readerNodes.forEach(node -> addRead(node, key));
    }
  }

  /**
   * A transaction on {@code readerNode} reads one key before two separate commits, and the key of
   * the second after them.
   */
  void addSnapshotProbe(int readerNode) {
    List<String> pair = List.of(newKeys.get(), newKeys.get());
    Runnable addSecondRead =
        load.addProgramStart(
            readerNode,
            List.of(begin, createRead(pair.get(0)), createRead(pair.get(1)), Request.COMMIT),
            2);
    pair.forEach(key -> addWrite(load.drawHealthyNode(), key));
    addSecondRead.run();
  }

  /**
   * Begins transactions on {@code readerNode}. The result writes new keys through a healthy node,
   * and reads them in those transactions. A node that answers no BEGIN in the meantime still has
   * these reads in its sockets.
   */
  Runnable addVisibilityProbeStart(int readerNode) {
    Map<String, Runnable> readsByKey = new LinkedHashMap<>();
    Stream.generate(newKeys)
        .limit(KEY_COUNT)
        .forEach(
            key ->
                readsByKey.put(
                    key,
                    load.addProgramStart(
                        readerNode, List.of(begin, createRead(key), Request.COMMIT), 1)));
    return () ->
        readsByKey.forEach(
            (key, addRead) -> {
              addWrite(load.drawHealthyNode(), key);
              addRead.run();
            });
  }

  /** Writes a new key through {@code node}. */
  void addWrite(int node) {
    addWrite(node, newKeys.get());
  }

  private void addWrite(int node, String key) {
    keys.add(key);
    addTransaction(
        node,
        settings.isEnabled(Parameter.LISTS)
            ? new Request(Verb.APPEND, key, "1" + Request.ELEMENT_TERMINATOR)
            : new Request(Verb.PUT, key, "1"));
  }

  void addRead(int node, String key) {
    addTransaction(node, createRead(key));
  }

  private Request createRead(String key) {
    return createRead(key, settings, random);
  }

  static Request createRead(String key, Settings settings, SeededRandom random) {
    return random.drawChance(settings.getValue(Parameter.SCANS) / 2)
        ? new Request(Verb.SCAN, key, key + "!")
        : new Request(Verb.GET, key, "");
  }

  private void addTransaction(int node, Request operation) {
    load.addProgram(node, List.of(begin, operation, Request.COMMIT));
  }
}
