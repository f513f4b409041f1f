package isofarm.benchmarks.shrinker;

import isofarm.checker.Checker;
import isofarm.config.IsolationLevel;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Histories of any length with exactly one anomaly, a lost update near their end. */
final class SyntheticHistories {
  private static final int SESSION_COUNT = 16;
  private static final int KEYS_PER_SESSION = 8;
  private static final int MAXIMUM_TRANSACTION_LENGTH = 6;
  private static final Request BEGIN =
      new Request(Verb.BEGIN, IsolationLevel.SNAPSHOT_ISOLATION.toString(), "");

  private final SplittableRandom random;
  private final List<Queue<Request>> programs = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private int operationCount;

  private SyntheticHistories(long seed) {
    random = new SplittableRandom(seed);
    for (int session = 0; session < SESSION_COUNT; session++) {
      programs.add(new ArrayDeque<>());
    }
  }

  /** Returns a history of {@code build}, which loses updates. Every read finds its key absent. */
  static Finding createFinding(StandinBuild build, long seed, int operationCount) {
    List<Step> history = new SyntheticHistories(seed).createSchedule(operationCount);
    List<Anomaly> anomalies =
        Checker.checkSteps(history, build.createCampaign().model()).anomalies();
    Anomaly lostUpdate =
        anomalies.stream()
            .filter(each -> each.anomaly().equals("lost-update"))
            .findFirst()
            .orElseThrow();
    return build.createFinding(seed, new Counterexample(history, lostUpdate));
  }

  private List<Step> createSchedule(int minimumOperations) {
    while (operationCount < minimumOperations) {
      addBackgroundStep();
    }
    Request read = new Request(Verb.GET, "balance", "");
    addAnomalySteps(1, BEGIN, createOperation(SESSION_COUNT + 1), read);
    addAnomalySteps(2, BEGIN, read, createOperation(SESSION_COUNT + 2));
    addAnomalySteps(2, new Request(Verb.PUT, "balance", "first"), Request.COMMIT);
    addAnomalySteps(1, new Request(Verb.PUT, "balance", "second"));
    addAnomalySteps(1, createOperation(SESSION_COUNT + 1), Request.COMMIT);
    return steps;
  }

  private void addAnomalySteps(int participant, Request... requests) {
    for (Request request : requests) {
      for (int count = random.nextInt(2 * SESSION_COUNT); count > 0; count--) {
        addBackgroundStep();
      }
      addStep(SESSION_COUNT + participant, request);
    }
  }

  private void addBackgroundStep() {
    int session = 1 + random.nextInt(SESSION_COUNT);
    Queue<Request> program = programs.get(session - 1);
    if (program.isEmpty()) {
      program.add(BEGIN);
      for (int count = random.nextInt(MAXIMUM_TRANSACTION_LENGTH); count >= 0; count--) {
        program.add(createOperation(session));
      }
      program.add(Request.COMMIT);
    }
    addStep(session, program.remove());
  }

  private void addStep(int session, Request request) {
    steps.add(new Step(session, request, request.verb().isRead() ? Reply.NIL : Reply.OK, 0));
  }

  /** A session writes only its own keys and reads unwritten ones, so no update is lost. */
  private Request createOperation(int session) {
    boolean isWrite = random.nextBoolean();
    int owner = isWrite ? session : 1 + random.nextInt(SESSION_COUNT);
    // A recorded or decoded history also holds each key once.
    String key = ("s" + owner + (isWrite ? "k" : "u") + random.nextInt(KEYS_PER_SESSION)).intern();
    operationCount++;
    return isWrite
        ? new Request(Verb.PUT, key, "v" + operationCount)
        : new Request(Verb.GET, key, "");
  }
}
