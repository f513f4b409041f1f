package isofarm.yardstick.server;

import java.util.List;

/** A transactional store. Keys and values are ISO-8859-1 strings, one character for each byte. */
public interface Engine {
  /** Returns the names of the optional protocol features that the engine implements. */
  List<String> listFeatures();

  Transaction beginTransaction(long sessionId) throws Exception;

  /** If false, the server holds the engine's monitor during each call to it or a transaction. */
  default boolean isThreadSafe() {
    return false;
  }

  default void removeAllKeys() throws Exception {
    throw new UnsupportedOperationException("RESET");
  }

  /** Returns session identifiers in the order waiter, holder, waiter, holder. */
  default List<Long> listWaits() throws Exception {
    throw new UnsupportedOperationException("WAITS");
  }

  default List<String> listTasks() {
    return List.of();
  }

  /** Starts the periodic execution of background tasks, if the engine has any. */
  default void startTimers() {}

  /** Runs one of the tasks of {@link #listTasks}. */
  default void runTask(String taskName) {
    throw new UnsupportedOperationException("MAINTAIN");
  }
}
