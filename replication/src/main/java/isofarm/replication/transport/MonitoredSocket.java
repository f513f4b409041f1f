package isofarm.replication.transport;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP socket that {@link SocketWatchdog} closes after a period without progress, or when the
 * thread that uses it is interrupted. A plain socket has neither a write timeout nor interruption.
 */
final class MonitoredSocket implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoredSocket.class);

  private final Socket socket;
  private volatile long timeoutNanos;
  private volatile long progressNanos;
  private volatile @Nullable Thread owner;
  private volatile boolean expired;

  MonitoredSocket(Socket socket, Duration timeout) {
    this.socket = socket;
    this.timeoutNanos = timeout.toNanos();
    this.progressNanos = System.nanoTime();
    this.owner = Thread.currentThread();
  }

  Socket getTcpSocket() {
    return socket;
  }

  /** Restarts the timeout with a new duration; {@code newOwner} is null for an idle socket. */
  void setTimeout(Duration timeout, @Nullable Thread newOwner) {
    recordProgress();
    timeoutNanos = timeout.toNanos();
    owner = newOwner;
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  boolean isExpired() {
    return expired;
  }

  void closeIfExpired() {
    Thread thread = owner;
    if (timeoutNanos < System.nanoTime() - progressNanos
        || (thread != null && thread.isInterrupted())) {
      expired = true;
      close();
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("cannot close {}", socket, e);
    }
  }
}
