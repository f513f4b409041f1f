package isofarm.target.process;

import isofarm.base.Durations;
import isofarm.target.ServerConnector;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows one start of a process until it is a ready server. */
final class ServerStartup {
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final TargetProcess process;
  private final long startNanos = System.nanoTime();
  private boolean isListening;
  private String latestError = "";

  ServerStartup(TargetProcess process) {
    this.process = process;
  }

  long getStartNanos() {
    return startNanos;
  }

  /**
   * Returns whether the port accepts connections by {@code deadlineNanos}. Sends nothing, since the
   * listener may be foreign.
   */
  boolean awaitListener(long deadlineNanos) throws InterruptedException {
    while (!isListening) {
      try (Socket socket = new Socket(java.net.Proxy.NO_PROXY)) {
        socket.connect(process.getAddress(), CONNECT_TIMEOUT_MILLIS);
        isListening = true;
      } catch (IOException e) {
        latestError =
            "nothing listens on 127.0.0.1:"
                + process.getAddress().getPort()
                + (process.usesPort() ? "" : ", and the command does not use {port}");
        if (!delayRetry(deadlineNanos)) {
          return false;
        }
      }
    }
    return true;
  }

  void forgetListener() {
    isListening = false;
  }

  /**
   * Returns the result of {@code connector}, or null if the process exits or {@code deadlineNanos}
   * passes.
   */
  <T> @Nullable T awaitConnection(ServerConnector<T> connector, long deadlineNanos)
      throws InterruptedException {
    do {
      try {
        T connection =
            connector.connectToServer(
                process,
                Duration.ofNanos(Math.max(MAX_POLL_NANOS, deadlineNanos - System.nanoTime())));
        process.markReady();
        return connection;
      } catch (IOException e) {
        latestError = String.valueOf(e.getMessage());
      }
    } while (delayRetry(deadlineNanos));
    return null;
  }

  private boolean delayRetry(long deadlineNanos) throws InterruptedException {
    if (!process.isRunning() || System.nanoTime() - deadlineNanos >= 0) {
      return false;
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    TimeUnit.NANOSECONDS.sleep(
        Math.min(Math.max(elapsedNanos / 16, MIN_POLL_NANOS), MAX_POLL_NANOS));
    return true;
  }

  /** Explains why the first start did not succeed within {@code timeout}. */
  String describeFailure(Duration timeout) {
    return process.isRunning()
        ? "was not ready within "
            + Durations.formatDuration(timeout)
            + " (start_timeout): "
            + latestError
        : process.describeExit() + " before it was ready";
  }
}
