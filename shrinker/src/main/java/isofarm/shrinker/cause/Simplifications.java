package isofarm.shrinker.cause;

import static isofarm.shrinker.cause.ScheduleEditor.createStep;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The schedules that lack one property of an occurrence. Each is one experiment. */
final class Simplifications {
  /** Longer values are replaced. */
  private static final int SHORT_VALUE_LENGTH = 12;

  private final Occurrence occurrence;
  private final Trace trace;
  private final List<ScheduleEditor> candidates = new ArrayList<>();

  private Simplifications(Occurrence occurrence) {
    this.occurrence = occurrence;
    trace = occurrence.trace();
  }

  /** Returns the schedules without all steps of one kind. */
  static List<List<Step>> listBulkRemovals(Occurrence occurrence) {
    Simplifications simplifications = new Simplifications(occurrence);
    simplifications.removeUninvolvedTransactions();
    simplifications.removeSteps(step -> step.hasVerb(Verb.YIELDS) || step.hasVerb(Verb.RESUME));
    simplifications.removeSteps(
        step -> !step.isRequest() && !(step.action() instanceof Action.Connect));
    return simplifications.buildSchedules();
  }

  /** Returns the schedule without the statement or transaction that starts at {@code index}. */
  static List<List<Step>> listRemovals(Occurrence occurrence, int index) {
    Simplifications simplifications = new Simplifications(occurrence);
    simplifications.removeUnit(index);
    return simplifications.buildSchedules();
  }

  /** Returns the schedules in which the step at {@code index} is plainer. */
  static List<List<Step>> listReplacements(Occurrence occurrence, int index) {
    Simplifications simplifications = new Simplifications(occurrence);
    simplifications.replaceStep(index);
    return simplifications.buildSchedules();
  }

  /** Returns the steps with short keys that start with {@code prefix} and have the same order. */
  static List<Step> renameKeys(Trace trace, String prefix) {
    NavigableSet<String> keys = new TreeSet<>();
    for (Step step : trace.getSteps()) {
      if (step.isOperation()) {
        keys.add(step.request().first());
        keys.add(step.hasVerb(Verb.SCAN) ? step.request().second() : step.request().first());
      }
    }
    // Numbers from this power of 16 on have equally many hexadecimal digits.
    int firstNumber = 1 << (4 * Integer.toHexString(keys.size()).length());
    UnaryOperator<String> renaming =
        key -> prefix + Integer.toHexString(firstNumber + keys.headSet(key).size());
    ScheduleEditor editor = new ScheduleEditor(trace);
    for (int index = 0; index < trace.countSteps(); index++) {
      if (trace.getStep(index).isOperation()) {
        Request old = trace.getStep(index).request();
        String second = old.verb() == Verb.SCAN ? renaming.apply(old.second()) : old.second();
        editor.replaceRequest(
            index, new Request(old.verb(), renaming.apply(old.first()), second, old.form()));
      }
    }
    return editor.buildSchedule();
  }

  static boolean hasLongValue(Request request) {
    return request.verb().isWrite() && request.second().length() > SHORT_VALUE_LENGTH;
  }

  private List<List<Step>> buildSchedules() {
    return candidates.stream().map(ScheduleEditor::buildSchedule).toList();
  }

  private ScheduleEditor addCandidate() {
    ScheduleEditor editor = new ScheduleEditor(trace);
    candidates.add(editor);
    return editor;
  }

  private void removeUninvolvedTransactions() {
    List<Transaction> all =
        trace.listTransactions().stream()
            .filter(transaction -> !occurrence.isCoreTransaction(transaction))
            .toList();
    int middle = all.size() / 2;
    for (List<Transaction> part :
        List.of(all, all.subList(0, middle), all.subList(middle, all.size()))) {
      part.forEach(addCandidate()::removeTransaction);
    }
  }

  private void removeSteps(Predicate<Step> isRemoved) {
    IntStream.range(0, trace.countSteps())
        .filter(index -> isRemoved.test(trace.getStep(index)))
        .forEach(addCandidate()::removeStep);
  }

  private void removeUnit(int index) {
    Step step = trace.getStep(index);
    Transaction transaction = trace.findTransaction(index);
    if (transaction != null && transaction.id() == index) {
      addCandidate().removeTransaction(transaction);
    } else if (step.isOperation()
        || step.hasVerb(Verb.MAINTAIN)
        || step.action() instanceof Action.Sleep) {
      addCandidate().removeStatement(index);
    }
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
    if (step.isOperation()) {
      replaceOperation(transaction, index);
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
      moveSteps(IntList.of(earlierIndexes), index - 1);
      addCandidate().moveStep(earlierIndexes[earlierIndexes.length - 1], index - 1);
    }
  }

  /** Releases a blocked step when its reply arrived. Another read takes its snapshot instead. */
  private void removeWait(Transaction transaction, int index) {
    Step step = trace.getStep(index);
    ScheduleEditor editor = addCandidate().moveStep(index, index + step.delay());
    if (step.isOperation() && isFirstOperation(transaction, index)) {
      editor.insertBefore(index, createStep(step.session(), createPrivateRead()));
    }
  }

  private void simplifyTransaction(Transaction transaction) {
    IntList indexes = transaction.stepIndexes();
    if (trace.reusesSession(transaction)) {
      moveToNewSession(transaction);
    }
    if (trace.findCommitIndex(transaction) == trace.countSteps()) {
      addCandidate()
          .insertAfter(trace.countSteps(), createStep(transaction.session(), Request.COMMIT));
    }
    if (!Trace.isSerial(transaction)) {
      moveSteps(indexes, transaction.id());
      moveSteps(indexes, indexes.getInt(indexes.size() - 1));
      boolean skipsStatement =
          IntStream.range(transaction.id(), indexes.getInt(1))
              .anyMatch(index -> !trace.getStep(index).hasVerb(Verb.BEGIN));
      if (skipsStatement) {
        addCandidate().moveStep(transaction.id(), indexes.getInt(1) - 1);
      }
    }
  }

  private void moveSteps(IntList indexes, int destinationIndex) {
    ScheduleEditor editor = addCandidate();
    indexes.forEach(index -> editor.moveStep(index, destinationIndex));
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

  private void replaceOperation(Transaction transaction, int index) {
    Request request = trace.getStep(index).request();
    if (!occurrence.isCoreStep(index)) {
      if (!trace.isPrivateRead(index)) {
        addCandidate().replaceRequest(index, createPrivateRead());
      }
      if (request.verb().isWrite() && !trace.hasPrivateKey(index)) {
        addCandidate().replaceRequest(index, createWrite(Verb.PUT, findUnusedName(), 0));
      }
      if (occurrence.isCoreTransaction(transaction) && request.verb().isWrite()) {
        addCandidate().moveToNewTransaction(transaction, index);
      }
    }
    if (request.verb() == Verb.SCAN) {
      replaceScan(index);
    } else if (request.verb() == Verb.GETFORUPDATE) {
      addCandidate().replaceRequest(index, new Request(Verb.GET, request.first(), ""));
    } else if (request.verb() == Verb.APPEND || request.verb() == Verb.DELETE) {
      addCandidate().replaceRequest(index, createWrite(Verb.PUT, request.first(), request.form()));
    }
    if (hasLongValue(request)) {
      addCandidate()
          .replaceRequest(index, createWrite(request.verb(), request.first(), request.form()));
    }
  }

  /** Replaces a scan by a GET of one written key in its range, or of each. */
  private void replaceScan(int index) {
    Step scan = trace.getStep(index);
    List<Request> reads =
        trace.getSteps().stream()
            .filter(step -> step.isOperation() && step.request().verb().isWrite())
            .map(step -> step.request().first())
            .filter(scan.request()::coversKey)
            .distinct()
            .sorted()
            .map(key -> new Request(Verb.GET, key, ""))
            .toList();
    reads.forEach(read -> addCandidate().replaceRequest(index, read));
    ScheduleEditor editor = addCandidate().removeStatement(index);
    for (Request read : reads) {
      editor.insertAfter(index, new Step(scan.session(), read, Reply.NIL, scan.delay()));
    }
  }

  private static boolean isFirstOperation(Transaction transaction, int index) {
    return transaction.operations().stream().limit(1).anyMatch(each -> each.stepIndex() == index);
  }

  private Request createPrivateRead() {
    return new Request(Verb.GET, findUnusedName(), "");
  }

  /** The terminator keeps the value distinct from elements that are appended to it. */
  private Request createWrite(Verb verb, String key, int form) {
    return new Request(verb, key, findUnusedName() + Request.ELEMENT_TERMINATOR, form);
  }

  /** Returns a name that is no prefix of a key or a value of the trace. */
  private String findUnusedName() {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "u" + number + "u")
        .filter(
            name ->
                trace.getSteps().stream()
                    .filter(Step::isOperation)
                    .map(Step::request)
                    .noneMatch(
                        each -> each.first().startsWith(name) || each.second().startsWith(name)))
        .findFirst()
        .orElseThrow();
  }
}
