package isofarm.benchmarks.baseline;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The steps of concurrent threads. A request is added before it is sent. Thread-safe. */
final class TimedHistory {
  /** An anomaly that the first {@code stepCount} steps prove, the last sent at {@code nanoTime}. */
  record Detection(String signature, int stepCount, long nanoTime) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<Long> nanoTimes = new ArrayList<>();
  private int lastSession;

  synchronized int openSession(int node) {
    addStep(++lastSession, new Action.Connect(node), Reply.OK);
    return lastSession;
  }

  /** Returns the index of the step. */
  synchronized int addStep(int session, Action action, Reply reply) {
    steps.add(new Step(session, action, reply, 0));
    nanoTimes.add(System.nanoTime());
    return steps.size() - 1;
  }

  synchronized void completeStep(int index, Reply reply) {
    Step step = steps.get(index);
    steps.set(index, new Step(step.session(), step.action(), reply, steps.size() - 1 - index));
  }

  synchronized List<Step> listSteps() {
    return List.copyOf(steps);
  }

  /** Bisects for the shortest prefix with an anomaly, so that a long test costs no time. */
  synchronized Optional<Detection> findFirstAnomaly(ConsistencyModel model) {
    if (checkPrefix(steps.size(), model).isEmpty()) {
      return Optional.empty();
    }
    int validCount = 0;
    int invalidCount = steps.size();
    while (invalidCount - validCount > 1) {
      int stepCount = (validCount + invalidCount) / 2;
      if (checkPrefix(stepCount, model).isEmpty()) {
        validCount = stepCount;
      } else {
        invalidCount = stepCount;
      }
    }
    String signature = checkPrefix(invalidCount, model).get(0).signature();
    return Optional.of(new Detection(signature, invalidCount, nanoTimes.get(invalidCount - 1)));
  }

  private List<Anomaly> checkPrefix(int stepCount, ConsistencyModel model) {
    List<Step> prefix = new ArrayList<>(steps.subList(0, stepCount));
    for (int index = 0; index < stepCount; index++) {
      Step step = prefix.get(index);
      if (index + step.delay() >= stepCount) {
        prefix.set(
            index, new Step(step.session(), step.action(), Reply.CLOSED, stepCount - 1 - index));
      }
    }
    return Checker.checkSteps(prefix, model).anomalies();
  }
}
