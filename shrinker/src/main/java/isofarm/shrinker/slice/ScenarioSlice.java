package isofarm.shrinker.slice;

import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The slice of a history whose races are separate scenarios. A scenario starts at the first write
 * of its keys, where no transaction is open and no thread is suspended. Earlier scenarios matter
 * only through the phase of the target's background work.
 */
final class ScenarioSlice {
  private static final int MAX_STEP_COUNT = 600;

  private final Schedule history;
  private final BitSet indexes = new BitSet();

  ScenarioSlice(Recording finding) {
    history = finding.schedule();
    List<Step> steps = history.getSteps();
    Transactions transactions = Transactions.splitSteps(steps);
    Set<String> keys = new HashSet<>(finding.listCitedKeys());
    int startIndex = steps.size() - 1;
    if (finding.failure() instanceof Anomaly) {
      for (long id : finding.failure().proof().listTransactions()) {
        startIndex = Math.min(startIndex, (int) id);
        transactions
            .getTransaction(id)
            .operations()
            .forEach(operation -> keys.add(operation.request().first()));
      }
    } else {
      steps.stream()
          .filter(step -> step.isOperation() && !VolumeFiller.isFiller(step.request()))
          .reduce((earlier, later) -> later)
          .ifPresent(last -> keys.add(last.request().first()));
    }
    for (int index = 0; index < startIndex; index++) {
      if (steps.get(index).isOperation() && keys.contains(steps.get(index).request().first())) {
        startIndex = index;
      }
    }
    startIndex = Suspension.findOpenIndexes(steps, transactions).previousClearBit(startIndex);
    if (startIndex > 0 && steps.get(startIndex - 1).action() instanceof Action.Clear) {
      startIndex--;
    }
    if (startIndex >= 0 && steps.size() - startIndex <= MAX_STEP_COUNT) {
      indexes.set(startIndex, steps.size());
    }
  }

  /** Keeps the tasks before the first transaction, which create indexes. */
  Optional<Schedule> createSlice() {
    if (indexes.isEmpty()) {
      return Optional.empty();
    }
    BitSet kept = (BitSet) indexes.clone();
    for (int index = 0; index < history.countSteps(); index++) {
      Step step = history.getStep(index);
      if (step.hasVerb(Verb.MAINTAIN)) {
        kept.set(index);
      } else if (!(step.action() instanceof Action.Seed)) {
        break;
      }
    }
    return Optional.of(PreemptionClosure.extendSleeps(history.selectWithSetUp(kept)));
  }
}
