package isofarm.shim;

import isofarm.shim.server.EventLoop;
import java.io.IOException;
import java.nio.channels.Selector;

/** The library's entry points. */
public final class Shim {
  private Shim() {}

  /** Serves {@code store} on 127.0.0.1 at {@code port} until the process ends. */
  public static void serveStore(Store store, int port) throws IOException {
    createServer(store, port).serveConnections();
  }

  /** Returns a server of {@code store} that is bound to {@code port} but not yet serving. */
  public static EventLoop createServer(Store store, int port) throws IOException {
    return new EventLoop(new StoreService(store), port, Selector.open());
  }

  /**
   * Marks a pause point inside a statement, at which isofarm may run other sessions' statements.
   * Returns at once unless the calling thread's session has enabled pause points.
   */
  public static void pauseStatement(String pointName) {
    if (Thread.currentThread() instanceof SessionThread thread) {
      thread.pauseStatement(pointName);
    }
  }
}
