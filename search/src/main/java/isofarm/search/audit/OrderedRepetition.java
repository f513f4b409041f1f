package isofarm.search.audit;

import isofarm.checker.recovery.SuspectedWrite;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Repeats a {@link SuspectedWrite} on new keys, so that its loss can be proved under every model.
 * The transaction that prepares the keys also writes a <em>witness</em> key. The repeated write
 * stays blind, but its transaction first reads the witness, which orders the two.
 */
final class OrderedRepetition {
  /** Unrelated commits in each interval advance a snapshot that lags by a number of commits. */
  private static final int COMMITS_PER_INTERVAL = 8;

  private final AuditScript script;
  private final VisibilityWait wait;
  private final SuspectedWrite write;
  private final RepeatedFaults restarts;
  private final String keyPrefix;
  private final List<String> keys;

  /** The key of a later commit, and the witness. */
  private final List<String> orderKeys;

  private final Consumer<List<String>> confirmLoss;
  private int lastValue;
  private int outageCount;

  /** {@code confirmLoss} receives the keys whose latest reads may lack the repeated write. */
  OrderedRepetition(
      AuditScript script,
      VisibilityWait wait,
      SuspectedWrite write,
      RepeatedFaults restarts,
      int number,
      Consumer<List<String>> confirmLoss) {
    this.script = script;
    this.wait = wait;
    this.write = write;
    this.restarts = restarts;
    this.confirmLoss = confirmLoss;
    keyPrefix = script.getLimits().createKeyPrefix(write.key(), number);
    // The largest transaction reads and writes each key, and writes the witness.
    AuditLimits limits = script.getLimits();
    int keyCount = Math.min(limits.getWriteCount() - 1, (limits.getOperationCount() - 1) / 2);
    keys =
        IntStream.rangeClosed(1, Math.max(1, keyCount))
            .mapToObj(index -> keyPrefix + index)
            .toList();
    orderKeys = List.of(keyPrefix + "m", keyPrefix + "w");
  }

  void addInstructions() {
    List<Request> preparation = new ArrayList<>();
    if (write.followsDelete()) {
      addWrites(write.sourceNode(), createWrites(Verb.PUT, keys));
      preparation.addAll(WriteAudit.createReads(keys));
    }
    preparation.addAll(createWrites(write.followsDelete() ? Verb.DELETE : Verb.PUT, keys));
    if (!script.getLimits().allowsWitness()) {
      addWrites(write.sourceNode(), List.copyOf(preparation));
      preparation.clear();
    }
    preparation.addAll(createWrites(Verb.PUT, orderKeys.subList(1, 2)));
    addWrites(write.sourceNode(), preparation);
    addWrites(write.sourceNode(), createWrites(Verb.PUT, orderKeys.subList(0, 1)));
    addAttempt();
  }

  private void addAttempt() {
    if (restarts instanceof RecordedOutage && ++outageCount > WriteAudit.RETRY_COUNT) {
      return;
    }
    Runnable retry = () -> repeatAfterInterval(this::addAttempt, () -> {});
    addRepetition(
        keys,
        presentKeys -> {
          if (presentKeys.containsAll(orderKeys)) {
            wait.restartTimeout();
            restarts.addInstructions(script);
            addReads(this::examineResult);
          } else {
            retry.run();
          }
        },
        retry);
  }

  private void examineResult(List<String> presentKeys) {
    if (write.verb() != Verb.DELETE) {
      confirmLoss.accept(keys);
    } else if (!presentKeys.isEmpty()) {
      repeatAfterInterval(
          () -> addReads(this::examineResult), () -> deleteVisibleRows(presentKeys));
    }
  }

  /** The rows are older than {@code statement_timeout} by now, so a delete must find them. */
  private void deleteVisibleRows(List<String> presentKeys) {
    script.addAction(0, wait.createQuietPeriod(true));
    addRepetition(
        presentKeys,
        readKeys -> {
          restarts.addInstructions(script);
          addReads(remainingKeys -> confirmLoss.accept(keys));
        },
        () -> {});
  }

  private void repeatAfterInterval(Runnable action, Runnable onTimeout) {
    if (!wait.awaitInterval()) {
      onTimeout.run();
      return;
    }
    for (int count = 0; count < COMMITS_PER_INTERVAL; count++) {
      addWrites(write.writerNode(), createWrites(Verb.PUT, List.of(keyPrefix + "c" + lastValue)));
    }
    action.run();
  }

  private void addRepetition(
      List<String> writtenKeys, Consumer<List<String>> onCommit, Runnable onFailure) {
    List<Request> operations = new ArrayList<>(WriteAudit.createReads(orderKeys));
    operations.addAll(createWrites(write.verb(), writtenKeys));
    restarts.prepareTransaction(script);
    script.addTransaction(write.writerNode(), operations, onCommit, onFailure);
  }

  private void addReads(Consumer<List<String>> onCommit) {
    script.addRetriedTransaction(
        write.readerNode(), WriteAudit.createReads(keys), onCommit, restarts.nodeCount());
  }

  private void addWrites(int node, List<Request> operations) {
    script.addTransaction(node, operations, presentKeys -> {}, () -> {});
  }

  private List<Request> createWrites(Verb verb, List<String> writtenKeys) {
    lastValue++;
    String value =
        switch (verb) {
          case DELETE -> "";
          case APPEND -> Integer.toString(lastValue) + Request.ELEMENT_TERMINATOR;
          default -> Integer.toString(lastValue);
        };
    return writtenKeys.stream().map(key -> new Request(verb, key, value)).toList();
  }
}
