package isofarm.target.network;

import isofarm.base.InconclusiveException;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.Links;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The links of a native instance, as proxies. One thread forwards all traffic; a method that
 * changes a link returns once the change has taken effect.
 */
public final class Network implements Links, AutoCloseable {
  /** The source of a proxy that all nodes share, and of a connection that belongs to no node. */
  public static final int UNKNOWN_NODE = 0;

  /** Finds the node that opened a connection. */
  @FunctionalInterface
  public interface SourceResolver {
    /**
     * Returns the node that connected from {@code clientPort} to {@code proxyPort}, or {@link
     * #UNKNOWN_NODE}.
     */
    int findSourceNode(int clientPort, int proxyPort);
  }

  private record Route(int from, int to, InetSocketAddress destination) {}

  private final Link[][] links;
  private final SourceResolver resolver;
  private final Selector selector;
  private final ByteBuffer readBuffer = ByteBuffer.allocate(64 << 10);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  /** A look-up takes milliseconds, during which the other connections must not stall. */
  private final ExecutorService resolverThread =
      Executors.newSingleThreadExecutor(new DaemonThreadFactory("link-resolver"));

  private volatile boolean isClosed;

  public Network(int nodeCount, SourceResolver resolver) throws IOException {
    this.resolver = resolver;
    links = new Link[nodeCount + 1][nodeCount + 1];
    for (Link[] row : links) {
      Arrays.setAll(row, unused -> new Link());
    }
    selector = Selector.open();
    new DaemonThreadFactory("link-proxy").newThread(this::forwardTraffic).start();
  }

  /**
   * Forwards the connections that node {@code from} opens to {@code listener}, which this network
   * takes over, to {@code destination} on node {@code to}.
   */
  public void addProxy(
      ServerSocketChannel listener, int from, int to, InetSocketAddress destination)
      throws IOException {
    listener
        .configureBlocking(false)
        .register(selector, SelectionKey.OP_ACCEPT, new Route(from, to, destination));
    selector.wakeup();
  }

  @Override
  public void stallLink(int from, int to, int afterMessageCount) {
    runTask(() -> links[from][to].beginStall(afterMessageCount));
  }

  @Override
  public void healLink(int from, int to) {
    runTask(
        () -> {
          links[from][to].endStall();
          listConnections().forEach(ProxiedConnection::deliverMessages);
        });
  }

  @Override
  public void resetLink(int from, int to) {
    runTask(
        () -> {
          links[from][to].endStall();
          for (ProxiedConnection connection : listConnections()) {
            if (connection.usesLink(from, to)) {
              connection.abortConnection();
            } else {
              connection.deliverMessages();
            }
          }
        });
  }

  /** Ends the connections of {@code node}, which was killed. */
  public void acceptKill(int node) {
    runTask(() -> listConnections().forEach(connection -> connection.acceptKill(node)));
  }

  /** Forwards the messages that have arrived, and returns the message count of all links. */
  public long flushMessages() {
    runTask(() -> {});
    return Arrays.stream(links).flatMap(Arrays::stream).mapToLong(Link::getMessageCount).sum();
  }

  @Override
  public long getByteCount(int from, int to) {
    return links[from][to].getByteCount();
  }

  @Override
  public long getMessageCount(int from, int to) {
    return links[from][to].getMessageCount();
  }

  /** Returns whether the link would hold its next message. */
  public boolean isStalled(int from, int to) {
    return links[from][to].holdsMessage(getMessageCount(from, to));
  }

  @Override
  public boolean hasStall(int from, int to) {
    return links[from][to].hasStall();
  }

  public boolean hasAnyStall() {
    return Arrays.stream(links).flatMap(Arrays::stream).anyMatch(Link::hasStall);
  }

  /**
   * Throws if the proxies have failed, so that the silence of the links is not blamed on the
   * target.
   */
  public void checkProxies() {
    if (termination.isCompletedExceptionally()) {
      runTask(() -> {});
    }
  }

  private void runTask(Runnable task) {
    CompletableFuture<?> completion = CompletableFuture.runAsync(task, tasks::add);
    selector.wakeup();
    try {
      CompletableFuture.anyOf(completion, termination).join();
    } catch (CompletionException e) {
      throw new InconclusiveException("the link proxies failed: " + e.getCause(), e);
    }
  }

  private void forwardTraffic() {
    try (selector) {
      try {
        while (!isClosed) {
          selector.select(this::serveKey);
          for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            // A message that was sent before a fault must not count as sent after it.
            selector.selectNow(this::serveKey);
            task.run();
          }
        }
      } finally {
        listConnections().forEach(ProxiedConnection::abortConnection);
        for (SelectionKey key : selector.keys()) {
          key.channel().close();
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      termination.completeExceptionally(e);
    }
    termination.complete(null);
  }

  private void serveKey(SelectionKey key) {
    if (key.attachment() instanceof Route route) {
      acceptConnection((ServerSocketChannel) key.channel(), route);
    } else if (key.isValid()) {
      ((ProxiedConnection) key.attachment()).serveKey(key, readBuffer);
    }
  }

  private void acceptConnection(ServerSocketChannel listener, Route route) {
    try {
      SocketChannel client = listener.accept();
      if (client == null) {
        return;
      }
      SocketChannel server = SocketChannel.open(StandardProtocolFamily.INET);
      if (!startConnect(server, route.destination())) {
        // Peers retry a node that is down many times a second, which must not cost look-ups.
        abortChannels(client, server);
      } else if (route.from() != UNKNOWN_NODE) {
        joinChannels(route.from(), client, route.to(), server);
      } else {
        resolverThread.execute(() -> resolveClient(client, route.to(), server));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if the connection is refused, which loopback reports at once. */
  private static boolean startConnect(SocketChannel server, InetSocketAddress destination) {
    try {
      server.configureBlocking(false);
      if (!server.connect(destination)) {
        server.finishConnect();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void resolveClient(SocketChannel client, int to, SocketChannel server) {
    int from = resolver.findSourceNode(client.socket().getPort(), client.socket().getLocalPort());
    try {
      runTask(() -> joinChannels(from, client, to, server));
    } finally {
      if (termination.isDone()) {
        abortChannels(client, server);
      }
    }
  }

  private void joinChannels(int from, SocketChannel client, int to, SocketChannel server) {
    // A sender that closed its socket before the look-up could be behind any of the stalls.
    if (from == UNKNOWN_NODE
        && IntStream.range(1, links.length).anyMatch(node -> isStalled(node, to))) {
      abortChannels(client, server);
      return;
    }
    try {
      new ProxiedConnection(selector, links, from, client, to, server).deliverMessages();
    } catch (IOException e) {
      abortChannels(client, server);
    }
  }

  private static void abortChannels(SocketChannel client, SocketChannel server) {
    ProxiedConnection.closeChannel(client, true);
    ProxiedConnection.closeChannel(server, true);
  }

  private List<ProxiedConnection> listConnections() {
    return selector.keys().stream()
        .filter(SelectionKey::isValid)
        .map(SelectionKey::attachment)
        .filter(ProxiedConnection.class::isInstance)
        .map(ProxiedConnection.class::cast)
        .distinct()
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    selector.wakeup();
    termination.exceptionally(failure -> null).join();
    resolverThread.shutdown();
  }
}
