package isofarm.checker.engine;

import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws the operations of one run from a random subset of the verbs, on a few keys. */
final class RandomWorkload {
  private static final List<Verb> OPTIONAL_VERBS =
      List.of(
          Verb.GETFORUPDATE,
          Verb.SCAN,
          Verb.SCAN,
          Verb.DELETE,
          Verb.DELETERANGE,
          Verb.PUTIF,
          Verb.APPEND,
          Verb.ROLLBACKTO);

  final List<String> keys = new ArrayList<>();

  private final SplittableRandom random;
  private final List<Verb> verbs = new ArrayList<>(List.of(Verb.GET, Verb.GET, Verb.PUT, Verb.PUT));
  private final Set<String> listKeys = new HashSet<>();
  private final Map<String, List<String>> valuesByKey = new HashMap<>();
  private final int valueCount;

  RandomWorkload(SplittableRandom random, int extraRangeDeleteWeight) {
    this.random = random;
    verbs.addAll(Collections.nCopies(extraRangeDeleteWeight, Verb.DELETERANGE));
    OPTIONAL_VERBS.stream().filter(verb -> random.nextBoolean()).forEach(verbs::add);
    valueCount = random.nextInt(6) == 0 ? 3 : Integer.MAX_VALUE;
    int listPercentage = List.of(0, 0, 30, 100).get(random.nextInt(4));
    for (int index = 0, count = 2 + random.nextInt(6); index < count; index++) {
      keys.add(formatKey(index));
      if (random.nextInt(100) < listPercentage) {
        listKeys.add(formatKey(index));
      }
    }
  }

  private static String formatKey(int index) {
    return Character.toString('a' + index);
  }

  Request chooseOperation(Engine.Transaction transaction, int stepIndex) {
    Verb verb = verbs.get(random.nextInt(verbs.size()));
    int keyIndex = random.nextInt(keys.size());
    String key = keys.get(keyIndex);
    String value = Integer.toString(stepIndex % valueCount);
    if (listKeys.contains(key) && verb.isWrite() && !verb.hasRange()) {
      return new Request(Verb.APPEND, key, value + ",");
    }
    return switch (verb) {
      case PUT -> new Request(verb, key, recordValue(key, value));
      case APPEND -> new Request(verb, key, value + ",");
      case PUTIF ->
          Request.createConditionalPut(key, chooseRecentValue(key), recordValue(key, value));
      case DELETERANGE -> new Request(verb, key, formatKey(keyIndex + 1 + random.nextInt(3)));
      case SCAN ->
          new Request(verb, random.nextBoolean() ? "a" : key, "z")
              .withScanOptions(
                  new ScanOptions(random.nextInt(3) == 0, Math.max(0, random.nextInt(6) - 3)));
      case ROLLBACKTO -> chooseSavepointCommand(transaction.savepoints, stepIndex);
      default -> new Request(verb, key, "");
    };
  }

  private String recordValue(String key, String value) {
    valuesByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(value);
    return value;
  }

  private String chooseRecentValue(String key) {
    List<String> values = valuesByKey.getOrDefault(key, List.of("unwritten"));
    return values.get(Math.max(0, values.size() - 1 - random.nextInt(2)));
  }

  private Request chooseSavepointCommand(List<Engine.Savepoint> savepoints, int stepIndex) {
    return savepoints.isEmpty() || random.nextInt(4) == 0
        ? new Request(Verb.SAVEPOINT, "s" + stepIndex, "")
        : new Request(
            Verb.ROLLBACKTO, savepoints.get(random.nextInt(savepoints.size())).name(), "");
  }
}
