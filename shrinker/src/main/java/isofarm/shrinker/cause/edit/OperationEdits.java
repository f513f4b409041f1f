package isofarm.shrinker.cause.edit;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.phenomenon.Access;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Trace;
import isofarm.target.StatementForms;
import java.util.List;
import java.util.Optional;

/** Candidates in which one operation is plainer. */
public final class OperationEdits {
  /** Longer than any number that the workload writes without padding. */
  private static final int SHORT_VALUE_LENGTH = 12;

  private OperationEdits() {}

  public static boolean hasLongValue(Request request) {
    return request.verb().isWrite() && request.second().length() > SHORT_VALUE_LENGTH;
  }

  /**
   * Replaces a write by a short PUT, also after a GET, or a delete by a GET, and detaches one that
   * is not in the core.
   */
  static void replaceWrite(Candidates candidates, int index) {
    Trace trace = candidates.getTrace();
    Step step = trace.getStep(index);
    Transaction transaction = trace.findTransaction(index);
    if (transaction == null || !step.isOperation() || !step.request().verb().isWrite()) {
      return;
    }
    Request write = step.request();
    String name = trace.findUnusedName();
    String value = trace.createPut(name).second();
    if (!candidates.getOccurrence().isCoreStep(index)) {
      candidates
          .addCandidate()
          .replaceRequest(index, createGet(trace.hasPrivateKey(index) ? write.first() : name));
      if (!trace.hasPrivateKey(index)) {
        candidates.addCandidate().replaceRequest(index, new Request(Verb.PUT, name, value));
      }
      if (candidates.getOccurrence().isCoreTransaction(transaction)) {
        candidates.addCandidate().moveToNewTransaction(transaction, index, index);
      }
    }
    if (write.verb() != Verb.PUT) {
      Request put = trace.createPut(write.first());
      candidates.addCandidate().replaceRequest(index, put);
      candidates.addCandidate().replaceRequest(index, put.withForm(write.form()));
      candidates
          .addCandidate()
          .replaceRequest(index, put)
          .insertBefore(index, ScheduleEditor.createStep(step.session(), createGet(write.first())));
    }
    if (write.verb() == Verb.DELETE) {
      candidates.addCandidate().replaceRequest(index, createGet(write.first()));
    }
    if (hasLongValue(write) || trace.hasAmbiguousValue(index)) {
      candidates
          .addCandidate()
          .replaceRequest(index, new Request(write.verb(), write.first(), value, write.form()));
    }
  }

  /** Removes a request's access path, weaker level or read-only declaration. */
  static void removeOptions(Candidates candidates, int index, Request begin) {
    Step step = candidates.getTrace().getStep(index);
    if (hasAccessPath(step)) {
      candidates.addCandidate().setRequest(index, step.request().withForm(0));
    } else if (TransactionMode.hasOptions(step)) {
      for (boolean isReadOnly :
          List.of(false, TransactionMode.fromRequest(step.request()).isReadOnly())) {
        candidates
            .addCandidate()
            .setRequest(
                index, TransactionMode.fromRequest(begin).withReadOnly(isReadOnly).toRequest());
      }
    }
  }

  public static boolean hasAccessPath(Step step) {
    return step.isOperation() && StatementForms.decodePath(step.request().form()) != 0;
  }

  /**
   * Replaces a ROLLBACK by a COMMIT and deletes, if its transaction overlaps none of the core and
   * so acts only through the stored data.
   */
  public static Optional<List<Step>> replaceRollback(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    for (Transaction undone : trace.listTransactions()) {
      int index = undone.stepIndexes().getInt(undone.stepIndexes().size() - 1);
      if (trace.getStep(index).hasVerb(Verb.ROLLBACK)
          && occurrence.core().stream()
              .map(Access::transaction)
              .allMatch(core -> core.endIndex() < undone.id() || core.id() > index)) {
        List<Request> deletes =
            undone.operations().stream()
                .map(each -> new Request(Verb.DELETE, each.request().first(), ""))
                .toList();
        return Optional.of(
            new ScheduleEditor(trace)
                .replaceRequest(index, Request.COMMIT)
                .insertTransaction(index, begin, deletes)
                .buildSchedule());
      }
    }
    return Optional.empty();
  }

  /**
   * Adds an update of an unused key to each read-only transaction of a cycle of three or more. An
   * insert could conflict with a gap lock.
   */
  public static Optional<List<Step>> addWritesToReaders(Occurrence occurrence, Request begin) {
    Trace trace = occurrence.trace();
    List<Integer> commitIndexes =
        occurrence.core().stream()
            .filter(Access::isReadOnly)
            .map(Access::commitIndex)
            .distinct()
            .toList();
    if (occurrence.core().size() <= 4 || commitIndexes.isEmpty()) {
      return Optional.empty();
    }
    ScheduleEditor editor = new ScheduleEditor(trace);
    for (int index : commitIndexes) {
      Request put = trace.createPut(trace.findUnusedName() + index);
      editor.insertTransaction(-1, begin, List.of(put));
      editor.insertBefore(index, ScheduleEditor.createStep(trace.getStep(index).session(), put));
    }
    return Optional.of(editor.buildSchedule());
  }

  /** Replaces a read by a GET. Outside the core, it may also change its key or lock by a PUT. */
  static void replaceRead(Candidates candidates, int index) {
    Trace trace = candidates.getTrace();
    Step step = trace.getStep(index);
    if (!step.isOperation() || !step.request().verb().isRead() || trace.isPrivateRead(index)) {
      return;
    }
    if (!candidates.getOccurrence().isCoreStep(index)) {
      candidates.addCandidate().replaceRequest(index, createGet(trace.findUnusedName()));
    }
    if (step.hasVerb(Verb.GETFORUPDATE)) {
      candidates.addCandidate().replaceRequest(index, createGet(step.request().first()));
      if (!candidates.getOccurrence().isCoreStep(index)) {
        candidates.addCandidate().replaceRequest(index, trace.createPut(step.request().first()));
      }
    } else if (step.hasVerb(Verb.SCAN)) {
      replaceScan(candidates, index);
    }
  }

  /** Replaces a scan by a GET of one written key in its range, or of each. */
  private static void replaceScan(Candidates candidates, int index) {
    Step scan = candidates.getTrace().getStep(index);
    List<Request> reads =
        candidates.getTrace().getSteps().stream()
            .filter(step -> step.isOperation() && step.request().verb().isWrite())
            .map(step -> step.request().first())
            .filter(scan.request()::coversKey)
            .distinct()
            .sorted()
            .map(OperationEdits::createGet)
            .toList();
    reads.forEach(read -> candidates.addCandidate().replaceRequest(index, read));
    if (StatementForms.decodeVariant(scan.request().form()) != 0) {
      // Such a variant can lock its rows.
      for (Request read : reads) {
        candidates
            .addCandidate()
            .replaceRequest(index, new Request(Verb.GETFORUPDATE, read.first(), ""));
      }
    }
    ScheduleEditor editor = candidates.addCandidate().removeStatement(index);
    for (Request read : reads) {
      editor.insertAfter(index, new Step(scan.session(), read, Reply.NIL, scan.delay()));
    }
  }

  private static Request createGet(String key) {
    return new Request(Verb.GET, key, "");
  }
}
