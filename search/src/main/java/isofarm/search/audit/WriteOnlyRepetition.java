package isofarm.search.audit;

import isofarm.checker.recovery.SuspectedWrite;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Repeats a {@link SuspectedWrite} on a new key in a transaction without reads, which a target may
 * commit in another way. Such a write can be ordered before a recent one, so a write that stays
 * invisible for {@code statement_timeout} is repeated in a new session after a quiet period.
 *
 * @param isSuspected whether the latest read of {@code key} lacks the latest write
 */
record WriteOnlyRepetition(
    AuditScript script,
    VisibilityWait visibility,
    SuspectedWrite write,
    String key,
    BooleanSupplier isSuspected,
    Runnable confirmLoss) {

  void addInstructions() {
    addWrite(write.sourceNode(), Verb.PUT, "1");
    if (write.followsDelete()) {
      addTransaction(
          write.sourceNode(), new Request(Verb.GET, key, ""), new Request(Verb.DELETE, key, ""));
    }
    addWrite(write.writerNode(), write.verb(), "2");
    addAttempt();
  }

  private void addAttempt() {
    addRead();
    script.addInstruction(this::examineResult);
  }

  private void examineResult() {
    if (!isSuspected.getAsBoolean()) {
      return;
    } else if (visibility.awaitInterval()) {
      addAttempt();
    } else {
      script.addReconnection(write.writerNode());
      script.addAction(0, visibility.createQuietPeriod(true));
      addWrite(write.writerNode(), write.verb(), "3");
      addRead();
      script.addInstruction(confirmLoss);
    }
  }

  private void addRead() {
    addTransaction(write.readerNode(), new Request(Verb.GET, key, ""));
  }

  private void addWrite(int node, Verb verb, String value) {
    addTransaction(
        node,
        new Request(verb, key, verb == Verb.DELETE ? "" : value + Request.ELEMENT_TERMINATOR));
  }

  private void addTransaction(int node, Request... operations) {
    script.addTransaction(node, List.of(operations), presentKeys -> {}, () -> {});
  }
}
