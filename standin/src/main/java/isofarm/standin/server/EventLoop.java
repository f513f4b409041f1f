package isofarm.standin.server;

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
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The server's only engine thread. A statement costs three system calls: poll, read and write. */
public final class EventLoop {
  private static final int ACCEPT_BACKLOG = 1024;

  final ReplyEncoder encoder = new ReplyEncoder();

  private final Database database;
  private final Noise noise;
  private final Selector selector;
  private final ServerSocketChannel listener;
  private final Timers timers = new Timers(this);
  private final SplittableRandom random = new SplittableRandom();
  private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(32 << 10);
  private final Queue<Connection> pipelinedConnections = new ArrayDeque<>();
  private final Queue<Runnable> postedTasks = new ConcurrentLinkedQueue<>();

  /**
   * Listens on 127.0.0.1 at {@code port}; 0 lets the system choose. The engine may register its own
   * channels in {@code selector}, each with a {@link Runnable} that handles its readiness.
   */
  public EventLoop(Database database, Noise noise, int port, Selector selector) throws IOException {
    this.database = database;
    this.noise = noise;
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

  /** Serves connections until the process ends. */
  public void serveForever() throws IOException {
    if (noise.backgroundGcNanos > 0) {
      scheduleGarbageCollection();
    }
    Consumer<SelectionKey> dispatcher = new ReadyKeyDispatcher();
    while (true) {
      selector.select(dispatcher);
      for (Runnable task = postedTasks.poll(); task != null; task = postedTasks.poll()) {
        task.run();
      }
      database.continueRunnableStatements();
      while (!pipelinedConnections.isEmpty()) {
        pipelinedConnections.remove().handleNextRequest();
      }
    }
  }

  /** Runs {@code task} on the event loop's thread; any thread may call this. */
  void postTask(Runnable task) {
    postedTasks.add(task);
    selector.wakeup();
  }

  /** Runs {@code task} now, and again {@code intervalNanos} after the end of each run. */
  public void repeatTask(long intervalNanos, Runnable task) {
    task.run();
    timers.scheduleTask(intervalNanos, () -> repeatTask(intervalNanos, task));
  }

  void queuePipelinedConnection(Connection connection) {
    pipelinedConnections.add(connection);
  }

  private void scheduleGarbageCollection() {
    timers.scheduleTask(
        random.nextLong(2 * noise.backgroundGcNanos),
        () -> {
          database.engine.runTask("gc");
          scheduleGarbageCollection();
        });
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
    connection.setHandler(
        noise.affectsStatements()
            ? new NoisySession(database, connection, noise, timers, random)
            : database.openSession(connection));
    key.attach(connection);
  }

  private final class ReadyKeyDispatcher implements Consumer<SelectionKey> {
    @Override
    public void accept(SelectionKey key) {
      if (key.attachment() instanceof Connection connection) {
        connection.handleReadiness(readBuffer);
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
