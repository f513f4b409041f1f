package isofarm.shrinker.cause.edit;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Trace;
import isofarm.target.StatementForms;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;

/** Builds a schedule from a trace. Every index refers to the trace, whatever was edited before. */
public final class ScheduleEditor {
  private final Trace trace;

  /** The steps that replace each step of the trace. */
  private final List<List<Step>> slots = new ArrayList<>();

  private final List<Step> prefix = new ArrayList<>();
  private int highestSession;

  public ScheduleEditor(Trace trace) {
    this.trace = trace;
    for (Step step : trace.getSteps()) {
      slots.add(new ArrayList<>(List.of(step)));
      highestSession = Math.max(highestSession, step.session());
    }
  }

  public static Step createStep(int session, Request request) {
    return new Step(session, request, Reply.OK, 0);
  }

  public int allocateSession() {
    return ++highestSession;
  }

  public boolean isRemoved(int index) {
    return slots.get(index).isEmpty();
  }

  /** Runs {@code transaction} without interruption before all other steps. */
  public void moveToStart(Transaction transaction) {
    removeTransaction(transaction);
    prefix.addAll(
        0,
        transaction
            .stepIndexes()
            .intStream()
            .mapToObj(trace::getStep)
            .map(ScheduleEditor::removeDelay)
            .toList());
  }

  private static Step removeDelay(Step step) {
    return new Step(step.session(), step.action(), step.reply(), 0);
  }

  public ScheduleEditor removeStep(int index) {
    slots.get(index).clear();
    return this;
  }

  /** Removes the step at {@code index} and its RESUME steps. */
  ScheduleEditor removeStatement(int index) {
    for (int later = index + 1; later < slots.size(); later++) {
      if (trace.getStep(later).hasVerb(Verb.RESUME) && trace.getStatementStart(later) == index) {
        removeStep(later);
      }
    }
    return removeStep(index);
  }

  public ScheduleEditor removeTransaction(Transaction transaction) {
    transaction.stepIndexes().forEach(this::removeStep);
    return this;
  }

  ScheduleEditor mapStep(int index, UnaryOperator<Step> mapping) {
    slots.get(index).replaceAll(mapping);
    return this;
  }

  /** Keeps the access path of an operation. */
  public ScheduleEditor replaceRequest(int index, Request request) {
    Step old = trace.getStep(index);
    return setRequest(
        index,
        old.isOperation() && request.form() == 0
            ? request.withForm(
                StatementForms.encodeForm(StatementForms.decodePath(old.request().form()), 0))
            : request);
  }

  ScheduleEditor setRequest(int index, Request request) {
    return mapStep(
        index,
        step -> new Step(step.session(), request, step.reply(), step.delay(), step.raced(), null));
  }

  ScheduleEditor insertBefore(int index, Step step) {
    slots.get(index).add(0, step);
    return this;
  }

  public ScheduleEditor insertAfter(int index, Step step) {
    slots.get(Math.min(index, slots.size() - 1)).add(step);
    return this;
  }

  /** Releases the step at {@code index} after the steps at {@code destinationIndex}. */
  ScheduleEditor moveStep(int index, int destinationIndex) {
    return moveSteps(IntList.of(index), destinationIndex);
  }

  ScheduleEditor moveSteps(IntList indexes, int destinationIndex) {
    List<Step> moved = indexes.intStream().mapToObj(slots::get).flatMap(List::stream).toList();
    indexes.forEach(this::removeStep);
    for (Step step : moved) {
      insertAfter(destinationIndex, removeDelay(step));
    }
    return this;
  }

  /** Runs the operation at {@code index} in its own transaction, after {@code destinationIndex}. */
  ScheduleEditor moveToNewTransaction(Transaction source, int index, int destinationIndex) {
    return removeStatement(index)
        .insertTransaction(
            destinationIndex,
            trace.getStep(source.id()).request(),
            List.of(trace.getStep(index).request()));
  }

  /** Commits {@code operations} on a new session after {@code index}, or first if that is -1. */
  ScheduleEditor insertTransaction(int index, Request begin, Collection<Request> operations) {
    int session = allocateSession();
    List<Step> slot = index < 0 ? prefix : slots.get(Math.min(index, slots.size() - 1));
    slot.add(createStep(session, begin));
    operations.forEach(operation -> slot.add(createStep(session, operation)));
    slot.add(createStep(session, Request.COMMIT));
    return this;
  }

  /** Returns the schedule, in which each blocked step expects its reply after the same step. */
  public List<Step> buildSchedule() {
    int[] endOffsets = new int[slots.size()];
    for (int index = 0; index < slots.size(); index++) {
      endOffsets[index] =
          (index == 0 ? prefix.size() : endOffsets[index - 1]) + slots.get(index).size();
    }
    List<Step> schedule = new ArrayList<>(prefix);
    for (int index = 0; index < slots.size(); index++) {
      for (Step step : slots.get(index)) {
        int replyOffset = endOffsets[Math.min(index + step.delay(), slots.size() - 1)];
        int delay = step.isBlocked() ? replyOffset - schedule.size() - 1 : 0;
        schedule.add(
            new Step(step.session(), step.action(), step.reply(), delay, step.raced(), null));
      }
    }
    return schedule;
  }
}
