package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A serial store with deletes, whose commits are acknowledged out of order. */
class ConcurrentCommitTest {
  private static final int SESSION_COUNT = 8;

  private final StringBuilder text = new StringBuilder();
  private final Map<Integer, String> resultsByKey = new HashMap<>();
  private final Map<Integer, String> commitsBySession = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"3, 0", "20, 0", "3, 2", "20, 2", "200, 2"})
  void historyPassesUnderEveryModel(int keyCount, int unknownPercent) {
    IntStream.range(0, 1500).forEach(unused -> runTransaction(keyCount, unknownPercent));
    commitsBySession.values().forEach(text::append);
    History history = StepTabulator.tabulateSteps(Notation.parseSteps(text.toString()));

    for (ConsistencyModel model : ConsistencyModel.values()) {
      CheckResult result = Checker.checkHistory(history, model, 1);
      assertThat(result.anomalies()).as("%s", model).isEmpty();
      assertThat(result.omissions()).as("%s", model).isEmpty();
    }
  }

  private void runTransaction(int keyCount, int unknownPercent) {
    int session = 1 + random.nextInt(SESSION_COUNT);
    text.append(commitsBySession.getOrDefault(session, ""));
    Map<Integer, String> ownResults = new HashMap<>(resultsByKey);
    for (int count = random.nextInt(4); count >= 0; count--) {
      int key = random.nextInt(keyCount);
      String verb = random.nextBoolean() ? "r" : random.nextInt(3) == 0 ? "d" : "w";
      if (!verb.equals("r")) {
        ownResults.put(key, verb.equals("d") ? "" : ":" + text.length());
      }
      text.append(" %d:%s:k%d%s".formatted(session, verb, key, ownResults.getOrDefault(key, "")));
    }
    boolean isUnknown = random.nextInt(100) < unknownPercent;
    if (!isUnknown || random.nextBoolean()) {
      resultsByKey.putAll(ownResults);
    }
    commitsBySession.put(session, " " + session + (isUnknown ? ":u" : ":c"));
  }
}
