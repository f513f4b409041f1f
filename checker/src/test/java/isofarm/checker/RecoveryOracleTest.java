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
        // The second pass can miss a part of a commit that the first has seen.
        String markerKey = "marker" + count;
        rows = addTransaction(List.of(new Request(Verb.PUT, markerKey, "1")), Reply.OK);
        steps.add(new Step(0, new Action.Quiesce(1), Reply.OK, 0));
        addTransaction(
            Stream.of(List.of(markerKey), KEYS, KEYS)
                .flatMap(List::stream)
                .map(key -> new Request(Verb.GET, key, ""))
                .toList(),
            Reply.OK);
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
}
