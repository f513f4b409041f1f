package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the checker with a search over all outcomes of the unknown commits of serial runs with
 * kills.
 */
class RecoveryOracleTest {
  private static final int RUN_COUNT = 1500;
  private static final List<String> KEYS = List.of("x", "y", "list");

  /** What a restart does to the transaction before it. */
  enum Defect {
    NONE,
    LOSES_COMMIT,
    APPLIES_FIRST_WRITE,
    UNDOES_VISIBLE_COMMIT
  }

  /** A serial run on one node, with reads of every key after each transaction. */
  private static final class Run {
    final List<Step> steps = new ArrayList<>();
    private final SplittableRandom random;
    private Map<String, String> rows = new HashMap<>();
    private int session;

    Run(long seed, Defect defect) {
      random = new SplittableRandom(seed);
      for (int count = 0; count < 4; count++) {
        Map<String, String> earlierRows = rows;
        List<Request> requests = new ArrayList<>();
        KEYS.stream().filter(key -> random.nextInt(3) > 0).forEach(key -> addUpdate(key, requests));
        boolean isUnknown = random.nextBoolean();
        Map<String, String> newRows = addTransaction(requests, isUnknown ? Reply.CLOSED : Reply.OK);
        rows = isUnknown && random.nextBoolean() ? rows : newRows;
        if (defect == Defect.UNDOES_VISIBLE_COMMIT) {
          readAllKeys();
        }
        steps.add(new Step(0, new Action.Kill(1), Reply.OK, 0));
        steps.add(new Step(0, new Action.Start(1), Reply.OK, 0));
        if (defect != Defect.NONE && isUnknown != (defect == Defect.LOSES_COMMIT)) {
          rows = new HashMap<>(earlierRows);
          requests.stream()
              .filter(request -> request.verb().isWrite())
              .limit(defect == Defect.APPLIES_FIRST_WRITE ? 1 : 0)
              .forEach(request -> applyRequest(request, rows));
        }
        readAllKeys();
      }
    }

    private void addUpdate(String key, List<Request> requests) {
      String value = Integer.toString(steps.size());
      if (random.nextBoolean()) {
        requests.add(new Request(Verb.GET, key, ""));
      }
      if (key.equals("list")) {
        requests.add(new Request(Verb.APPEND, key, value + ","));
      } else {
        requests.add(
            random.nextInt(5) == 0
                ? new Request(Verb.DELETE, key, "")
                : new Request(Verb.PUT, key, value));
      }
    }

    private void readAllKeys() {
      addTransaction(KEYS.stream().map(key -> new Request(Verb.GET, key, "")).toList(), Reply.OK);
    }

    private Map<String, String> addTransaction(List<Request> requests, Reply commitReply) {
      Map<String, String> newRows = new HashMap<>(rows);
      steps.add(new Step(++session, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0));
      requests.forEach(
          request -> steps.add(new Step(session, request, applyRequest(request, newRows), 0)));
      steps.add(new Step(session, Request.COMMIT, commitReply, 0));
      return newRows;
    }
  }

  private static Reply applyRequest(Request request, Map<String, String> rows) {
    switch (request.verb()) {
      case PUT -> rows.put(request.first(), request.second());
      case APPEND -> rows.merge(request.first(), request.second(), String::concat);
      case DELETE -> rows.remove(request.first());
      default -> {
        String value = rows.get(request.first());
        return value == null ? Reply.NIL : new Reply.Value(value);
      }
    }
    return Reply.OK;
  }

  /**
   * Returns whether the reads match if each of {@code pending} commits at some later time or never.
   */
  private static boolean isExplained(
      List<Transaction> remaining, List<Transaction> pending, Map<String, String> rows) {
    if (remaining.isEmpty()) {
      return true;
    }
    for (Transaction unknown : pending) {
      Map<String, String> newRows = new HashMap<>(rows);
      unknown.operations().forEach(operation -> applyRequest(operation.request(), newRows));
      if (isExplained(
          remaining,
          pending.stream().filter(other -> other.id() != unknown.id()).toList(),
          newRows)) {
        return true;
      }
    }
    Transaction next = remaining.get(0);
    List<Transaction> rest = remaining.subList(1, remaining.size());
    if (!next.isCommitted()) {
      return isExplained(rest, Stream.concat(pending.stream(), Stream.of(next)).toList(), rows);
    }
    Map<String, String> newRows = new HashMap<>(rows);
    return next.operations().stream()
            .allMatch(
                operation -> applyRequest(operation.request(), newRows).equals(operation.reply()))
        && isExplained(rest, pending, newRows);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, read-committed,",
    "LOSES_COMMIT, read-committed, lost-commit",
    "APPLIES_FIRST_WRITE, read-committed, partial-commit",
    "UNDOES_VISIBLE_COMMIT, strict-serializable, vanished-write"
  })
  void provesMostViolationsAndNoOthers(
      Defect defect, String modelName, @Nullable String expectedName) {
    int violationCount = 0;
    int provedCount = 0;
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      List<Step> steps = new Run(seed, defect).steps;
      boolean isViolation =
          !isExplained(Transactions.splitSteps(steps).listTransactions(), List.of(), Map.of());
      for (ConsistencyModel model : ConsistencyModel.values()) {
        List<String> names = listVerifiedNames(steps, model);
        assertThat(isViolation || names.isEmpty())
            .as("seed %d, %s: %s", seed, model, names)
            .isTrue();
        provedCount +=
            model.toString().equals(modelName)
                    && expectedName != null
                    && names.contains(expectedName)
                ? 1
                : 0;
      }
      violationCount += isViolation ? 1 : 0;
    }
    assertThat(violationCount > 0).isEqualTo(defect != Defect.NONE);
    assertThat(provedCount).isGreaterThanOrEqualTo(violationCount * 4 / 5);
  }

  private static List<String> listVerifiedNames(List<Step> steps, ConsistencyModel model) {
    List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();
    for (Anomaly anomaly : anomalies) {
      assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).as("%s", anomaly).isEmpty();
    }
    return anomalies.stream().map(Anomaly::anomaly).toList();
  }

  private static List<Step> joinByKill(String before, int node, String after) {
    List<Step> steps = new ArrayList<>(Notation.parseSteps(before));
    steps.add(new Step(0, new Action.Kill(node), Reply.OK, 0));
    steps.addAll(Notation.parseSteps(after));
    return steps;
  }

  @Test
  void shardMayLagBehindAnotherAcrossAKill() {
    for (String reads : List.of("3:r:x", "3:r:x 3:r:y:2", "3:r:y:2 3:r:x")) {
      List<Step> steps = joinByKill("1:w:x:1 1:c", 2, "2:w:y:2 2:c " + reads + " 3:c");
      assertThat(listVerifiedNames(steps, ConsistencyModel.READ_COMMITTED)).isEmpty();
      assertThat(listVerifiedNames(steps, ConsistencyModel.SERIALIZABLE)).isEmpty();
    }
  }

  @Test
  void appendAmongSeveralNodesIsLostIfItsListHasALaterOneOfItsNode() {
    ConsistencyModel model = ConsistencyModel.READ_COMMITTED;
    List<Step> steps = joinByKill("1:a:x:1 1:c", 2, "2:a:x:2 2:c 3:r:x:2, 3:c");
    steps.add(4, new Step(2, new Action.Connect(1), Reply.OK, 0));
    assertThat(listVerifiedNames(steps, model)).containsExactly("lost-commit");

    Anomaly anomaly = Checker.checkSteps(steps, model).anomalies().get(0);
    steps.set(4, new Step(2, new Action.Connect(2), Reply.OK, 0));
    assertThat(listVerifiedNames(steps, model)).isEmpty();
    assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).isPresent();
  }

  @Test
  void deletesBeforeTheWriteAndAfterTheReadExplainNoLostCommit() {
    List<Step> steps = joinByKill("1:d:x 1:c 1:w:x:1 1:c", 1, "2:r:x 2:c 3:d:x 3:u");
    assertThat(listVerifiedNames(steps, ConsistencyModel.READ_COMMITTED))
        .containsExactly("lost-commit");
  }

  @Test
  void verifierRejectsLostCommitWithoutKillAcknowledgementOrSingleNode() {
    ConsistencyModel model = ConsistencyModel.STRICT_SERIALIZABLE;
    List<Step> steps = joinByKill("1:w:x:1 1:c", 1, "2:r:x 2:c");
    assertThat(listVerifiedNames(steps, model)).containsExactly("lost-commit");
    Anomaly anomaly = Checker.checkSteps(steps, model).anomalies().get(0);
    for (Step replacement :
        List.of(
            new Step(1, Request.COMMIT, Reply.CLOSED, 0),
            new Step(0, new Action.Pause(1), Reply.OK, 0),
            new Step(0, new Action.Kill(2), Reply.OK, 0))) {
      List<Step> mutated = new ArrayList<>(steps);
      mutated.set(replacement.isRequest() ? 2 : 3, replacement);
      assertThat(ProofVerifier.verifyProof(mutated, model, anomaly))
          .as("%s", replacement)
          .isPresent();
    }
  }

  @Test
  void verifierAcceptsLostBlindDelete() {
    Request begin = new Request(Verb.BEGIN, "serializable", "");
    List<Step> steps =
        List.of(
            new Step(1, begin, Reply.OK, 0),
            new Step(1, new Request(Verb.PUT, "x", "1"), Reply.OK, 0),
            new Step(1, Request.COMMIT, Reply.OK, 0),
            new Step(2, begin, Reply.OK, 0),
            new Step(2, new Request(Verb.DELETE, "x", ""), Reply.OK, 0),
            new Step(2, Request.COMMIT, Reply.OK, 0),
            new Step(0, new Action.Kill(1), Reply.OK, 0),
            new Step(0, new Action.Start(1), Reply.OK, 0),
            new Step(3, begin, Reply.OK, 0),
            new Step(3, new Request(Verb.GET, "x", ""), new Reply.Value("1"), 0),
            new Step(3, Request.COMMIT, Reply.OK, 0));
    ConsistencyModel model = ConsistencyModel.STRICT_SERIALIZABLE;

    List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();

    assertThat(anomalies).extracting(Anomaly::anomaly).containsExactly("lost-commit");
    assertThat(ProofVerifier.verifyProof(steps, model, anomalies.get(0))).isEmpty();
  }
}
