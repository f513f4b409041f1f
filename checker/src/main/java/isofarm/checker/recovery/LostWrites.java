package isofarm.checker.recovery;

import static isofarm.history.table.History.NONE;

import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.inference.ReadSources;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The rule for a lost write, which holds under every model. One read cannot tell a lost write from
 * a stale snapshot, so a proof needs these steps, with no fault after the first line:
 *
 * <pre>
 * T1: PUT x 1; COMMIT         acknowledged, and no other write can have superseded it
 * T2: PUT y 2; COMMIT         a later write, through the same node
 * quiesce                     no statement is released
 * T3: GET y = 2; GET x = nil  the next transaction sees the later write, and lacks the first
 * </pre>
 *
 * A lagging snapshot would lack T2 as well, and the quiet period lets a lagging shard catch up. If
 * T1's outcome is unknown, T3's read of another write of T1 replaces the acknowledgement.
 */
public final class LostWrites {
  /**
   * The weakest models without an order of transactions, with session order, and with real-time
   * order.
   */
  private static final List<ConsistencyModel> ORDER_MODELS =
      List.of(
          ConsistencyModel.READ_COMMITTED,
          ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION,
          ConsistencyModel.STRONG_SNAPSHOT_ISOLATION);

  private final History history;
  private final ConsistencyModel model;
  private final KeyAccesses keyAccesses;
  private final Predicate<String> isSelectedKey;

  /** For each writer, one of its writes and the last added read that lacks one. */
  private final Map<Integer, IntList> missedByWriter = new TreeMap<>();

  /** For each writer with an unknown outcome, one of its writes and a read that returned it. */
  private final Map<Integer, IntList> observedByWriter = new HashMap<>();

  private LostWrites(
      History history,
      KeyAccesses keyAccesses,
      ConsistencyModel model,
      Predicate<String> isSelectedKey) {
    this.model = model;
    this.isSelectedKey = isSelectedKey;
    this.history = history;
    this.keyAccesses = keyAccesses;
  }

  /** Returns at most one anomaly for each writer and {@code quiesce} step of {@code history}. */
  public static List<Anomaly> findAnomalies(
      History history, KeyAccesses keyAccesses, ConsistencyModel model) {
    List<Anomaly> anomalies = new ArrayList<>();
    history
        .getFaults()
        .getQuietPeriods()
        .forEach(
            (index, period) -> {
              // No transaction starts at the index, so the search returns the insertion point.
              int reader = ~history.findTransaction(index);
              if (reader < history.getTransactionCount()) {
                Set<Long> writers = new HashSet<>();
                ORDER_MODELS.stream()
                    .filter(model::implies)
                    .flatMap(
                        weakest ->
                            new LostWrites(history, keyAccesses, weakest, key -> true)
                                .checkReader(reader, index, period).stream())
                    .filter(
                        anomaly -> writers.add(anomaly.proof().observations().get(0).transaction()))
                    .forEachOrdered(anomalies::add);
              }
            });
    return anomalies;
  }

  /**
   * Returns the writes that a {@code quiesce} step could prove lost, on the keys that pass {@code
   * isSelectedKey}: one for each writer, oldest first. The history of a target without stale reads
   * and without defects has none.
   */
  public static List<MissingWrite> findMissingWrites(
      History history, Predicate<String> isSelectedKey) {
    LostWrites finder =
        new LostWrites(
            history, new KeyAccesses(history), ConsistencyModel.READ_COMMITTED, isSelectedKey);
    for (int key = 0; key < history.getSymbols().getKeyCount(); key++) {
      finder.addLastRead(key);
    }
    List<MissingWrite> missingWrites = new ArrayList<>();
    finder.missedByWriter.forEach(
        (writer, missed) -> {
          IntList observed = finder.observedByWriter.get(writer);
          String key = finder.formatKey(missed);
          if (observed != null || history.isCommitted(writer)) {
            missingWrites.add(
                new MissingWrite(
                    history.getVerb(missed.getInt(0)),
                    observed == null ? List.of(key) : List.of(finder.formatKey(observed), key),
                    history.getNode(writer),
                    history.getNode(history.getTransaction(missed.getInt(1)))));
          }
        });
    return missingWrites;
  }

  private String formatKey(IntList accesses) {
    return history.getSymbols().formatKey(history.getKey(accesses.getInt(0)));
  }

  /** Adds the reads that follow the last write of {@code key}, and of each node only the last. */
  private void addLastRead(int key) {
    int nodeMask = 0;
    for (int rank = keyAccesses.getEnd(key) - 1; rank > keyAccesses.getStart(key); rank--) {
      int access = keyAccesses.getAccess(rank);
      int transaction = history.getTransaction(access);
      int nodeBit = 1 << history.getNode(transaction);
      if (history.getVerb(access).isWrite() && history.isCommitted(transaction)) {
        return;
      } else if (history.getVerb(access).isRead() && (nodeMask & nodeBit) == 0) {
        nodeMask |= nodeBit;
        addRead(access, history.getStartPosition(transaction));
      }
    }
  }

  /** Returns the sources of {@code read}. */
  private IntList addRead(int read, int position) {
    ReadSources result = new ReadSources(history, keyAccesses, read, position);
    for (int write : result.listMissingWrites(model)) {
      IntList missed = IntList.of(write, read);
      if (isSelectedKey.test(formatKey(missed))) {
        missedByWriter.merge(
            history.getTransaction(write),
            missed,
            (first, second) -> first.getInt(1) > read ? first : second);
      }
    }
    if (history.getValue(read) == NONE) {
      return IntList.of();
    }
    for (int source : result.getSources()) {
      if (!history.isCommitted(history.getTransaction(source)) && result.isCertainSource(source)) {
        observedByWriter.putIfAbsent(history.getTransaction(source), IntList.of(source, read));
      }
    }
    return result.getSources();
  }

  private List<Anomaly> checkReader(int reader, int quietIndex, Action.Quiesce period) {
    // Each candidate is a write, and the read that returned it unless the period needs none.
    List<IntList> laterWrites = new ArrayList<>();
    for (int read = history.getAccessStart(reader); read < history.getAccessEnd(reader); read++) {
      IntList sources = history.getVerb(read).isRead() ? addRead(read, quietIndex) : IntList.of();
      if (!sources.isEmpty()) {
        // All other sources began after the first one.
        laterWrites.add(IntList.of(sources.getInt(0), read));
      }
    }
    for (int access = history.getAccessStart(reader) - 1;
        period.exceedsAnyLag() && access >= 0;
        access--) {
      if (history.getVerb(access).isWrite()) {
        laterWrites.add(IntList.of(access));
      }
    }
    laterWrites.removeIf(
        later -> {
          int writer = history.getTransaction(later.getInt(0));
          return !history.isCommitted(writer)
              || history.getEndPosition(writer) >= quietIndex
              || history
                  .getFaults()
                  .hasFaultDuring(history.getStartPosition(writer), history.getEndPosition(reader));
        });
    return missedByWriter.values().stream()
        .flatMap(missed -> proveLoss(missed, laterWrites).stream())
        .toList();
  }

  private Optional<Anomaly> proveLoss(IntList missed, List<IntList> laterWrites) {
    int writer = history.getTransaction(missed.getInt(0));
    IntList evidence = new IntArrayList(missed);
    if (!history.isCommitted(writer)) {
      IntList observed = observedByWriter.get(writer);
      // The commit can take effect between two rows of one scan.
      if (observed == null || getReadOperation(observed) >= getReadOperation(missed)) {
        return Optional.empty();
      }
      evidence.addAll(observed);
    }
    for (IntList later : laterWrites) {
      int laterWriter = history.getTransaction(later.getInt(0));
      if (history.getEndPosition(writer) < history.getStartPosition(laterWriter)
          && history.getNode(writer) == history.getNode(laterWriter)
          && (later.size() == 1 || getReadOperation(later) <= getReadOperation(missed))) {
        evidence.addAll(later);
        return Optional.of(
            RecoveryAnomalies.createAnomaly(
                history,
                history.isCommitted(writer) ? "lost-commit" : "partial-commit",
                model,
                evidence.toIntArray()));
      }
    }
    return Optional.empty();
  }

  /** At read committed, a later statement does not bound the snapshot of an earlier one. */
  private int getReadOperation(IntList writeAndRead) {
    return history.getOperation(writeAndRead.getInt(1));
  }
}
