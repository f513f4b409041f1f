package isofarm.replication.transport;

import isofarm.replication.concurrent.PeriodicTask;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves requests from holders of a certificate of the cluster's authority, and nobody else. */
public final class PeerServer implements AutoCloseable {
  static final Duration INACTIVITY_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONNECTION_COUNT = 512;

  private final String selfId;
  private final SSLContext tls;
  private final Handler handler;
  private final ServerSocket listener;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  private final SocketWatchdog watchdog;
  private final PeriodicTask acceptor;

  /** Reads one request and writes its reply. An exception closes the connection. */
  @FunctionalInterface
  public interface Handler {
    void handleRequest(PeerMethod method, Connection connection) throws IOException;
  }

  /** Binds {@code address} and starts to accept connections. */
  public PeerServer(String selfId, InetSocketAddress address, SSLContext tls, Handler handler)
      throws IOException {
    this.selfId = selfId;
    this.tls = tls;
    this.handler = handler;
    try {
      listener = new ServerSocket(address.getPort(), MAX_CONNECTION_COUNT, address.getAddress());
    } catch (IOException e) {
      throw new IOException("cannot bind the peer port " + address + ": " + e.getMessage(), e);
    }
    watchdog = new SocketWatchdog("peer-server-watchdog");
    acceptor = PeriodicTask.startTask("peer-acceptor", this::acceptConnection);
  }

  private Duration acceptConnection() throws IOException, InterruptedException {
    connectionPermits.acquire();
    try {
      Socket socket = listener.accept();
      Thread thread = new Thread(() -> serveConnection(socket), "peer-connection");
      thread.setDaemon(true);
      thread.start();
    } catch (IOException e) {
      connectionPermits.release();
      if (!listener.isClosed()) {
        throw e;
      }
    }
    return Duration.ZERO;
  }

  private void serveConnection(Socket tcpSocket) {
    try (MonitoredSocket socket = watchdog.monitorSocket(tcpSocket, HANDSHAKE_TIMEOUT)) {
      Connection connection = authenticateClient(socket);
      socket.setTimeout(INACTIVITY_TIMEOUT, null);
      for (int code; (code = connection.flushAndGetInput().read()) >= 0; ) {
        if (code >= PeerMethod.values().length) {
          throw new ProtocolException("unknown method code " + code);
        }
        handler.handleRequest(PeerMethod.values()[code], connection);
      }
    } catch (ProtocolException | RuntimeException e) {
      LOG.warn("request from {} failed: {}", tcpSocket.getRemoteSocketAddress(), e.toString());
    } catch (IOException e) {
      LOG.debug("connection from {} ended", tcpSocket.getRemoteSocketAddress(), e);
    } finally {
      connectionPermits.release();
    }
  }

  private Connection authenticateClient(MonitoredSocket socket) throws IOException {
    Socket tcpSocket = socket.getTcpSocket();
    tcpSocket.setTcpNoDelay(true);
    SSLSocket tlsSocket =
        (SSLSocket)
            tls.getSocketFactory()
                .createSocket(
                    tcpSocket,
                    tcpSocket.getInetAddress().getHostAddress(),
                    tcpSocket.getPort(),
                    true);
    tlsSocket.setUseClientMode(false);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    tlsSocket.setNeedClientAuth(true);
    tlsSocket.startHandshake();
    Connection connection = new Connection(socket, tlsSocket);
    DataInputStream input = connection.flushAndGetInput();
    int version = input.readInt();
    if (version != Connection.PROTOCOL_VERSION) {
      throw new ProtocolException("unknown protocol version 0x" + Integer.toHexString(version));
    }
    String expectedId = input.readUTF();
    if (!expectedId.equals(selfId)) {
      throw new ProtocolException("the peer expects replica " + expectedId + ", not " + selfId);
    }
    return connection;
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      LOG.warn("cannot close the peer port", e);
    }
    acceptor.close();
    watchdog.close();
  }
}
