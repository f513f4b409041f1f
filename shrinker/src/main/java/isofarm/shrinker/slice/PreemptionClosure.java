package isofarm.shrinker.slice;

import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Adds to a slice the preemptions that concern its steps, and what those need to take effect. */
final class PreemptionClosure {
  /** A background thread can stay suspended for many rounds, most of which are unrelated. */
  private static final int MAX_INNER_STEP_COUNT = 80;

  private static final int SHORT_SLEEP_MILLIS = 2_500;
  private static final int LONG_SLEEP_MILLIS = 310_000;

  private final List<Step> steps;
  private final Transactions transactions;
  private final List<Suspension> suspensions;

  PreemptionClosure(Schedule history, Transactions transactions) {
    steps = history.getSteps();
    this.transactions = transactions;
    suspensions =
        history.hasPreemption() ? Suspension.listSuspensions(steps) : List.<Suspension>of();
  }

  /**
   * Returns {@code indexes} with each suspension that starts in one of those steps or contains one.
   *
   * @param addsTransactions whether to add the transactions that run during those suspensions, and
   *     not only the tasks and sleeps
   */
  BitSet addPreemptions(BitSet indexes, boolean addsTransactions) {
    BitSet result = suspensions.isEmpty() ? indexes : (BitSet) indexes.clone();
    for (Suspension suspension : suspensions) {
      int nextIndex = indexes.nextSetBit(suspension.index());
      if ((suspension.originIndex() >= 0 && indexes.get(suspension.originIndex()))
          || (nextIndex >= 0 && nextIndex <= suspension.endIndex())) {
        addSuspension(result, suspension, addsTransactions);
      }
    }
    // A suspension that starts when another ends needs that one.
    for (int position = suspensions.size() - 1; position > 0; position--) {
      Suspension later = suspensions.get(position);
      if (result.get(later.index()) && later.anchorIndex() != later.originIndex()) {
        for (int earlier = position - 1; earlier >= 0; earlier--) {
          if (suspensions.get(earlier).endIndex() == later.anchorIndex()) {
            addSuspension(result, suspensions.get(earlier), false);
            break;
          }
        }
      }
    }
    return result;
  }

  /** Adds the steps in the given range that start background work: tasks, sleeps and fillers. */
  void addStimuli(BitSet indexes, int firstIndex, int lastIndex) {
    for (int index = firstIndex; index <= Math.min(lastIndex, steps.size() - 1); index++) {
      if (VolumeFiller.startsBackgroundWork(steps.get(index))) {
        addUnit(indexes, index);
      }
    }
  }

  /**
   * Lengthens the long sleeps that end at a preemption. The omitted steps took time, so the timer
   * of its thread can be due later now.
   */
  static Schedule extendSleeps(Schedule slice) {
    List<Step> steps = new ArrayList<>(slice.getSteps());
    for (Suspension suspension : Suspension.listSuspensions(steps)) {
      int index = suspension.anchorIndex();
      if (index >= 0
          && steps.get(index).action() instanceof Action.Sleep sleep
          && sleep.millis() > SHORT_SLEEP_MILLIS) {
        steps.set(
            index,
            ScheduleEditor.createStep(
                0, new Action.Sleep(Math.max(LONG_SLEEP_MILLIS, sleep.millis()))));
      }
    }
    return slice.withSteps(steps);
  }

  private void addSuspension(BitSet indexes, Suspension suspension, boolean addsTransactions) {
    indexes.set(suspension.index());
    if (suspension.endIndex() < steps.size()) {
      indexes.set(suspension.endIndex());
    }
    if (suspension.originIndex() >= 0) {
      addUnit(indexes, suspension.originIndex());
    }
    boolean isShort = suspension.endIndex() - suspension.index() <= MAX_INNER_STEP_COUNT;
    for (int index = suspension.index() + 1; index < suspension.endIndex(); index++) {
      Step step = steps.get(index);
      if (step.hasVerb(Verb.MAINTAIN)
          || step.action() instanceof Action.Sleep
          || (addsTransactions && isShort && step.isRequest())) {
        addUnit(indexes, index);
      }
    }
  }

  private void addUnit(BitSet indexes, int index) {
    Transaction transaction = transactions.findTransactionOfStep(index);
    if (transaction == null) {
      indexes.set(index);
    } else {
      transaction.stepIndexes().intStream().forEach(indexes::set);
    }
  }
}
