package isofarm.search.race;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The transactions of one race round, on a few keys. */
final class RaceTransactions {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final String SCAN_END = "d";

  /**
   * The other rounds have a bare cycle, in which one wrong decision of the target gives a proof.
   */
  private static final int VARIED_PERCENT = 35;

  private static final int THREE_TRANSACTIONS_PERCENT = 40;
  private static final int SHARED_KEY_PERCENT = 30;
  private static final int FURTHER_OPERATION_PERCENT = 30;
  private static final int SHUFFLED_PERCENT = 50;
  private static final int ROLLBACK_PERCENT = 20;
  private static final int LIST_PERCENT = 65;
  private static final int SCAN_PERCENT = 25;
  private static final int READER_SCAN_PERCENT = 50;
  private static final int LOCKING_READ_PERCENT = 25;
  private static final int DELETE_PERCENT = 25;
  private static final int OTHER_FORM_PERCENT = 30;

  /** Indexed like the edge weights. */
  private enum Edge {
    READ_WRITE,
    WRITE_READ,
    WRITE_WRITE
  }

  private static final int[] SERIALIZABLE_EDGE_WEIGHTS = {68, 20, 12};

  /** Weaker models permit cycles of several anti-dependencies. */
  private static final int[] WEAKER_EDGE_WEIGHTS = {40, 30, 30};

  private final TargetInfo target;
  private final Request begin;
  private final SeededRandom random;
  private final boolean usesLists;
  private final boolean isVaried;

  private final Set<String> usedKeys = new TreeSet<>();
  private Verb finalReadVerb = Verb.GET;
  private int valueCount;

  RaceTransactions(TargetInfo target, Request begin, SeededRandom random) {
    this.target = target;
    this.begin = begin;
    this.random = random;
    isVaried = random.drawChance(VARIED_PERCENT);
    usesLists = drawFeature(Feature.APPEND, LIST_PERCENT);
  }

  /** Returns transactions of which each conflicts with the next, and the last with the first. */
  List<List<Request>> drawCycle(ConsistencyModel model) {
    int count = drawVariation(THREE_TRANSACTIONS_PERCENT) ? 3 : 2;
    List<List<Request>> bodies =
        Stream.<List<Request>>generate(ArrayList::new).limit(count).toList();
    int[] weights =
        model.implies(ConsistencyModel.SERIALIZABLE)
            ? SERIALIZABLE_EDGE_WEIGHTS
            : WEAKER_EDGE_WEIGHTS;
    for (int index = 0; index < count; index++) {
      Edge edge = Edge.values()[random.drawWeightedIndex(weights)];
      String key = KEYS.get(random.drawChance(SHARED_KEY_PERCENT) ? 0 : index);
      bodies.get(index).add(drawOperation(key, edge == Edge.READ_WRITE));
      bodies.get((index + 1) % count).add(drawOperation(key, edge == Edge.WRITE_READ));
    }
    return bodies.stream().map(this::completeTransaction).toList();
  }

  /** Returns a transaction that reads every key, once or twice. */
  List<Request> drawReader() {
    usedKeys.addAll(KEYS);
    List<Request> reads = new ArrayList<>();
    for (int count = random.drawInteger(1, 2); count > 0; count--) {
      reads.addAll(
          listReads(drawFeature(Feature.SCAN, READER_SCAN_PERCENT) ? Verb.SCAN : Verb.GET));
    }
    reads.replaceAll(this::drawForm);
    return wrapBody(reads, Request.COMMIT);
  }

  /** Returns a transaction that writes one or two keys, and may read before each write. */
  List<Request> drawWriter() {
    List<String> keys = new ArrayList<>(KEYS);
    random.shuffleElements(keys);
    List<Request> body = new ArrayList<>();
    for (String key : keys.subList(0, random.drawInteger(1, 2))) {
      // Only a read of the same key orders the writes of a register.
      if (!usesLists || random.drawChance(FURTHER_OPERATION_PERCENT)) {
        body.add(drawOperation(usesLists ? random.drawElement(KEYS) : key, true));
      }
      body.add(drawOperation(key, false));
    }
    return completeTransaction(body);
  }

  private List<Request> completeTransaction(List<Request> body) {
    while (drawVariation(FURTHER_OPERATION_PERCENT)) {
      body.add(drawOperation(random.drawElement(KEYS), random.drawIndex(2) == 0));
    }
    finalReadVerb =
        body.stream()
            .map(Request::verb)
            .filter(verb -> verb.isRead() && verb != Verb.GET)
            .findFirst()
            .orElse(finalReadVerb);
    body.replaceAll(this::drawForm);
    random.shuffleElements(body);
    if (!drawVariation(SHUFFLED_PERCENT)) {
      body.sort(Comparator.comparing(request -> request.verb().isWrite()));
    }
    return wrapBody(body, drawVariation(ROLLBACK_PERCENT) ? Request.ROLLBACK : Request.COMMIT);
  }

  /**
   * Returns a transaction that writes each used key, or with {@code leavesGap} not the middle one.
   */
  List<Request> createLoad(boolean leavesGap) {
    return wrapBody(
        usedKeys.stream()
            .filter(key -> !leavesGap || !key.equals(KEYS.get(1)))
            .map(this::createWrite)
            .toList(),
        Request.COMMIT);
  }

  /**
   * Returns a transaction that reads each key of the cycle. It uses the cycle's read verb, because
   * a passing run needs evidence that each verb reads committed writes.
   */
  List<Request> createFinalRead() {
    return wrapBody(listReads(finalReadVerb), Request.COMMIT);
  }

  private List<Request> listReads(Verb verb) {
    return verb == Verb.SCAN
        ? List.of(new Request(verb, KEYS.get(0), SCAN_END))
        : usedKeys.stream().map(key -> new Request(verb, key, "")).toList();
  }

  private Request drawForm(Request operation) {
    return random.drawChance(OTHER_FORM_PERCENT)
        ? operation.withForm(random.drawIndex(target.forms().countVariants(operation.verb())))
        : operation;
  }

  private List<Request> wrapBody(List<Request> body, Request end) {
    return Stream.of(List.of(begin), body, List.of(end)).flatMap(List::stream).toList();
  }

  private Request drawOperation(String key, boolean isRead) {
    usedKeys.add(key);
    if (!isRead) {
      return !usesLists && drawFeature(Feature.DELETE, DELETE_PERCENT)
          ? new Request(Verb.DELETE, key, "")
          : createWrite(key);
    } else if (drawFeature(Feature.SCAN, SCAN_PERCENT)) {
      return new Request(Verb.SCAN, random.drawElement(List.of(KEYS.get(0), key)), SCAN_END);
    }
    boolean isLocking = isVaried && drawFeature(Feature.LOCK, LOCKING_READ_PERCENT);
    return new Request(isLocking ? Verb.GETFORUPDATE : Verb.GET, key, "");
  }

  private boolean drawVariation(int percent) {
    return isVaried && random.drawChance(percent);
  }

  private boolean drawFeature(Feature feature, int percent) {
    return target.features().contains(feature) && random.drawChance(percent);
  }

  private Request createWrite(String key) {
    String value = Integer.toString(++valueCount);
    return usesLists
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value);
  }
}
