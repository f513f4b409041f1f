package isofarm.rocksdb;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Set;
import org.rocksdb.RocksDBException;

/** The shim's process. SIGTERM ends it without closing the store, whose directory is disposable. */
public final class ShimServer {
  /** Above the maximum session count, since all sessions may connect at once. */
  private static final int BACKLOG = 2048;

  private ShimServer() {}

  public static void main(String[] arguments) throws IOException, RocksDBException {
    if (arguments.length != 3
        || !Set.of("pessimistic", "optimistic").contains(arguments[0])
        || !arguments[1].matches("[0-9]{1,5}")) {
      System.err.println("usage: serve pessimistic|optimistic PORT DATA_DIRECTORY");
      System.exit(2);
    }
    Store store = new Store(arguments[0].equals("optimistic"), Path.of(arguments[2]));
    int port = Integer.parseInt(arguments[1]);
    try (ServerSocket listener =
        new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress())) {
      acceptConnections(listener, store);
    }
  }

  /** Serves each connection on its own thread, because a lock wait blocks the calling thread. */
  static void acceptConnections(ServerSocket listener, Store store) throws IOException {
    LockWaits lockWaits = new LockWaits();
    for (long sessionId = 1; ; sessionId++) {
      Session session = new Session(sessionId, new RespSocket(listener.accept()), store, lockWaits);
      Thread thread = new Thread(session, "session-" + sessionId);
      thread.setDaemon(true);
      thread.start();
    }
  }
}
