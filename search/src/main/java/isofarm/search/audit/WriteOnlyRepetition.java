package isofarm.search.audit;

import isofarm.checker.recovery.SuspectedWrite;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Repeats a {@link SuspectedWrite} on a new key in a transaction without reads, which a target may
 * commit in another way. Such a write can be ordered before a recent one, so a write that stays
 * invisible for {@code statement_timeout} is repeated after a quiet period.
 *
 * @param readsFirst whether an unrelated read precedes the write, where no {@link
 *     OrderedRepetition} fits the limits
 * @param isSuspected whether the latest read of {@code key} lacks the latest write
 */
record WriteOnlyRepetition(
    AuditScript script,
    VisibilityWait visibility,
    SuspectedWrite write,
    RepeatedFaults restarts,
    boolean readsFirst,
    String key,
    BooleanSupplier isSuspected,
    Runnable confirmLoss) {

  /** This many commits renew the timestamp of every connection in a target's pool. */
  private static final int RENEWAL_COUNT = 64;

  void addInstructions() {
    addTransaction(write.sourceNode(), createWrite(Verb.PUT, "1"));
    if (write.followsDelete()) {
      addTransaction(
          write.sourceNode(), new Request(Verb.GET, key, ""), new Request(Verb.DELETE, key, ""));
    }
    addRepetition("2");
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
      script.addAction(0, visibility.createQuietPeriod(true));
      for (int index = 0; index < RENEWAL_COUNT; index++) {
        addTransaction(write.writerNode(), new Request(Verb.PUT, key + index, "1"));
      }
      addRepetition("3");
      addRead();
      script.addInstruction(confirmLoss);
    }
  }

  private void addRead() {
    script.addRetriedTransaction(
        write.readerNode(),
        WriteAudit.createReads(List.of(key)),
        presentKeys -> {},
        restarts.nodeCount());
  }

  private void addRepetition(String value) {
    Request repetition = createWrite(write.verb(), value);
    restarts.prepareTransaction(script);
    if (readsFirst) {
      addTransaction(write.writerNode(), new Request(Verb.GET, key + "r", ""), repetition);
    } else {
      addTransaction(write.writerNode(), repetition);
    }
    restarts.addInstructions(script);
  }

  private Request createWrite(Verb verb, String value) {
    return new Request(verb, key, verb == Verb.DELETE ? "" : value + Request.ELEMENT_TERMINATOR);
  }

  private void addTransaction(int node, Request... operations) {
    script.addTransaction(node, List.of(operations), presentKeys -> {}, () -> {});
  }
}
