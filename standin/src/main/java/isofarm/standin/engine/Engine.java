package isofarm.standin.engine;

import java.util.List;

/** A concurrency control mechanism with its data. */
public interface Engine {
  /** Starts a transaction at a {@code level} that the engine supports. */
  Transaction beginTransaction(int sessionId, IsolationLevel level);

  LockTable getLockTable();

  /** Returns the names of the maintenance tasks; {@code gc} is always one of them. */
  List<String> getTaskNames();

  /** Runs one of {@link #getTaskNames} to completion. */
  void runTask(String taskName);

  /** Removes all keys. No transaction may be open. */
  void removeAllKeys();
}
