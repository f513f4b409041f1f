package isofarm.yardstick.screening;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.yardstick.server.EngineType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Generates short interleavings of 2 to 4 transactions, independently of isofarm's search.
 * mutants.tsv names them by seed, so a change here needs a new screening.
 */
final class RandomSchedules {
  /** The seeds are 0 to COUNT - 1. */
  static final int COUNT = 2000;

  private static final List<String> KEYS = List.of("a", "b", "c", "d");

  private final Random random;
  private final EngineType engine;
  private final boolean usesLists;
  private final List<Step> steps = new ArrayList<>();
  private int writeCount;

  private RandomSchedules(String engineName, int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    engine = EngineType.parsePrefix(engineName);
    usesLists = random.nextBoolean();
  }

  static List<Step> generateSchedule(String engineName, int seed) {
    return new RandomSchedules(engineName, seed).generateSteps();
  }

  /** One transaction creates about half the keys first, and another reads all keys last. */
  private List<Step> generateSteps() {
    steps.addAll(
        buildTransaction(
            1,
            KEYS.stream().filter(key -> random.nextBoolean()).map(this::generateWrite).toList(),
            Request.COMMIT));
    List<Deque<Step>> programs = new ArrayList<>();
    for (int session = random.nextInt(2, 5); session > 0; session--) {
      programs.add(
          buildTransaction(
              session,
              Stream.generate(this::generateOperation).limit(random.nextInt(1, 5)).toList(),
              random.nextInt(5) == 0 ? Request.ROLLBACK : Request.COMMIT));
    }
    if (engine == EngineType.JE && random.nextInt(4) == 0) {
      var task = new Request(Verb.MAINTAIN, "compress", "");
      programs.add(new ArrayDeque<>(List.of(new Step(programs.size() + 1, task, Reply.OK, 0))));
    }
    while (!programs.isEmpty()) {
      steps.add(programs.get(random.nextInt(programs.size())).remove());
      programs.removeIf(Deque::isEmpty);
    }
    steps.addAll(
        buildTransaction(
            1, KEYS.stream().map(key -> new Request(Verb.GET, key, "")).toList(), Request.COMMIT));
    return steps;
  }

  private Deque<Step> buildTransaction(int session, List<Request> operations, Request end) {
    Deque<Step> program = new ArrayDeque<>();
    program.add(new Step(session, new Request(Verb.BEGIN, engine.getIsolation(), ""), Reply.OK, 0));
    operations.forEach(operation -> program.add(new Step(session, operation, Reply.OK, 0)));
    program.add(new Step(session, end, Reply.OK, 0));
    return program;
  }

  private Request generateOperation() {
    int keyIndex = random.nextInt(KEYS.size());
    String key = KEYS.get(keyIndex);
    return switch (random.nextInt(8)) {
      case 0, 1 -> new Request(Verb.GET, key, "");
      case 2 -> new Request(Verb.GETFORUPDATE, key, "");
      case 3 -> new Request(Verb.SCAN, key, KEYS.get(random.nextInt(keyIndex, KEYS.size())) + "z");
      case 4 ->
          engine == EngineType.JE && !usesLists
              ? new Request(Verb.DELETE, key, "")
              : generateWrite(key);
      default -> generateWrite(key);
    };
  }

  private Request generateWrite(String key) {
    String value = Integer.toString(++writeCount);
    return usesLists
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value);
  }
}
