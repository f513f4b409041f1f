package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.HistoryFiles;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.StepTabulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An anomaly beyond a bound of the search is proved, or makes the result inconclusive. */
class SearchBoundTest {
  private static final String PARTIAL_UNKNOWN_DELETE =
      "1:w:x:1 1:w:y:1 1:c 2:d:x 2:d:y 2:u 3:r:x 3:r:y:1 3:c";

  private static final String WRITE_SKEW = "1:r:x 2:r:y 1:w:y:1 2:w:x:2 1:c 2:c";

  private static String repeatSteps(int count, String template) {
    return IntStream.range(100, 100 + count)
        .mapToObj(number -> template.replace("#", Integer.toString(number)) + " ")
        .collect(Collectors.joining());
  }

  private static String useLocks(int count) {
    return repeatSteps(
        count, "1:r:x 1:w:x:# 1:c 1:r:x:# 1:d:x 1:c 1:r:y 1:w:y:# 1:c 1:r:y:# 1:d:y 1:c");
  }

  private static CheckResult checkAndVerify(String text, ConsistencyModel model) {
    List<Step> steps = Notation.parseSteps(text);
    CheckResult result = Checker.checkHistory(StepTabulator.tabulateSteps(steps), model, 1);
    result
        .anomalies()
        .forEach(anomaly -> assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).isEmpty());
    return result;
  }

  private static boolean isPassed(String text, ConsistencyModel model) {
    CheckResult result = checkAndVerify(text, model);
    return result.anomalies().isEmpty() && result.isConclusive();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 15, 16, 25, 200})
  void oftenDeletedKeyHidesNoAnomaly(int useCount) {
    for (String anomaly : List.of("1:r:x 2:r:x 1:w:x:1 2:w:x:2 1:c 2:c", WRITE_SKEW)) {
      assertThat(
              checkAndVerify(useLocks(useCount) + anomaly, ConsistencyModel.STRICT_SERIALIZABLE)
                  .anomalies())
          .isNotEmpty()
          .noneMatch(Anomaly::isConfirmable);
      assertThat(isPassed(useLocks(useCount) + anomaly, ConsistencyModel.SERIALIZABLE))
          .as(anomaly)
          .isFalse();
    }
    assertThat(
            isPassed(
                useLocks(useCount) + "1:w:x:1 1:c 1:d1:x 2:d1:x 1:c 2:c",
                ConsistencyModel.STRICT_SERIALIZABLE))
        .isFalse();
    assertThat(ConsistencyModel.values()).allMatch(model -> isPassed(useLocks(useCount), model));
    assertThat(
            isPassed(useLocks(useCount) + WRITE_SKEW, ConsistencyModel.STRONG_SNAPSHOT_ISOLATION))
        .isTrue();
  }

  @Test
  void scanHidesNoCycleBehindManyLaterKeys() {
    String history = "1:s:k:l 1:w:x:1 1:c " + repeatSteps(70, "1:w:k#:1 1:c");

    assertThat(isPassed(history + "2:r:x 2:w:kz:1 2:c", ConsistencyModel.SERIALIZABLE)).isFalse();
    assertThat(isPassed(history + "2:r:x 2:w:z:1 2:c", ConsistencyModel.SERIALIZABLE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void cycleThroughAnObservedUnknownCommitDoesNotPass(int otherCount) {
    String history =
        repeatSteps(otherCount, "1:w:k#:1 1:c")
            + "1:a:x:1 2:a:x:2 1:a:y:1 2:a:y:2 1:c 2:u 3:r:x:1,2, ";

    assertThat(isPassed(history + "3:r:y:2,1, 3:c", ConsistencyModel.READ_COMMITTED)).isFalse();
    assertThat(isPassed(history + "3:r:y:1,2, 3:c", ConsistencyModel.STRICT_SERIALIZABLE)).isTrue();
  }

  @Test
  void writeSkewOfAReinsertingTransactionDoesNotPass() {
    assertThat(
            isPassed(
                "1:r:x 2:r:y 3:w:z:1 3:c 3:d1:z 3:c 1:w:z:2 1:w:y:1 2:w:x:2 1:c 2:c",
                ConsistencyModel.SERIALIZABLE))
        .isFalse();
  }

  @Test
  void snapshotIsolationExcusesOnlyTheReinsertedKey() {
    String reinsertion =
        "1:r:x 2:r:x 3:w:z:1 3:c 3:r:z:1 3:w:y:1 3:d1:z 3:c 1:r:y 1:w:z:2 1:w:x:1 1:c 3:r:z:2 3:c ";
    ConsistencyModel model = ConsistencyModel.STRONG_SNAPSHOT_ISOLATION;
    assertThat(isPassed(reinsertion + "2:c", model)).isTrue();
    assertThat(isPassed(reinsertion + "2:w:x:2 2:c", model)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // A changed reread, a read skew and a lost update, each on the reinserted key.
        "1:r:z 3:w:z:1 3:c 1:r:z:1 3:d1:z 3:c 1:w:z:2 1:c",
        "1:r:y 3:w:z:1 3:w:y:1 3:c 1:r:z:1 3:d1:z 3:c 1:w:z:2 1:c",
        "3:w:z:0 3:c 1:r:z:0 3:r:z:0 3:d1:z 3:c 3:w:z:1 3:c 3:r:z:1 3:d1:z 3:c 1:w:z:2 1:c"
      })
  void anomalyOnAReinsertedKeyDoesNotPassSnapshotIsolation(String history) {
    assertThat(isPassed(history, ConsistencyModel.SNAPSHOT_ISOLATION)).isFalse();
    assertThat(isPassed(history, ConsistencyModel.READ_COMMITTED)).isTrue();
  }

  @Test
  void repeatableReadExcusesOnlyTheNilReadOfAReinsertedKey() {
    String others = "3:w:z:1 3:c 3:r:z:1 3:d1:z 3:c 1:w:z:2 1:c 3:r:z:2 3:c";
    ConsistencyModel model = ConsistencyModel.REPEATABLE_READ;
    assertThat(isPassed("1:r:z " + others, model)).isTrue();
    assertThat(isPassed("3:w:z:0 3:c 1:r:z:0 3:r:z:0 3:d1:z 3:c " + others, model)).isFalse();
  }

  /**
   * Returns a history of 16 sessions on 3 keys, whose snapshots lag by up to 3 commits. With {@code
   * excusesReinsertion}, a row that others insert and delete during a transaction is no conflict.
   */
  private static String simulateLaggingEngine(int stepCount, boolean excusesReinsertion) {
    Random random = new Random(1);
    List<Map<Integer, Integer>> states = new ArrayList<>(List.of(Map.of()));
    Map<Integer, Integer> versionsByKey = new HashMap<>();
    Map<Integer, Integer> snapshotsBySession = new HashMap<>();
    Map<Integer, Map<Integer, Integer>> writesBySession = new HashMap<>();
    Map<Integer, Integer> startsBySession = new HashMap<>();
    StringBuilder text = new StringBuilder();
    for (int value = 1; value <= stepCount; value++) {
      int session = 1 + random.nextInt(16);
      int snapshot =
          snapshotsBySession.computeIfAbsent(
              session, unused -> Math.max(0, states.size() - 1 - random.nextInt(4)));
      startsBySession.putIfAbsent(session, states.size() - 1);
      // The value 0 stands for an absent key.
      Map<Integer, Integer> writes =
          writesBySession.computeIfAbsent(session, unused -> new HashMap<>());
      int key = random.nextInt(3);
      int visible = writes.getOrDefault(key, states.get(snapshot).getOrDefault(key, 0));
      text.append(' ').append(session);
      switch (random.nextInt(4)) {
        case 0 -> text.append(":r:k" + key + (visible == 0 ? "" : ":" + visible));
        case 1 -> {
          text.append(":w:k" + key + ":" + value);
          writes.put(key, value);
        }
        case 2 -> {
          text.append((visible == 0 ? ":d0:k" : ":d1:k") + key);
          if (visible != 0) {
            writes.put(key, 0);
          }
        }
        default -> {
          Map<Integer, Integer> state = new HashMap<>(states.get(states.size() - 1));
          boolean hasConflict =
              writes.keySet().stream()
                  .filter(each -> versionsByKey.getOrDefault(each, 0) > snapshot)
                  .anyMatch(
                      each ->
                          !excusesReinsertion
                              || state.get(each) != 0
                              || !hasConcurrentInsert(states, startsBySession.get(session), each)
                              || states.get(snapshot).getOrDefault(each, 0) != 0);
          text.append(hasConflict ? ":x" : ":c");
          if (!hasConflict) {
            writes.keySet().forEach(each -> versionsByKey.put(each, states.size()));
            state.putAll(writes);
            states.add(state);
          }
          snapshotsBySession.remove(session);
          startsBySession.remove(session);
          writesBySession.remove(session);
        }
      }
    }
    return text.toString();
  }

  private static boolean hasConcurrentInsert(
      List<Map<Integer, Integer>> states, int start, int key) {
    return states.get(start).getOrDefault(key, 0) == 0
        && states.subList(start, states.size()).stream()
            .anyMatch(state -> state.getOrDefault(key, 0) != 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longHistoryWithReinsertionsAndLaggingSnapshotsPasses(boolean excusesReinsertion) {
    CheckResult result =
        checkAndVerify(
            simulateLaggingEngine(80_000, excusesReinsertion), ConsistencyModel.SNAPSHOT_ISOLATION);

    assertThat(result.anomalies()).isEmpty();
    assertThat(result.omissions()).isEmpty();
  }

  @Test
  void serialReinsertionPasses() {
    assertThat(ConsistencyModel.values())
        .allMatch(model -> isPassed("1:r:x 3:w:z:1 3:c 3:d1:z 3:c 1:w:z:2 1:c 3:r:z:2 3:c", model));
  }

  @Test
  void writeSkewOfBlindDeletesPassesUnderRepeatableReadOnlyWithAPhantom() {
    ConsistencyModel model = ConsistencyModel.REPEATABLE_READ;
    assertThat(isPassed("3:w:x:1 3:w:y:1 3:c 1:d:y 1:r:x:1 2:r:y:1 2:d:x 1:c 2:c", model))
        .isFalse();
    assertThat(isPassed("1:d:y 3:w:x:1 3:w:y:1 3:c 1:r:x:1 2:r:y:1 1:c 2:d:x 2:c", model)).isTrue();
  }

  @Test
  void halfOfAnUnknownDeleteDoesNotPassOnOftenDeletedKeys() {
    for (ConsistencyModel model :
        List.of(ConsistencyModel.STRICT_SERIALIZABLE, ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)) {
      String history = useLocks(40) + PARTIAL_UNKNOWN_DELETE;
      assertThat(isPassed(history, model)).isFalse();
      assertThat(isPassed(history.replace("3:r:y:1", "3:r:y"), model)).isTrue();
    }
  }

  @Test
  void longCycleThroughAnUnknownDeleteDoesNotPass() {
    String chain =
        IntStream.range(0, 30)
            .mapToObj(index -> "3:r:k%d:1 3:w:k%d:1 3:c ".formatted(index, index + 1))
            .collect(Collectors.joining());
    String history =
        "1:w:x:1 1:w:y:1 1:w:z:1 1:c 2:d:x 2:d:y 2:u 3:r:z:1 3:r:x 3:w:k0:1 3:c "
            + chain
            + "3:r:k30:1 ";
    assertThat(isPassed(history + "3:r:y 3:c", ConsistencyModel.SERIALIZABLE)).isTrue();
    assertThat(isPassed(history + "3:r:y:1 3:c", ConsistencyModel.SERIALIZABLE)).isFalse();
  }

  /** Each order of the two writes of x, with each order of those of y, closes another cycle. */
  private static String createLongCycles() {
    String chains =
        IntStream.range(0, 30)
            .mapToObj(
                index ->
                    "5:r:p%1$d:1 5:w:p%2$d:1 5:c 6:r:q%1$d:1 6:w:q%2$d:1 6:c "
                        .formatted(index, index + 1))
            .collect(Collectors.joining());
    return "1:w:x:1 1:w:a:1 2:w:x:2 2:w:b:1 3:w:y:1 3:w:c:1 4:w:y:2 4:w:d:1 1:c 2:c 3:c 4:c "
        + "5:r:a:1 5:r:b:1 5:w:p0:1 5:c 6:r:c:1 6:r:d:1 6:w:q0:1 6:c "
        + chains
        + "1:r:q30:1 1:r:x:1 1:c 2:r:q30:1 2:r:x:2 2:c 3:r:p30:1 3:r:y:1 3:c 4:r:p30:1 4:r:y:2 4:c";
  }

  /** The serial transactions, sorted by session, take the first search to its step limit. */
  @Test
  void repeatedSearchKeepsSnapshotIsolationOnTheKeysOfAWeakerReader() {
    Random random = new Random(1);
    int[] valuesByKey = new int[200];
    List<StringBuilder> textsBySession = Stream.generate(StringBuilder::new).limit(20).toList();
    for (int transaction = 0, value = 0; transaction < 5000; transaction++) {
      int index = random.nextInt(textsBySession.size());
      StringBuilder text = textsBySession.get(index);
      for (int count = random.nextInt(4); count >= 0; count--) {
        int key = random.nextInt(valuesByKey.length);
        boolean isWrite = random.nextBoolean() || valuesByKey[key] == 0;
        valuesByKey[key] = isWrite ? ++value : valuesByKey[key];
        text.append(
            "%d:%s:k%d:%d ".formatted(10 + index, isWrite ? "w" : "r", key, valuesByKey[key]));
      }
      text.append(10 + index).append(":c ");
    }
    String history =
        String.join("", textsBySession)
            + "7:b:read-committed 7:r:x 7:r:y 7:c "
            + createLongCycles();

    assertThat(isPassed(history, ConsistencyModel.SNAPSHOT_ISOLATION)).isFalse();
  }

  @Test
  void caseAnalysisOfLongCyclesDoesNotPass() {
    String history = createLongCycles();
    for (ConsistencyModel model :
        List.of(
            ConsistencyModel.REPEATABLE_READ,
            ConsistencyModel.SNAPSHOT_ISOLATION,
            ConsistencyModel.SERIALIZABLE)) {
      assertThat(isPassed(history, model)).isFalse();
      assertThat(isPassed(history.replace("4:r:y:2", "4:r:y:1"), model)).isTrue();
    }
  }

  /** The nil read closes a cycle both as the initial state and as the result of the delete. */
  @Test
  void nilReadBetweenTwoLongPathsDoesNotPass() {
    String history =
        "1:w:x:1 1:w:p0:1 1:c "
            + createChain("p")
            + "2:r:p30:1 2:r:x 2:w:q0:1 2:c "
            + createChain("q")
            + "3:r:q30:1 3:d:x 3:c";

    assertThat(isPassed(history, ConsistencyModel.SERIALIZABLE)).isFalse();
    assertThat(isPassed(history, ConsistencyModel.READ_ATOMIC)).isTrue();
  }

  private static String createChain(String keyPrefix) {
    return IntStream.range(0, 30)
        .mapToObj(
            index -> "5:r:%1$s%2$d:1 5:w:%1$s%3$d:1 5:c ".formatted(keyPrefix, index, index + 1))
        .collect(Collectors.joining());
  }

  @Test
  void manyReadsOfUnknownDeletesHideNoLaterAnomaly() {
    String history =
        repeatSteps(600, "1:w:k#:1 1:w:m#:1 1:c 2:d:k# 2:u 3:r:m#:1 3:r:k# 3:c")
            + "1:w:x:1 1:w:z:1 1:c 2:d:x 2:w:y:1 2:u 3:r:z:1 3:r:x ";

    assertThat(isPassed(history + "3:r:y 3:c", ConsistencyModel.READ_ATOMIC)).isFalse();
    assertThat(isPassed(history + "3:r:y:1 3:c", ConsistencyModel.READ_ATOMIC)).isTrue();
  }

  @Test
  void oftenDeletedListWithUnknownAppendsIsDecided() {
    String history =
        repeatSteps(40, "2:r:y 1:d:x 1:c 2:a:x:# 2:u 1:a:x:-# 1:c") + "3:r:x:-100,101, 3:c ";

    assertThat(isPassed(history.strip(), ConsistencyModel.SERIALIZABLE)).isTrue();
    assertThat(isPassed(history + "3:r:x:102,-100, 3:c", ConsistencyModel.SERIALIZABLE)).isFalse();
  }

  @Test
  void serialHistoryWithoutTimesPassesUnderRepeatableRead(@TempDir Path directory)
      throws IOException {
    Random random = new Random(1);
    int[] valuesByKey = new int[200];
    List<StringBuilder> linesBySession = Stream.generate(StringBuilder::new).limit(20).toList();
    for (int transaction = 0, value = 0; transaction < 5000; transaction++) {
      int session = random.nextInt(linesBySession.size());
      for (int count = random.nextInt(4); count >= 0; count--) {
        int key = random.nextInt(valuesByKey.length);
        boolean isWrite = random.nextBoolean();
        valuesByKey[key] = isWrite ? ++value : valuesByKey[key];
        linesBySession
            .get(session)
            .append(
                "%s(%d,%d,%d,%d)\n"
                    .formatted(isWrite ? "w" : "r", key, valuesByKey[key], session, transaction));
      }
    }
    Path file = Files.writeString(directory.resolve("history"), String.join("", linesBySession));

    CheckResult result =
        Checker.checkHistory(HistoryFiles.readHistory(file), ConsistencyModel.REPEATABLE_READ, 1);

    assertThat(result.anomalies()).isEmpty();
    assertThat(result.omissions()).isEmpty();
  }

  @Test
  void listThatIsDeletedPassesWithReadsFromSnapshots() {
    String history =
        repeatSteps(
            40, "1:a:x:# 1:c 2:r:y 1:d:x 1:c 3:r:x 1:a:x:-# 1:c 2:r:x:#, 2:c 3:c 1:d:x 1:c");

    assertThat(ConsistencyModel.values()).allMatch(model -> isPassed(history, model));
  }

  @Test
  void halfOfAnUnknownDeleteDoesNotPassInAShortHistory() {
    assertThat(isPassed(PARTIAL_UNKNOWN_DELETE, ConsistencyModel.SERIALIZABLE)).isFalse();
  }

  @Test
  void halfOfAnUnknownDeleteDoesNotPassInALongHistory() {
    assertThat(
            isPassed(
                repeatSteps(20, "4:w:z:# 4:c").strip() + " " + PARTIAL_UNKNOWN_DELETE,
                ConsistencyModel.SERIALIZABLE))
        .isFalse();
  }
}
