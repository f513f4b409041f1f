package isofarm.yardstick.evaluation;

import static java.util.stream.Collectors.toSet;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.BuildReplayer.CheckedReplay;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A schedule, and the test of whether a replay of it shows the recorded failure again. */
record Probe(List<Step> schedule, Predicate<CheckedReplay> isReproduced) {
  /** The steps before a sighting that its slice keeps: a few rounds of the workload. */
  private static final int CONTEXT_STEP_COUNT = 200;

  /** For a case or another short schedule, in which any anomaly counts as the recorded one. */
  static Probe forSchedule(Counterexample recorded) {
    Failure expected = recorded.failure();
    return new Probe(
        recorded.steps(),
        result ->
            result.failures().stream()
                .anyMatch(
                    failure ->
                        expected instanceof Anomaly
                            ? failure instanceof Anomaly
                            : failure.anomaly().equals(expected.anomaly())));
  }

  /**
   * For one sighting in a {@code history} that may have many. The schedule is a slice around the
   * proof, and only an anomaly among the same transactions counts.
   */
  static Probe forSighting(List<Step> history, Transactions transactions, Failure sighted) {
    List<Long> coreIds = sighted.proof().listCoreTransactions();
    List<Long> citedIds = sighted.proof().listTransactions();
    int lastIndex =
        coreIds.isEmpty() ? history.size() - 1 : transactions.findLastProofStep(sighted.proof());
    long firstIndex = (coreIds.isEmpty() ? lastIndex : coreIds.get(0)) - CONTEXT_STEP_COUNT;
    int[] keptIndexes =
        IntStream.rangeClosed(0, Math.min(lastIndex, history.size() - 1))
            .filter(
                index -> {
                  Transaction owner = transactions.findTransactionOfStep(index);
                  return owner == null
                      ? index >= firstIndex || isSessionSetUp(history.get(index))
                      : owner.endIndex() >= firstIndex || citedIds.contains((long) owner.id());
                })
            .toArray();
    List<Step> slice = IntStream.of(keptIndexes).mapToObj(history::get).toList();
    if (coreIds.isEmpty()) {
      return forSchedule(new Counterexample(slice, sighted));
    }
    // A transaction's identifier is the index of its BEGIN step.
    Set<Integer> expectedIndexes =
        coreIds.stream()
            .map(id -> Arrays.binarySearch(keptIndexes, id.intValue()))
            .collect(toSet());
    return new Probe(
        slice,
        result ->
            result.failures().stream()
                .map(
                    failure ->
                        failure.proof().listCoreTransactions().stream()
                            .map(id -> result.replay().sourceIndexes()[id.intValue()])
                            .collect(toSet()))
                .anyMatch(expectedIndexes::equals));
  }

  private static boolean isSessionSetUp(Step step) {
    return step.hasVerb(Verb.YIELDS) || step.action() instanceof Action.Connect;
  }

  boolean reproducesOn(Build build, BuildReplayer replayer) {
    return isReproduced.test(replayer.replaySchedule(build, schedule));
  }
}
