package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid histories with stale snapshots, deletes, scans and many unknown commits pass. */
class StaleSnapshotTest {
  private static final int KEY_COUNT = 5;
  private static final int MAXIMUM_SNAPSHOT_LAG = 3;

  private static final class OpenTransaction {
    int snapshot;
    int remainingCount;
    final Map<String, String> writes = new HashMap<>();
  }

  private final List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));
  private final Map<String, Integer> lastWritesByKey = new HashMap<>();
  private int lastValue;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void validHistoryIsConclusive(int seed) {
    String steps = simulateStore(new Random(seed), 400, 16);

    CheckResult result =
        Checker.checkHistory(
            StepTabulator.tabulateSteps(Notation.parseSteps(steps)),
            ConsistencyModel.SNAPSHOT_ISOLATION,
            1);

    assertThat(result.anomalies()).isEmpty();
    assertThat(result.omissions()).isEmpty();
  }

  private String simulateStore(Random random, int transactionCount, int sessionCount) {
    List<String> steps = new ArrayList<>();
    Map<Integer, OpenTransaction> transactionsBySession = new HashMap<>();
    for (int begunCount = 0; begunCount < transactionCount || !transactionsBySession.isEmpty(); ) {
      int session = 1 + random.nextInt(sessionCount);
      OpenTransaction transaction = transactionsBySession.get(session);
      if (transaction == null && begunCount++ < transactionCount) {
        transaction = new OpenTransaction();
        transaction.snapshot =
            Math.max(0, states.size() - 1 - random.nextInt(MAXIMUM_SNAPSHOT_LAG + 1));
        transaction.remainingCount = 1 + random.nextInt(5);
        transactionsBySession.put(session, transaction);
      } else if (transaction != null && transaction.remainingCount-- > 0) {
        steps.add(session + ":" + runStatement(random, transaction));
      } else if (transaction != null) {
        transactionsBySession.remove(session);
        steps.add(session + ":" + commitTransaction(random, transaction));
      }
    }
    return String.join(" ", steps);
  }

  private String runStatement(Random random, OpenTransaction transaction) {
    Map<String, String> view = applyWrites(states.get(transaction.snapshot), transaction);
    String key = "k" + random.nextInt(KEY_COUNT);
    double draw = random.nextDouble();
    if (draw < 0.15) {
      StringBuilder scan = new StringBuilder("s:k:l");
      view.forEach((rowKey, value) -> scan.append(":" + rowKey + ":" + value));
      return scan.toString();
    } else if (draw < 0.55) {
      return "r:" + key + (view.containsKey(key) ? ":" + view.get(key) : "");
    } else if (draw < 0.8) {
      transaction.writes.put(key, Integer.toString(++lastValue));
      return "w:" + key + ":" + lastValue;
    }
    transaction.writes.put(key, null);
    return "d:" + key;
  }

  private String commitTransaction(Random random, OpenTransaction transaction) {
    boolean isUnknown = random.nextDouble() < 0.3;
    boolean isAborted =
        (isUnknown && random.nextBoolean())
            || transaction.writes.keySet().stream()
                .anyMatch(key -> lastWritesByKey.getOrDefault(key, 0) > transaction.snapshot);
    if (!isAborted && !transaction.writes.isEmpty()) {
      transaction.writes.keySet().forEach(key -> lastWritesByKey.put(key, states.size()));
      states.add(applyWrites(states.get(states.size() - 1), transaction));
    }
    return isUnknown ? "u" : isAborted ? "x" : "c";
  }

  private static Map<String, String> applyWrites(
      Map<String, String> state, OpenTransaction transaction) {
    Map<String, String> result = new TreeMap<>(state);
    transaction.writes.forEach((key, value) -> result.compute(key, (unused, old) -> value));
    return result;
  }
}
