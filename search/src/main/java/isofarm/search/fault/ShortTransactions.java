package isofarm.search.fault;

import isofarm.config.IsolationLevel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The load of a {@link FaultSequence}. Most writes have a new key, so that no later write hides
 * their loss, and most reads have one of the latest keys.
 */
final class ShortTransactions {
  /** The shapes of a writing transaction. */
  private enum Shape {
    ONE_KEY,
    /** Tests atomicity across shards. */
    TWO_KEYS,
    /** Reads one key and writes another. A later transaction does the reverse. */
    READ_AND_WRITE,
    /** Reads and writes one of the latest keys. */
    UPDATE
  }

  private static final int[] SHAPE_WEIGHTS = {45, 20, 20, 15};
  private static final int REVERSAL_PERCENT = 50;

  private final Load load;
  private final Request begin;
  private final Settings settings;
  private final List<String> tasks;
  private final Supplier<String> newKeys;
  private final SeededRandom random;
  private final boolean usesLists;

  /** The written keys, latest first. */
  private final List<String> keys = new ArrayList<>();

  /** The operations that form a cycle with the latest {@link Shape#READ_AND_WRITE}. */
  private @Nullable List<Request> reversal;

  private int valueCount;

  ShortTransactions(
      FaultRun run,
      IsolationLevel isolation,
      Settings settings,
      Supplier<String> newKeys,
      SeededRandom random) {
    load = run.load;
    tasks = run.tasks;
    this.settings = settings;
    this.newKeys = newKeys;
    this.random = random;
    begin = new Request(Verb.BEGIN, isolation.toString(), "");
    usesLists = settings.isEnabled(Parameter.LISTS);
  }

  List<String> getKeys() {
    return keys;
  }

  /**
   * Reads the latest keys on the live nodes, before a write can repair the state that a read would
   * show.
   */
  void addReads() {
    for (int node : load.listNodesBelow(Fault.Effect.DOWN)) {
      addTransaction(node, List.of(createRead(drawLatestKey())));
    }
  }

  /**
   * Adds up to {@code maxCount} writes, each of which {@code suspectNode} then reads if it is live.
   */
  void addWrites(int maxCount, int suspectNode) {
    List<Integer> liveNodes = load.listNodesBelow(Fault.Effect.DOWN);
    for (int count = random.drawInteger(maxCount / 2, maxCount); count > 0; count--) {
      addWrite(random.drawChance(75) ? load.drawHealthyNode() : random.drawElement(liveNodes));
      addTransaction(
          liveNodes.contains(suspectNode) ? suspectNode : random.drawElement(liveNodes),
          List.of(createRead(keys.get(0))));
    }
  }

  void addWrite(int node) {
    addTransaction(node, drawWritingOperations());
  }

  /** Begins a writing transaction on a node that answers. The result adds its commit, once. */
  Runnable addOpenWrite() {
    List<Integer> nodes = load.listNodesBelow(Fault.Effect.SUSPENDED);
    if (nodes.isEmpty()) {
      return () -> {};
    }
    List<Request> requests = createTransaction(drawWritingOperations());
    return load.addProgramStart(random.drawElement(nodes), requests, requests.size() - 1);
  }

  /** Adds a task with the probability that the settings give. */
  void addTask(int node) {
    if (random.drawChance(settings.getValue(Parameter.MAINTENANCE) / 2)
        && load.listNodesBelow(Fault.Effect.SUSPENDED).contains(node)) {
      load.addProgram(node, List.of(new Request(Verb.MAINTAIN, random.drawElement(tasks), "")));
    }
  }

  private List<Request> drawWritingOperations() {
    if (reversal != null && random.drawChance(REVERSAL_PERCENT)) {
      List<Request> operations = Objects.requireNonNull(reversal);
      reversal = null;
      recordKey(operations.get(1).first());
      return operations;
    }
    return switch (Shape.values()[random.drawWeightedIndex(SHAPE_WEIGHTS)]) {
      case ONE_KEY -> List.of(createWrite(addKey()));
      case TWO_KEYS -> List.of(createWrite(addKey()), createWrite(addKey()));
      case READ_AND_WRITE -> {
        String readKey = newKeys.get();
        String writtenKey = addKey();
        reversal = List.of(createRead(writtenKey), createWrite(readKey));
        yield List.of(createRead(readKey), createWrite(writtenKey));
      }
      case UPDATE -> {
        String key = drawLatestKey();
        recordKey(key);
        yield List.of(createRead(key), createWrite(key));
      }
    };
  }

  private String addKey() {
    recordKey(newKeys.get());
    return keys.get(0);
  }

  private void recordKey(String key) {
    keys.remove(key);
    keys.add(0, key);
  }

  private String drawLatestKey() {
    if (keys.isEmpty()) {
      return newKeys.get();
    }
    return keys.get(random.drawChance(50) ? 0 : random.drawLogUniform(1, keys.size()) - 1);
  }

  private Request createRead(String key) {
    return Probes.createRead(key, settings, random);
  }

  private Request createWrite(String key) {
    String value = Integer.toString(++valueCount);
    return usesLists
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value);
  }

  private List<Request> createTransaction(List<Request> operations) {
    return Stream.of(List.of(begin), operations, List.of(Request.COMMIT))
        .flatMap(List::stream)
        .toList();
  }

  private void addTransaction(int node, List<Request> operations) {
    load.addProgram(node, createTransaction(operations));
  }
}
