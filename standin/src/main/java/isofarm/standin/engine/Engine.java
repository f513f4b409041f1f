package isofarm.standin.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A concurrency control mechanism with its data. */
public interface Engine {
  /** Starts a transaction at a {@code level} that the engine supports. */
  Transaction beginTransaction(int sessionId, IsolationLevel level);

  LockTable getLockTable();

  /** Returns the names of the maintenance tasks; {@code gc} is always one of them. */
  List<String> getTaskNames();

  /** Runs one of {@link #getTaskNames} to completion. */
  void runTask(String taskName);

  /** Removes all keys that this process alone holds. No transaction may be open. */
  void removeAllKeys();

  /**
   * Returns a transaction whose commit removes all replicated keys, or null without replication.
   */
  default @Nullable Transaction beginRemoteReset(int sessionId) {
    return null;
  }

  /** Returns whether the engine has finished starting. */
  default boolean isReady() {
    return true;
  }
}
