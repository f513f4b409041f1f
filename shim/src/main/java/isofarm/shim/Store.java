package isofarm.shim;

import java.util.List;
import java.util.Set;

/** A database under test. The threads of all sessions call it concurrently. */
public interface Store extends LockWaiter {
  /** Returns the text that identifies the database's build in findings. */
  String getBuild();

  /** Returns the protocol's names of the supported isolation levels. */
  Set<String> listLevels();

  /** May wait for a lock. If the client disconnects meanwhile, the result is rolled back. */
  Transaction beginTransaction(TransactionOptions options) throws Exception;

  /** Returns the optional features to offer. The two defaults need no code. */
  default Set<Feature> listFeatures() {
    return Set.of(Feature.WAITS, Feature.BATCH);
  }

  /**
   * Returns whether {@code exception} means, as {@link AbortedException} does, that the transaction
   * has not committed and never will. The library then rolls back and replies {@code -ABORTED}. Any
   * other exception gives {@code -UNKNOWN} from a commit, and {@code -ERR} from other calls.
   */
  default boolean isAbort(Exception exception) {
    return false;
  }

  /**
   * Returns whether the database documents that a commit which threw {@code exception} may be
   * repeated. The library then calls {@link Transaction#commitTransaction} again, up to 8 times in
   * all, and replies with the last result.
   */
  default boolean allowsCommitRetry(Exception exception) {
    return false;
  }

  /** Returns false while the database is starting, which fails {@code PING}. Must not block. */
  default boolean isReady() {
    return true;
  }

  /**
   * Called once a client has disconnected and its transaction has ended, on the thread that
   * executed all statements of {@code sessionId}.
   */
  default void closeSession(int sessionId) {}

  /** Called only while no transaction is open. */
  default void removeAllKeys() throws Exception {
    throw new UnsupportedOperationException("removeAllKeys");
  }

  /** Returns the names of background tasks, such as compaction. */
  default List<String> listTasks() {
    return List.of();
  }

  /** Runs one of {@link #listTasks} to completion. */
  default void runTask(String taskName) throws Exception {
    throw new UnsupportedOperationException("runTask");
  }

  /**
   * Ends the lock wait of the task that {@code thread} is running, because its client has
   * disconnected. Another thread calls this. Override it if a task can be part of a deadlock.
   */
  default void cancelTask(Thread thread) {}

  /**
   * Returns whether, as in SQL, a write after a delete inserts a row that is unrelated to the old.
   */
  default boolean hasRows() {
    return false;
  }
}
