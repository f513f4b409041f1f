package isofarm.benchmarks.baseline;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Transactions of 1 to 4 operations on a sliding set of keys, as in Elle's list-append and register
 * workloads. It adds deletes, scans, rollbacks and maintenance, which those workloads lack and some
 * bugs need. Thread-safe.
 */
final class RandomWorkload {
  private static final int ACTIVE_KEY_COUNT = 10;
  private static final int WRITES_PER_KEY = 16;

  private final Random random = new Random();
  private final Set<String> features;
  private final List<String> tasks;
  private final List<String> begin;
  private int writeCount;

  RandomWorkload(String level, Set<String> features, List<String> tasks) {
    this.features = features;
    this.tasks = tasks;
    begin = List.of("BEGIN", level);
  }

  /** Returns the requests of one transaction. */
  synchronized List<List<String>> generateTransaction() {
    List<List<String>> requests = new ArrayList<>(List.of(begin));
    for (int operationCount = 1 + random.nextInt(4); operationCount > 0; operationCount--) {
      requests.add(generateOperation());
    }
    requests.add(List.of(random.nextInt(20) == 0 ? "ROLLBACK" : "COMMIT"));
    return requests;
  }

  /** Returns the request of a random task, or none if the target has no tasks. */
  synchronized List<List<String>> generateMaintenance() {
    return tasks.isEmpty()
        ? List.of()
        : List.of(List.of("MAINTAIN", tasks.get(random.nextInt(tasks.size()))));
  }

  private List<String> generateOperation() {
    int keyIndex = writeCount / WRITES_PER_KEY + random.nextInt(ACTIVE_KEY_COUNT);
    String key = formatKey(keyIndex);
    if (random.nextBoolean()) {
      return features.contains("scan") && random.nextInt(10) == 0
          ? List.of("SCAN", key, formatKey(keyIndex + 3))
          : List.of("GET", key);
    }
    writeCount++;
    if (features.contains("append") && keyIndex % 4 != 0) {
      return List.of("APPEND", key, writeCount + ",");
    }
    return features.contains("delete") && random.nextInt(4) == 0
        ? List.of("DELETE", key)
        : List.of("PUT", key, Integer.toString(writeCount));
  }

  /** Returns a transaction for each key in use so far, which reads it. */
  synchronized List<List<List<String>>> listFinalReads() {
    return IntStream.range(0, writeCount / WRITES_PER_KEY + ACTIVE_KEY_COUNT)
        .mapToObj(
            keyIndex -> List.of(begin, List.of("GET", formatKey(keyIndex)), List.of("COMMIT")))
        .toList();
  }

  private static String formatKey(int keyIndex) {
    return "k" + (1_000_000 + keyIndex);
  }
}
