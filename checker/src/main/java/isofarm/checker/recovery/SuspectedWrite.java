package isofarm.checker.recovery;

import static isofarm.history.table.History.NONE;

import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.inference.ReadSources;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A kind of write that appears to have had no effect, where the history proves no loss: the write
 * may be ordered before an earlier one, or a delete may not have seen the row yet.
 *
 * @param followsDelete whether the key had been deleted before the write
 * @param sourceNode the node of the earlier write
 * @param writerStart the position at which the transaction of the write began
 */
public record SuspectedWrite(
    Verb verb,
    boolean followsDelete,
    String key,
    int sourceNode,
    int writerNode,
    int readerNode,
    int writerStart,
    int readerStart) {

  /**
   * Returns one write for each verb and earlier state, with and without a later fault, on the keys
   * that pass {@code isSelectedKey}.
   */
  public static List<SuspectedWrite> findSuspectedWrites(
      History history, Predicate<String> isSelectedKey) {
    KeyAccesses keys = new KeyAccesses(history);
    Map<List<Object>, SuspectedWrite> writesByKind = new LinkedHashMap<>();
    for (int key = 0; key < history.getSymbols().getKeyCount(); key++) {
      if (history.getKeyType(key) == KeyType.INCONSISTENT) {
        continue;
      }
      for (int read : listLastReads(history, keys, key)) {
        SuspectedWrite write = examineRead(history, keys, read);
        if (write != null && isSelectedKey.test(write.key)) {
          boolean precedesFault =
              history.getFaults().hasFaultDuring(write.writerStart, write.readerStart);
          writesByKind.put(List.of(write.verb, write.followsDelete, precedesFault), write);
        }
      }
    }
    return List.copyOf(writesByKind.values());
  }

  /** Returns the last read of {@code key}, and its last delete that found no row. */
  private static IntList listLastReads(History history, KeyAccesses keys, int key) {
    IntList reads = new IntArrayList();
    for (int rank = keys.getEnd(key) - 1; rank > keys.getStart(key) && reads.size() < 2; rank--) {
      int access = keys.getAccess(rank);
      if (history.getVerb(access).isRead()
          && (reads.isEmpty() || isDeleteOfNoRow(history, access))) {
        reads.add(access);
      }
    }
    return reads;
  }

  private static boolean isDeleteOfNoRow(History history, int read) {
    return history.getValue(read) == NONE
        && history.isUnchangedWrite(history.getTransaction(read), history.getOperation(read));
  }

  private static @Nullable SuspectedWrite examineRead(History history, KeyAccesses keys, int read) {
    int reader = history.getTransaction(read);
    ReadSources result = new ReadSources(history, keys, read, history.getStartPosition(reader));
    int write =
        result
            .listLaterWrites()
            .intStream()
            .filter(each -> history.isCommitted(history.getTransaction(each)))
            .findFirst()
            .orElse(NONE);
    if (write == NONE) {
      return null;
    }
    String key = history.getSymbols().formatKey(history.getKey(read));
    int writerNode = history.getNode(history.getTransaction(write));
    int readerNode = history.getNode(reader);
    int readerStart = history.getStartPosition(reader);
    if (isDeleteOfNoRow(history, read)) {
      return new SuspectedWrite(
          Verb.DELETE, false, key, writerNode, readerNode, readerNode, readerStart, readerStart);
    } else if (result.getSources().isEmpty()
        || history.getKeyType(history.getKey(read)) == KeyType.LIST) {
      return null; // The loss of an insert or of a list element needs no order.
    }
    int sourceNode = history.getNode(history.getTransaction(result.getSources().getInt(0)));
    return new SuspectedWrite(
        history.getVerb(write),
        history.getValue(read) == NONE,
        key,
        sourceNode,
        writerNode,
        readerNode,
        history.getStartPosition(history.getTransaction(write)),
        readerStart);
  }
}
