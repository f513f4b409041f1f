package isofarm.search.audit;

import isofarm.checker.recovery.MissingWrite;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Adds the steps from which the checker proves that missing writes are lost: later writes to new
 * <em>marker</em> keys, a quiet period, and a read of one marker and of the missing writes.
 *
 * <p>A correct target may hide a write for {@code statement_timeout}. The proof is postponed for
 * that time, and omits the writes that appear.
 */
final class LossConfirmation {
  /** This many hashed keys miss a given one of eight shards with probability 0.0002. */
  private static final int MARKER_COUNT = 64;

  private final AuditScript script;
  private final int writerNode;
  private final int readerNode;

  private final boolean usesAppends;
  private final VisibilityWait wait;
  private final Function<List<String>, List<MissingWrite>> findMissingWrites;
  private final List<String> markerKeys = new ArrayList<>();
  private final Set<String> visibleMarkerKeys = new LinkedHashSet<>();
  private List<MissingWrite> missingWrites;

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
      VisibilityWait wait,
      Function<List<String>, List<MissingWrite>> findMissingWrites) {
    this.script = script;
    this.usesAppends = usesAppends;
    this.wait = wait;
    this.findMissingWrites = findMissingWrites;
    this.missingWrites = missingWrites;
    writerNode = missingWrites.get(0).writerNode();
    readerNode = missingWrites.get(0).readerNode();

    for (int index = 0; index < MARKER_COUNT; index++) {

      String key = missingWrites.get(index % missingWrites.size()).getKey();
      markerKeys.add(script.getLimits().createKeyPrefix(key, number) + index);
    }
  }

  /** Adds attempt number {@code attempt}, from 1, and the further ones that its replies require. */
  void addAttempt(int attempt) {
    List<String> pendingKeys =
        markerKeys.stream().filter(key -> !visibleMarkerKeys.contains(key)).toList();
    for (List<String> keys : script.getLimits().partitionKeys(pendingKeys)) {
      List<Request> writes = keys.stream().map(key -> createMarkerWrite(key, attempt)).toList();
      script.addTransaction(writerNode, writes, presentKeys -> {}, () -> {});
    }
    for (List<String> keys : script.getLimits().partitionKeys(pendingKeys)) {
      script.addTransaction(
          readerNode, WriteAudit.createReads(keys), visibleMarkerKeys::addAll, () -> {});
    }
    for (List<String> keys : script.getLimits().partitionKeys(listProofKeys(missingWrites))) {
      script.addTransaction(readerNode, WriteAudit.createReads(keys), presentKeys -> {}, () -> {});
    }
    script.addInstruction(() -> finishAttempt(attempt));
  }

  private Request createMarkerWrite(String key, int attempt) {
    return usesAppends && markerKeys.indexOf(key) >= MARKER_COUNT / 2
        ? new Request(Verb.APPEND, key, Integer.toString(attempt) + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, Integer.toString(attempt));
  }

  private void finishAttempt(int attempt) {
    missingWrites =
        findMissingWrites.apply(missingWrites.stream().map(MissingWrite::getKey).toList()).stream()
            .filter(each -> each.writerNode() == writerNode && each.readerNode() == readerNode)
            .toList();
    if (missingWrites.isEmpty()) {
      return;
    } else if (wait.awaitInterval()) {
      addAttempt(attempt + 1);
    } else {
      addProof(WriteAudit.RETRY_COUNT);
    }
  }

  /** Adds the proof for the latest missing write of each verb. */
  private void addProof(int retryCount) {
    Map<Verb, MissingWrite> writesByVerb = new EnumMap<>(Verb.class);
    missingWrites.forEach(each -> writesByVerb.put(each.verb(), each));
    List<String> proofKeys = listProofKeys(writesByVerb.values());
    script.addAction(0, wait.createQuietPeriod(!visibleMarkerKeys.isEmpty()));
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

  private static List<String> listProofKeys(Collection<MissingWrite> writes) {
    return writes.stream().map(MissingWrite::proofKeys).distinct().flatMap(List::stream).toList();
  }
}
