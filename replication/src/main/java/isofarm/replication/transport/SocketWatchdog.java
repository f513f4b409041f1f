package isofarm.replication.transport;

import isofarm.replication.concurrent.PeriodicTask;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Enforces the timeouts of {@link MonitoredSocket}s, and closes all of them when it is closed. */
final class SocketWatchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final Set<MonitoredSocket> sockets = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;
  private volatile boolean closed;

  SocketWatchdog(String name) {
    task = PeriodicTask.startTask(name, this::checkSockets);
  }

  MonitoredSocket monitorSocket(Socket socket, Duration timeout) {
    MonitoredSocket monitored = new MonitoredSocket(socket, timeout);
    sockets.add(monitored);
    if (closed) {
      monitored.close();
    }
    return monitored;
  }

  private Duration checkSockets() {
    sockets.forEach(MonitoredSocket::closeIfExpired);
    sockets.removeIf(socket -> socket.getTcpSocket().isClosed());
    return CHECK_INTERVAL;
  }

  @Override
  public void close() {
    closed = true;
    task.close();
    sockets.forEach(MonitoredSocket::close);
  }
}
