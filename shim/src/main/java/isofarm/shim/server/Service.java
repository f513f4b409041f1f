package isofarm.shim.server;

import java.util.List;

/** The application behind an {@link EventLoop}. */
public interface Service {
  /** Returns the handler of a new {@code connection}. Runs on the event loop's thread. */
  RequestHandler openSession(Connection connection);

  /** Returns whether the event loop executes {@code BATCH}; otherwise a handler receives it. */
  boolean supportsBatches();

  /** Returns the session ids of the lock waits: waiter, holder, waiter, holder. */
  default List<Integer> listWaits() {
    return List.of();
  }

  /** Runs after the handlers and tasks of each iteration of the event loop. */
  default void finishIteration() {}
}
