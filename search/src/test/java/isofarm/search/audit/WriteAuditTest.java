package isofarm.search.audit;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.checker.recovery.LostWrites;
import isofarm.checker.recovery.SuspectedWrite;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.config.Limit;
import isofarm.execution.Release;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Audits a serial store with a simulated clock, at read committed. */
class WriteAuditTest {
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(10);
  private static final ConsistencyModel MODEL = ConsistencyModel.READ_COMMITTED;

  enum Behavior {
    HIDES_CHANGES_UNTIL_THE_TIMEOUT(false),
    ORDERS_WRITE_ONLY_TRANSACTIONS_FIRST(false),
    DROPS_WRITE_ONLY_OVERWRITES(true),
    ORDERS_EARLY_SESSIONS_FIRST(false),
    DROPS_BLIND_OVERWRITES(true),
    DROPS_PUTS_AFTER_A_DELETE(true),
    DROPS_BLIND_DELETES(true),
    DROPS_BLIND_OVERWRITES_AFTER_A_READ(true),

    /** Each transaction takes the oldest of 16 connections, with the time of its last use. */
    ORDERS_WRITES_BY_POOLED_TIMESTAMPS(false),
    DELETES_NO_ROW(true);

    final boolean losesWrites;

    Behavior(boolean losesWrites) {
      this.losesWrites = losesWrites;
    }
  }

  private record Version(@Nullable String value, long visibleMillis, boolean isBlindOverwrite) {}

  private final List<Step> steps = new ArrayList<>();
  private final Map<String, List<Version>> versionsByKey = new HashMap<>();
  private final Set<String> readKeys = new HashSet<>();
  private Behavior behavior = Behavior.DELETES_NO_ROW;
  private Map<Limit, Long> limits = Map.of();
  private long nowMillis;
  private int lastSession;
  private final Deque<Long> pooledTimestamps = new ArrayDeque<>(Collections.nCopies(16, -1L));
  private Action.@Nullable Kill lossyKill;

  /** While this fault is active, the store drops blind overwrites. */
  private Action.@Nullable FaultStart lossyFault;

  private boolean isLossyFaultActive;

  @ParameterizedTest
  @EnumSource(Behavior.class)
  void provesExactlyTheLostWrites(Behavior storeBehavior) {
    behavior = storeBehavior;
    runTransaction("PUT a 1", "PUT b 1", "PUT c 1", "PUT d 1");
    runTransaction("PUT a 2", "DELETE b");
    runTransaction("GET c", "PUT c 2", "GET d", "DELETE d");
    runTransaction("PUT d 3");
    if (behavior == Behavior.DROPS_BLIND_OVERWRITES_AFTER_A_READ) {
      runTransaction("GET e", "PUT a 3");
    }
    runTransaction("GET a", "GET b", "GET c", "GET d");

    runAudit();

    List<Anomaly> anomalies = Checker.checkSteps(steps, MODEL).anomalies();
    assertThat(anomalies.stream().map(Anomaly::anomaly).distinct())
        .isEqualTo(behavior.losesWrites ? List.of("lost-commit") : List.of());
    anomalies.forEach(
        anomaly -> assertThat(ProofVerifier.verifyProof(steps, MODEL, anomaly)).isEmpty());
    assertThat(nowMillis == 0).isEqualTo(behavior == Behavior.ORDERS_EARLY_SESSIONS_FIRST);
  }

  @ParameterizedTest
  @EnumSource(Behavior.class)
  void staysWithinTheDeclaredLimits(Behavior storeBehavior) {
    limits = Map.of(Limit.TRANSACTION_WRITES, 4L, Limit.TRANSACTION_OPERATIONS, 5L);

    provesExactlyTheLostWrites(storeBehavior);

    int writeCount = 0;
    int operationCount = 0;
    for (Step step : steps) {
      operationCount = step.isOperation() ? operationCount + 1 : 0;
      writeCount = !step.isOperation() ? 0 : writeCount + (step.request().verb().isWrite() ? 1 : 0);
      assertThat(writeCount).isLessThanOrEqualTo(4);
      assertThat(operationCount).isLessThanOrEqualTo(5);
    }
  }

  private AuditScript createAudit() {
    History history = StepTabulator.tabulateSteps(List.copyOf(steps));
    return new WriteAudit(
            MODEL,
            STATEMENT_TIMEOUT,
            limits,
            () -> List.copyOf(steps),
            millis -> nowMillis += millis)
        .auditRun(
            LostWrites.findMissingWrites(history, key -> true),
            SuspectedWrite.findSuspectedWrites(history, key -> true),
            List.of(),
            () -> ++lastSession);
  }

  private void runAudit() {
    AuditScript script = createAudit();
    for (Release release = script.chooseRelease();
        release != null;
        release = script.chooseRelease()) {
      runRelease(script, release);
    }
  }

  private void runRelease(AuditScript script, Release release) {
    if (release.isRequest()) {
      script.acceptReply(release.session(), runRequest(release.session(), release.request()));
    } else {
      runAction(release.session(), release.action());
    }
  }

  private void runAction(int session, Action action) {
    nowMillis += action instanceof Action.Delay delay ? delay.millis() : 0;
    if (lossyFault != null && action.formatSubject().equals(lossyFault.formatSubject())) {
      isLossyFaultActive = action.equals(lossyFault);
    }
    if (action.equals(lossyKill)) {
      versionsByKey.values().forEach(versions -> versions.removeIf(Version::isBlindOverwrite));
    }
    steps.add(new Step(session, action, Reply.OK, 0));
  }

  private void runTransaction(String... operations) {
    runRequest(++lastSession, new Request(Verb.BEGIN, "read-committed", ""));
    for (String operation : operations) {
      runRequest(lastSession, Request.parseWords(List.of(operation.split(" ", -1)), 0));
    }
    runRequest(lastSession, Request.COMMIT);
  }

  private Reply runRequest(int session, Request request) {
    Reply reply = Reply.OK;
    if (request.verb() == Verb.GET) {
      readKeys.add(request.first());
      reply =
          versionsByKey.getOrDefault(request.first(), List.of()).stream()
              .filter(version -> version.visibleMillis <= nowMillis)
              .reduce((first, second) -> second)
              .map(Version::value)
              .<Reply>map(Reply.Value::new)
              .orElse(Reply.NIL);
    } else if (request.verb() == Verb.DELETE && behavior == Behavior.DELETES_NO_ROW) {
      reply = Reply.UNCHANGED;
    } else if (request.verb().isWrite()) {
      applyWrite(request);
    } else {
      readKeys.clear();
      if (request.verb() == Verb.COMMIT) {
        pooledTimestamps.removeFirst();
        pooledTimestamps.addLast(nowMillis - 1);
      }
    }
    steps.add(new Step(session, request, reply, 0));
    return reply;
  }

  private void applyWrite(Request write) {
    List<Version> versions = versionsByKey.computeIfAbsent(write.first(), key -> new ArrayList<>());
    boolean isDelete = write.verb() == Verb.DELETE;
    boolean isDropped =
        !versions.isEmpty()
            && switch (behavior) {
              case ORDERS_WRITE_ONLY_TRANSACTIONS_FIRST ->
                  readKeys.isEmpty()
                      && nowMillis
                          < versions.get(versions.size() - 1).visibleMillis
                              + STATEMENT_TIMEOUT.toMillis();
              case DROPS_WRITE_ONLY_OVERWRITES -> readKeys.isEmpty();
              case ORDERS_EARLY_SESSIONS_FIRST -> readKeys.isEmpty() && lastSession <= 5;
              case DROPS_BLIND_OVERWRITES -> !isDelete && !readKeys.contains(write.first());
              case DROPS_BLIND_OVERWRITES_AFTER_A_READ ->
                  !readKeys.isEmpty() && !readKeys.contains(write.first());
              case ORDERS_WRITES_BY_POOLED_TIMESTAMPS ->
                  readKeys.isEmpty()
                      && pooledTimestamps.getFirst()
                          < versions.get(versions.size() - 1).visibleMillis;
              case DROPS_BLIND_DELETES -> isDelete && !readKeys.contains(write.first());
              case DROPS_PUTS_AFTER_A_DELETE -> versions.get(versions.size() - 1).value == null;
              default -> false;
            };
    boolean isHidden = !versions.isEmpty() && behavior == Behavior.HIDES_CHANGES_UNTIL_THE_TIMEOUT;
    if (!isDropped
        && !(isLossyFaultActive && !versions.isEmpty() && !readKeys.contains(write.first()))) {
      versions.add(
          new Version(
              isDelete ? null : write.second(),
              nowMillis + (isHidden ? STATEMENT_TIMEOUT.toMillis() : 0),
              !versions.isEmpty() && !readKeys.contains(write.first())));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "1, 8, true", "3, 8, true", "1, 8, false"})
  void blindOverwriteThatARecoveryLosesDoesNotPass(
      int killedNode, long writeLimit, boolean losesPower) {
    behavior = Behavior.DELETES_NO_ROW;
    limits = Map.of(Limit.TRANSACTION_WRITES, writeLimit);
    lossyKill = new Action.Kill(killedNode, losesPower);
    runOverwriteAndRestart(lossyKill);

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies())
        .isNotEmpty()
        .allMatch(anomaly -> anomaly.anomaly().equals("lost-commit"))
        .allMatch(anomaly -> ProofVerifier.verifyProof(steps, MODEL, anomaly).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"HIDES_CHANGES_UNTIL_THE_TIMEOUT, 1", "ORDERS_EARLY_SESSIONS_FIRST, 3"})
  void correctStoreIsRestartedOnlyWhileAWriteIsMissing(Behavior storeBehavior, int killCount) {
    behavior = storeBehavior;
    lastSession = 2; // The sessions of the audit are then not early ones.
    runOverwriteAndRestart(new Action.Kill(1));

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies()).isEmpty();
    assertThat(steps).filteredOn(step -> step.action() instanceof Action.Kill).hasSize(killCount);
  }

  /** Read committed permits the order in which the second write precedes the first. */
  @Test
  void singleLossOfABlindOverwriteHasTheHistoryOfACorrectStoreAndViolatesRealTimeOrder() {
    behavior = Behavior.ORDERS_EARLY_SESSIONS_FIRST;
    lastSession = 2;
    runOverwriteAndRestart(new Action.Kill(1));
    runAudit();
    WriteAuditTest lossyStore = new WriteAuditTest();
    lossyStore.lastSession = 2;
    lossyStore.lossyKill = new Action.Kill(1);
    lossyStore.runOverwriteAndRestart(lossyStore.lossyKill);
    lossyStore.lossyKill = null;

    lossyStore.runAudit();

    assertThat(lossyStore.steps).isEqualTo(steps);
    assertThat(
            Checker.checkSteps(lossyStore.steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies())
        .isNotEmpty();
  }

  @Test
  void runThatEndsDuringAFaultIsAudited() {
    behavior = Behavior.DROPS_BLIND_OVERWRITES;
    List.of("PUT a 1", "PUT a 2", "GET a").forEach(this::runTransaction);
    runAction(0, new Action.Pause(1));
    runAction(0, new Action.Kill(1));
    runAction(0, new Action.Stall(1, 2, 0));
    int stepCount = steps.size();

    runAudit();

    assertThat(steps.subList(stepCount, stepCount + 4))
        .extracting(Step::action)
        .containsExactly(
            new Action.Start(1),
            new Action.Heal(1, 2),
            new Action.AwaitRecovery(1, 0),
            new Action.AwaitRecovery(2, 0));
    assertThat(Checker.checkSteps(steps, MODEL).anomalies()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(value = "known-12", withExceptions = AssertionError.class)
  void lossOfABlindOverwriteThatNoRepetitionShowsDoesNotPass() {
    runOverwriteDuring(new Action.Stall(1, 2, 0));
    lossyFault = null;

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies()).isNotEmpty();
  }

  static List<Action.FaultStart> listFaults() {
    return List.of(
        new Action.Stall(1, 2, 0),
        new Action.Kill(2),
        new Action.Pause(3),
        new Action.ShiftClock(1, -500));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void blindOverwriteThatIsLostDuringAFaultDoesNotPass(Action.FaultStart fault) {
    runOverwriteDuring(fault);

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies())
        .isNotEmpty()
        .allMatch(anomaly -> anomaly.anomaly().equals("lost-commit"))
        .allMatch(anomaly -> ProofVerifier.verifyProof(steps, MODEL, anomaly).isEmpty());
  }

  @ParameterizedTest
  @EnumSource(
      names = {"HIDES_.*", "ORDERS_.*"},
      mode = EnumSource.Mode.MATCH_ANY)
  void repeatedOutageEndsItsFaultsAndProvesNothingOnACorrectStore(Behavior storeBehavior) {
    behavior = storeBehavior;
    lastSession = 2;
    runOverwriteDuring(new Action.Stall(1, 2, 0));
    lossyFault = null;

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies()).isEmpty();
    assertThat(Transactions.splitSteps(steps).getFaults().getEndIndexesByFault().values())
        .hasSizeGreaterThan(1)
        .allMatch(endIndex -> endIndex < steps.size());
  }

  @Test
  void killInsideACommitIsRepeatedBeforeTheReply() {
    lossyKill = new Action.Kill(2);
    List.of("PUT a 1", "PUT a 2").forEach(this::runTransaction);
    steps.set(
        steps.size() - 1,
        new Step(lastSession, Request.COMMIT, Reply.OK, 1, /* raced= */ true, null));
    runAction(0, lossyKill);
    runAction(0, new Action.Start(2));
    runTransaction("GET a");
    lossyKill = null;

    AuditScript script = createAudit();
    Release release = script.chooseRelease();
    for (; release != null && !release.raced(); release = script.chooseRelease()) {
      runRelease(script, release);
    }

    assertThat(release).extracting(Release::action).isEqualTo(Request.COMMIT);
    assertThat(script.chooseRelease()).isEqualTo(new Release(0, new Action.Kill(2)));
    assertThat(script.chooseRelease()).isNull();
    script.acceptReply(release.session(), Reply.CLOSED);
    assertThat(Stream.generate(script::chooseRelease).limit(3).map(Release::action))
        .containsExactly(
            new Action.Disconnect(), new Action.Start(2), new Action.AwaitRecovery(1, 0));
  }

  private void runOverwriteDuring(Action.FaultStart fault) {
    lossyFault = fault;
    runTransaction("PUT a 1");
    runAction(0, fault);
    runTransaction("PUT a 2");
    runAction(0, fault.createEnd());
    runTransaction("GET a");
  }

  private void runOverwriteAndRestart(Action.Kill kill) {
    runTransaction("PUT a 1");
    runTransaction("PUT a 2");
    runAction(0, kill);
    runAction(0, new Action.Start(kill.node()));
    runTransaction("GET a");
  }

  @ParameterizedTest
  @EnumSource(Behavior.class)
  void provesLossesWithOneWritePerTransaction(Behavior storeBehavior) {
    behavior = storeBehavior;
    limits = Map.of(Limit.TRANSACTION_WRITES, 1L);
    List.of("a", "b", "d", "e").forEach(key -> runTransaction("PUT " + key + " 1"));
    runTransaction("PUT a 2");
    runTransaction("DELETE b");
    runTransaction("GET d", "DELETE d");
    runTransaction("PUT d 3");
    runTransaction("GET c", "PUT e 2");
    runTransaction("GET a", "GET b", "GET d", "GET e");

    runAudit();

    assertThat(Checker.checkSteps(steps, MODEL).anomalies().isEmpty())
        .isNotEqualTo(behavior.losesWrites);
    assertThat(IntStream.range(1, steps.size()))
        .noneMatch(index -> isWrite(steps.get(index - 1)) && isWrite(steps.get(index)));
  }

  private static boolean isWrite(Step step) {
    return step.isOperation() && step.request().verb().isWrite();
  }
}
