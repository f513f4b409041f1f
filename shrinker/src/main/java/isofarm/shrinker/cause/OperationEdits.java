package isofarm.shrinker.cause;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import java.util.List;

/** Candidates in which one operation is plainer. */
final class OperationEdits {
  /** Longer than any number that the workload writes without padding. */
  private static final int SHORT_VALUE_LENGTH = 12;

  private OperationEdits() {}

  static boolean hasLongValue(Request request) {
    return request.verb().isWrite() && request.second().length() > SHORT_VALUE_LENGTH;
  }

  /**
   * Replaces a write by a short PUT, also after a GET, and detaches one that is not in the core.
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
    // The terminator keeps the value distinct from elements that are appended to it.
    String value = name + Request.ELEMENT_TERMINATOR;
    if (!candidates.getOccurrence().isCoreStep(index)) {
      candidates.addCandidate().replaceRequest(index, new Request(Verb.GET, name, ""));
      if (!trace.hasPrivateKey(index)) {
        candidates.addCandidate().replaceRequest(index, new Request(Verb.PUT, name, value));
      }
      if (candidates.getOccurrence().isCoreTransaction(transaction)) {
        candidates.addCandidate().moveToNewTransaction(transaction, index, index);
      }
    }
    if (write.verb() != Verb.PUT) {
      candidates
          .addCandidate()
          .replaceRequest(index, new Request(Verb.PUT, write.first(), value, write.form()));
    }
    if (write.verb() == Verb.APPEND) {
      candidates
          .addCandidate()
          .replaceRequest(index, new Request(Verb.PUT, write.first(), value, write.form()))
          .insertBefore(index, ScheduleEditor.createStep(step.session(), createGet(write.first())));
    }
    if (hasLongValue(write) || trace.hasAmbiguousValue(index)) {
      candidates
          .addCandidate()
          .replaceRequest(index, new Request(write.verb(), write.first(), value, write.form()));
    }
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
        String value = trace.findUnusedName() + Request.ELEMENT_TERMINATOR;
        candidates
            .addCandidate()
            .replaceRequest(index, new Request(Verb.PUT, step.request().first(), value));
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
    ScheduleEditor editor = candidates.addCandidate().removeStatement(index);
    for (Request read : reads) {
      editor.insertAfter(index, new Step(scan.session(), read, Reply.NIL, scan.delay()));
    }
  }

  private static Request createGet(String key) {
    return new Request(Verb.GET, key, "");
  }
}
