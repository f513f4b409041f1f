package isofarm.replication.transport;

import isofarm.replication.Peer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Sends requests to other replicas. Calls are thread-safe, blocking and interruptible. */
public final class PeerClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = PeerServer.INACTIVITY_TIMEOUT.dividedBy(2);

  private final SSLContext tls;
  private final SocketWatchdog watchdog = new SocketWatchdog("peer-client-watchdog");
  private final Map<Peer, Deque<Connection>> idleConnections = new ConcurrentHashMap<>();

  /** Writes a request and reads the complete reply. It may be run twice. */
  @FunctionalInterface
  public interface Exchange<T> {
    T exchangeMessages(Connection connection) throws IOException;
  }

  public PeerClient(SSLContext tls) {
    this.tls = tls;
  }

  /** Runs {@code exchange}; it fails once no byte has been transferred for {@code timeout}. */
  public <T> T callPeer(Peer peer, PeerMethod method, Duration timeout, Exchange<T> exchange)
      throws IOException {
    Deque<Connection> idle =
        idleConnections.computeIfAbsent(peer, key -> new ConcurrentLinkedDeque<>());
    idle.removeIf(connection -> connection.getSocket().getTcpSocket().isClosed());
    Connection pooled = idle.pollFirst();
    if (pooled != null) {
      try {
        return runExchange(pooled, idle, method, timeout, exchange);
      } catch (IOException e) {
        // The peer may have restarted, which breaks its other pooled connections as well.
        for (Connection other = idle.pollFirst(); other != null; other = idle.pollFirst()) {
          other.getSocket().close();
        }
        if (pooled.getSocket().isExpired()) {
          throw new IOException(peer.id() + " did not reply to " + method + " in " + timeout, e);
        }
      }
    }
    return runExchange(openConnection(peer), idle, method, timeout, exchange);
  }

  private static <T> T runExchange(
      Connection connection,
      Deque<Connection> idle,
      PeerMethod method,
      Duration timeout,
      Exchange<T> exchange)
      throws IOException {
    try {
      connection.getSocket().setTimeout(timeout, Thread.currentThread());
      connection.getOutput().writeByte(method.ordinal());
      T result = exchange.exchangeMessages(connection);
      connection.getSocket().setTimeout(IDLE_TIMEOUT, null);
      idle.addFirst(connection);
      return result;
    } catch (IOException | RuntimeException e) {
      connection.getSocket().close();
      throw e;
    }
  }

  private Connection openConnection(Peer peer) throws IOException {
    MonitoredSocket socket = watchdog.monitorSocket(new Socket(), HANDSHAKE_TIMEOUT);
    try {
      Socket tcpSocket = socket.getTcpSocket();
      tcpSocket.connect(
          new InetSocketAddress(peer.host(), peer.port()), (int) CONNECT_TIMEOUT.toMillis());
      tcpSocket.setTcpNoDelay(true);
      SSLSocket tlsSocket =
          (SSLSocket)
              tls.getSocketFactory().createSocket(tcpSocket, peer.host(), peer.port(), true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      tlsSocket.startHandshake();
      Connection connection = new Connection(socket, tlsSocket);
      connection.getOutput().writeInt(Connection.PROTOCOL_VERSION);
      connection.getOutput().writeUTF(peer.id());
      return connection;
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public void close() {
    watchdog.close();
  }
}
