package isofarm.target.process;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Waits for one process to become a ready server. */
final class ServerStartup {
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final TargetProcess process;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private boolean hasExited;

  ServerStartup(TargetProcess process, Duration timeout) {
    this.process = process;
    this.timeout = timeout;
  }

  /**
   * Returns once the port accepts connections. Sends nothing, since the listener may be foreign.
   */
  void awaitListener() throws InterruptedException {
    while (true) {
      try (Socket socket = new Socket(java.net.Proxy.NO_PROXY)) {
        socket.connect(process.getAddress(), CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        delayRetry(
            "nothing listens on 127.0.0.1:"
                + process.getAddress().getPort()
                + (process.usesPort() ? "" : ", and the command does not use {port}"));
      }
    }
  }

  <T> T awaitConnection(ServerConnector<T> connector) throws InterruptedException {
    while (true) {
      try {
        return connector.connectToServer(
            process, timeout.minusNanos(System.nanoTime() - startNanos));
      } catch (IOException e) {
        delayRetry(String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns whether the process exited because one of its ports was taken. */
  boolean hasLostPort() {
    String log = process.readLog().toLowerCase(Locale.ROOT);
    return hasExited && (log.contains("already in use") || log.contains("addrinuse"));
  }

  private void delayRetry(String reason) throws InterruptedException {
    if (!process.isRunning()) {
      hasExited = true;
      throw createFailure("it " + process.describeExit() + " before it was ready");
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > timeout.toNanos()) {
      throw createFailure(
          "it was not ready within "
              + Durations.formatDuration(timeout)
              + " (start_timeout): "
              + reason);
    }
    TimeUnit.NANOSECONDS.sleep(
        Math.min(Math.max(elapsedNanos / 16, MIN_POLL_NANOS), MAX_POLL_NANOS));
  }

  private InconclusiveException createFailure(String reason) {
    return new InconclusiveException(
        "the target did not start: " + reason + process.describeCommandAndLog());
  }
}
