package isofarm.rocksdb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.Transaction;

/**
 * The open transactions of a TransactionDB, and the lock waits between them.
 *
 * <p>{@code getWaitingTxns} alone is stale: a waiter clears its entry only when its thread wakes,
 * which is after the holder's commit has returned. RocksDB releases locks only when a transaction
 * ends and never reuses a transaction id, so a wait is current exactly if its holder is still open.
 */
final class LockWaits {
  private record Entry(long sessionId, Transaction transaction) {}

  private final Map<Long, Entry> entriesByTransactionId = new LinkedHashMap<>();

  synchronized void addTransaction(long sessionId, Transaction transaction) {
    entriesByTransactionId.put(transaction.getID(), new Entry(sessionId, transaction));
  }

  /** Must precede the reply that ends {@code transaction}, and the release of its native handle. */
  synchronized void removeTransaction(Transaction transaction) {
    entriesByTransactionId.remove(transaction.getID());
  }

  /** Returns session ids: waiter, holder, waiter, holder. */
  synchronized List<Long> listWaits() {
    List<Long> sessionIds = new ArrayList<>();
    for (Entry waiter : entriesByTransactionId.values()) {
      for (long holderId : waiter.transaction().getWaitingTxns().getTransactionIds()) {
        Entry holder = entriesByTransactionId.get(holderId);
        if (holder != null) {
          sessionIds.add(waiter.sessionId());
          sessionIds.add(holder.sessionId());
        }
      }
    }
    return sessionIds;
  }
}
