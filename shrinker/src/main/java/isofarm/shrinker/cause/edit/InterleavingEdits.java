package isofarm.shrinker.cause.edit;

import static isofarm.shrinker.cause.edit.ScheduleEditor.createStep;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/** Candidates with less concurrency: without one race, pause, wait, abort or shared session. */
final class InterleavingEdits {
  private final Candidates candidates;
  private final Trace trace;

  private InterleavingEdits(Candidates candidates) {
    this.candidates = candidates;
    trace = candidates.getTrace();
  }

  static void simplifyInterleaving(Candidates candidates, int index) {
    new InterleavingEdits(candidates).replaceStep(index);
  }

  private ScheduleEditor addCandidate() {
    return candidates.addCandidate();
  }

  private void replaceStep(int index) {
    Step step = trace.getStep(index);
    Transaction transaction = trace.findTransaction(index);
    if (step.raced()) {
      addCandidate().moveStep(index, index);
    }
    if (step.hasVerb(Verb.RESUME)) {
      removePause(index);
    }
    if (step.action() instanceof Action.Disconnect) {
      addCandidate().replaceRequest(index, Request.ROLLBACK);
    }
    if (transaction == null) {
      return;
    }
    if (step.isBlocked()) {
      removeWait(transaction, index);
      removeWaiter(transaction, index);
    }
    if (index == transaction.id()) {
      simplifyTransaction(transaction);
    } else if (step.reply() instanceof Reply.Failure
        && trace.getStatementStart(index) <= trace.findCommitIndex(transaction)) {
      ScheduleEditor editor = addCandidate();
      transaction
          .stepIndexes()
          .intStream()
          .filter(later -> later >= trace.getStatementStart(index))
          .forEach(editor::removeStep);
      editor.insertAfter(index + step.delay(), createStep(step.session(), Request.ROLLBACK));
    } else if (step.hasVerb(Verb.ROLLBACK) && trace.findCommitIndex(transaction) == index) {
      addCandidate().replaceRequest(index, Request.COMMIT);
    }
  }

  /**
   * Removes the pause before the RESUME at {@code index}, or moves it to an earlier pause point.
   */
  private void removePause(int index) {
    int startIndex = trace.getStatementStart(index);
    int[] earlierIndexes =
        IntStream.range(startIndex, index)
            .filter(each -> trace.getStatementStart(each) == startIndex)
            .toArray();
    if (earlierIndexes.length > 0 && earlierIndexes[earlierIndexes.length - 1] < index - 1) {
      addCandidate().moveStep(index, earlierIndexes[earlierIndexes.length - 1]);
      addCandidate().moveSteps(IntList.of(earlierIndexes), index - 1);
      addCandidate().moveStep(earlierIndexes[earlierIndexes.length - 1], index - 1);
    }
  }

  /** Releases a blocked step when its reply arrived. Another read takes its snapshot instead. */
  private void removeWait(Transaction transaction, int index) {
    Step step = trace.getStep(index);
    ScheduleEditor editor = addCandidate().moveStep(index, index + step.delay());
    if (step.isOperation() && isFirstOperation(transaction, index)) {
      editor.insertBefore(
          index, createStep(step.session(), new Request(Verb.GET, trace.findUnusedName(), "")));
    }
  }

  /** Removes a waiting transaction, and delays the statements that were queued behind it. */
  private void removeWaiter(Transaction transaction, int index) {
    int replyIndex = Math.min(index + trace.getStep(index).delay(), trace.countSteps() - 1);
    IntList queued =
        IntArrayList.toList(
            IntStream.range(index + 1, replyIndex)
                .filter(
                    later ->
                        trace.getStep(later).isBlocked()
                            && later + trace.getStep(later).delay() > replyIndex));
    addCandidate().removeTransaction(transaction).moveSteps(queued, replyIndex);
  }

  private void simplifyTransaction(Transaction transaction) {
    IntList indexes = transaction.stepIndexes();
    if (trace.reusesSession(transaction)) {
      moveToNewSession(transaction);
    }
    boolean isDisconnected =
        trace.getSteps().stream()
            .anyMatch(
                step ->
                    step.session() == transaction.session()
                        && step.action() instanceof Action.Disconnect);
    if (trace.findCommitIndex(transaction) == trace.countSteps() && !isDisconnected) {
      addCandidate()
          .insertAfter(trace.countSteps(), createStep(transaction.session(), Request.COMMIT));
    }
    if (!Trace.isSerial(transaction)) {
      addCandidate().moveSteps(indexes, transaction.id());
      addCandidate().moveSteps(indexes, indexes.getInt(indexes.size() - 1));
      boolean skipsStatement =
          IntStream.range(transaction.id(), indexes.getInt(1))
              .anyMatch(index -> !trace.getStep(index).hasVerb(Verb.BEGIN));
      if (skipsStatement) {
        addCandidate().moveStep(transaction.id(), indexes.getInt(1) - 1);
      }
    }
  }

  private void moveToNewSession(Transaction transaction) {
    ScheduleEditor editor = addCandidate();
    int session = editor.allocateSession();
    for (int index : transaction.stepIndexes()) {
      editor.mapStep(index, step -> copyToSession(step, session));
    }
    for (int index = transaction.id(); index >= 0; index--) {
      Step step = trace.getStep(index);
      if (step.session() == transaction.session()
          && (step.hasVerb(Verb.YIELDS) || step.action() instanceof Action.Connect)) {
        editor.insertBefore(transaction.id(), copyToSession(step, session));
      }
    }
  }

  private static Step copyToSession(Step step, int session) {
    return new Step(session, step.action(), step.reply(), step.delay(), step.raced(), null);
  }

  private static boolean isFirstOperation(Transaction transaction, int index) {
    return transaction.operations().stream().limit(1).anyMatch(each -> each.stepIndex() == index);
  }
}
