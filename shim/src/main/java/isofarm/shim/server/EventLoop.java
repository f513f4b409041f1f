package isofarm.shim.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Reads all connections on one thread. A request costs three system calls: poll, read, write. */
public final class EventLoop {
  /** Above the maximum session count, since all sessions may connect at once. */
  private static final int ACCEPT_BACKLOG = 2048;

  final ByteBuffer readBuffer = ByteBuffer.allocateDirect(64 << 10);
  final BatchExecutor batchExecutor;
  private final Service service;
  private final Selector selector;
  private final ServerSocketChannel listener;
  private final Map<Integer, Connection> connectionsBySessionId = new LinkedHashMap<>();
  private final Queue<Runnable> postedTasks = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  /**
   * Listens on 127.0.0.1 at {@code port}; 0 lets the system choose. The service may register its
   * own channels in {@code selector}, each with a {@link Runnable} that handles its readiness.
   */
  public EventLoop(Service service, int port, Selector selector) throws IOException {
    this.service = service;
    batchExecutor = new BatchExecutor(service, connectionsBySessionId);
    this.selector = selector;
    listener = ServerSocketChannel.open();
    listener.bind(
        new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), port),
        ACCEPT_BACKLOG);
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  public int getPort() throws IOException {
    return ((InetSocketAddress) listener.getLocalAddress()).getPort();
  }

  /** Serves connections on the calling thread until {@link #stopServing}, and then closes them. */
  public void serveConnections() throws IOException {
    Consumer<SelectionKey> dispatcher = new ReadyKeyDispatcher();
    try (selector;
        listener) {
      while (!isStopped) {
        selector.select(dispatcher);
        for (Runnable task = postedTasks.poll(); task != null; task = postedTasks.poll()) {
          task.run();
        }
        service.finishIteration();
      }
      for (Connection connection : List.copyOf(connectionsBySessionId.values())) {
        connection.closeConnection();
      }
    }
  }

  /** Makes {@link #serveConnections} return; any thread may call this. */
  public void stopServing() {
    isStopped = true;
    selector.wakeup();
  }

  /** Runs {@code task} on the event loop's thread; any thread may call this. */
  public void postTask(Runnable task) {
    postedTasks.add(task);
    selector.wakeup();
  }

  boolean isBatch(List<String> request) {
    return request.size() == 2
        && request.get(0).equalsIgnoreCase("BATCH")
        && service.supportsBatches();
  }

  void removeConnection(int sessionId) {
    connectionsBySessionId.remove(sessionId);
  }

  private void acceptConnection() throws IOException {
    SocketChannel channel = listener.accept();
    if (channel == null) {
      return;
    }
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    SelectionKey key = channel.register(selector, SelectionKey.OP_READ);
    Connection connection = new Connection(this, channel, key);
    RequestHandler handler = service.openSession(connection);
    connection.setHandler(handler);
    connectionsBySessionId.put(handler.getSessionId(), connection);
    key.attach(connection);
  }

  private final class ReadyKeyDispatcher implements Consumer<SelectionKey> {
    @Override
    public void accept(SelectionKey key) {
      if (key.attachment() instanceof Connection connection) {
        connection.handleReadiness();
        return;
      }
      if (key.attachment() instanceof Runnable handler) {
        handler.run();
        return;
      }
      try {
        acceptConnection();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
