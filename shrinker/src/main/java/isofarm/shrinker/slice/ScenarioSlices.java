package isofarm.shrinker.slice;

import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The slices of a history whose races are separate scenarios. A scenario starts at the first write
 * of its keys, where no transaction is open and no thread is suspended. Earlier scenarios matter
 * only through the phase of the target's background work.
 */
final class ScenarioSlices {
  private static final int MAX_STEP_COUNT = 600;

  /** The fillers that precede the scenario, in the order in which they are tried. */
  private static final List<Integer> WARM_UP_COUNTS = List.of(1, 2, 4, 6, 3, 5, 7, 8, 10, 16);

  /** A warm-up ends with a sleep that fires the short timers, and shifts the others' phases. */
  private static final int MIN_SLEEP_MILLIS = 1_100;

  private static final int SLEEP_MILLIS_PER_FILLER = 350;

  private final Schedule history;
  private final BitSet indexes = new BitSet();

  ScenarioSlices(Recording finding) {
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
    startIndex = findOpenIndexes(transactions).previousClearBit(startIndex);
    if (startIndex > 0 && steps.get(startIndex - 1).action() instanceof Action.Clear) {
      startIndex--;
    }
    if (startIndex >= 0 && steps.size() - startIndex <= MAX_STEP_COUNT) {
      indexes.set(startIndex, steps.size());
    }
  }

  /** Returns the steps before which a transaction is open or a thread is suspended. */
  private BitSet findOpenIndexes(Transactions transactions) {
    BitSet open = new BitSet();
    for (Transaction transaction : transactions.listTransactions()) {
      // A kill leaves a transaction without an end.
      int lastIndex = transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
      open.set(transaction.id() + 1, lastIndex + 1);
    }
    for (Suspension suspension : Suspension.listSuspensions(history.getSteps())) {
      open.set(suspension.anchorIndex() + 1, suspension.endIndex() + 1);
    }
    return open;
  }

  boolean hasFault() {
    return streamSteps().anyMatch(step -> step.action().startsFault());
  }

  private Stream<Step> streamSteps() {
    return indexes.stream().mapToObj(history::getStep);
  }

  /** Returns the scenario alone, and then after each warm-up if it has background work. */
  List<Supplier<Schedule>> listSlices() {
    List<Supplier<Schedule>> slices = new ArrayList<>();
    if (!indexes.isEmpty()) {
      slices.add(this::createSlice);
    }
    if (streamSteps().anyMatch(VolumeFiller::startsBackgroundWork)) {
      WARM_UP_COUNTS.forEach(count -> slices.add(() -> addWarmUp(createSlice(), count)));
    }
    return slices;
  }

  /** Keeps the tasks before the first transaction, which create indexes. */
  private Schedule createSlice() {
    BitSet kept = (BitSet) indexes.clone();
    for (int index = 0; index < history.countSteps(); index++) {
      Step step = history.getStep(index);
      if (step.hasVerb(Verb.MAINTAIN)) {
        kept.set(index);
      } else if (!(step.action() instanceof Action.Seed)) {
        break;
      }
    }
    return PreemptionClosure.extendSleeps(history.selectWithSetUp(kept));
  }

  private static Schedule addWarmUp(Schedule slice, int fillerCount) {
    Request begin = TransactionMode.findDefaultBegin(slice.getSteps()).orElse(null);
    if (begin == null) {
      return slice;
    }
    int session = slice.findUnusedSession();
    int index = slice.getStep(0).action() instanceof Action.Seed ? 0 : -1;
    ScheduleEditor editor = new ScheduleEditor(slice);
    for (int number = 0; number < fillerCount; number++) {
      for (Request request : List.of(begin, VolumeFiller.createWrite(number), Request.COMMIT)) {
        editor.insertAfter(index, ScheduleEditor.createStep(session, request));
      }
    }
    Action sleep = new Action.Sleep(MIN_SLEEP_MILLIS + SLEEP_MILLIS_PER_FILLER * fillerCount);
    return editor.insertAfter(index, ScheduleEditor.createStep(0, sleep)).buildSchedule();
  }
}
