package isofarm.search.audit;

import isofarm.checker.recovery.MissingWrite;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Adds the steps from which the checker proves that missing writes are lost: later writes to new
 * <em>marker</em> keys, a quiet period, and a read of one marker and of the missing writes.
 *
 * <p>While any marker is invisible, some shard or replica may lag. The proof is then postponed, for
 * {@code statement_timeout} in all, and it is abandoned once the writes appear.
 */
final class LossConfirmation {
  /** This many hashed keys miss a given one of eight shards with probability 0.0002. */
  private static final int MARKER_COUNT = 64;

  /** A case keeps one period, 2 s by default, which each of its fresh replays has to wait. */
  private static final int PERIODS_PER_STATEMENT_TIMEOUT = 5;

  private final AuditScript script;
  private final int writerNode;
  private final int readerNode;
  private final List<String> proofKeys;
  private final boolean usesAppends;
  private final int timeoutMillis;
  private final BooleanSupplier isStillMissing;
  private final List<String> markerKeys = new ArrayList<>();
  private final Set<String> visibleMarkerKeys = new LinkedHashSet<>();

  /**
   * Creates the confirmation of {@code missingWrites}, which have equal nodes.
   *
   * @param number unique among the confirmations of a run
   * @param usesAppends whether half of the markers are appends, since all puts may be lost
   */
  LossConfirmation(
      AuditScript script,
      List<MissingWrite> missingWrites,
      int number,
      boolean usesAppends,
      Duration statementTimeout,
      BooleanSupplier isStillMissing) {
    this.script = script;
    this.usesAppends = usesAppends;
    this.isStillMissing = isStillMissing;
    timeoutMillis = (int) Math.min(Integer.MAX_VALUE, statementTimeout.toMillis());
    writerNode = missingWrites.get(0).writerNode();
    readerNode = missingWrites.get(0).readerNode();
    proofKeys = missingWrites.stream().flatMap(each -> each.proofKeys().stream()).toList();
    for (int index = 0; index < MARKER_COUNT; index++) {
      // A common prefix puts the marker into the same range shard.
      String key = missingWrites.get(index % missingWrites.size()).getKey();
      String prefix = key.replaceFirst("(?s)(\\p{Graph}{0,16}).*", "$1");
      markerKeys.add(prefix + "~audit" + number + "." + index);
    }
  }

  /** Adds attempt number {@code attempt}, from 1, and the further ones that its replies require. */
  void addAttempt(int attempt) {
    List<String> pendingKeys =
        markerKeys.stream().filter(key -> !visibleMarkerKeys.contains(key)).toList();
    for (List<String> keys : WriteAudit.partitionKeys(pendingKeys)) {
      List<Request> writes = keys.stream().map(key -> createMarkerWrite(key, attempt)).toList();
      script.addTransaction(writerNode, writes, presentKeys -> {}, () -> {});
    }
    for (List<String> keys : WriteAudit.partitionKeys(pendingKeys)) {
      script.addTransaction(
          readerNode, WriteAudit.createReads(keys), visibleMarkerKeys::addAll, () -> {});
    }
    script.addTransaction(
        readerNode, WriteAudit.createReads(proofKeys), presentKeys -> {}, () -> {});
    script.addInstruction(() -> finishAttempt(attempt));
  }

  private Request createMarkerWrite(String key, int attempt) {
    return usesAppends && markerKeys.indexOf(key) >= MARKER_COUNT / 2
        ? new Request(Verb.APPEND, key, Integer.toString(attempt) + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, Integer.toString(attempt));
  }

  private void finishAttempt(int attempt) {
    if (!isStillMissing.getAsBoolean()) {
      return;
    } else if (attempt < PERIODS_PER_STATEMENT_TIMEOUT && visibleMarkerKeys.size() < MARKER_COUNT) {
      script.addAction(0, new Action.Quiesce(timeoutMillis / PERIODS_PER_STATEMENT_TIMEOUT));
      addAttempt(attempt + 1);
    } else {
      addProof(WriteAudit.RETRY_COUNT);
    }
  }

  private void addProof(int retryCount) {
    int millis =
        visibleMarkerKeys.isEmpty()
            ? Math.max(timeoutMillis, Action.Quiesce.MAXIMUM_LAG_MILLIS)
            : timeoutMillis / PERIODS_PER_STATEMENT_TIMEOUT;
    script.addAction(0, new Action.Quiesce(millis));
    script.addTransaction(
        readerNode,
        WriteAudit.createReads(
            Stream.concat(visibleMarkerKeys.stream().limit(1), proofKeys.stream()).toList()),
        presentKeys -> {},
        () -> {
          if (retryCount > 0) {
            addProof(retryCount - 1);
          }
        });
  }
}
