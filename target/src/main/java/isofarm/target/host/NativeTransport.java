package isofarm.target.host;

import isofarm.target.ClientChannel;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.TargetClock;
import isofarm.target.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** TCP sockets of the host, which share a selector. */
public final class NativeTransport implements Transport {
  /** A selector's timeouts are whole milliseconds. */
  private static final Duration RESOLUTION = Duration.ofMillis(1);

  /** Bounds the share of the time that slow yields can take. */
  private static final int SUSPENSION_FACTOR = 32;

  private static final ExecutorService CONNECTOR =
      Executors.newCachedThreadPool(new DaemonThreadFactory("connect"));

  private final Selector selector;
  private long suspensionEndNanos = System.nanoTime();

  public NativeTransport() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public TargetClock getClock() {
    return NativeClock.INSTANCE;
  }

  @Override
  public Duration getResolution() {
    return RESOLUTION;
  }

  @Override
  public ClientChannel openChannel(InetSocketAddress address, Duration timeout) throws IOException {
    SocketChannel socket =
        SocketChannel.open(
            address.getAddress() instanceof java.net.Inet4Address
                ? StandardProtocolFamily.INET
                : StandardProtocolFamily.INET6);
    try {
      socket
          .socket()
          .connect(address, (int) Math.min(Math.max(1, timeout.toMillis()), Integer.MAX_VALUE));
      return new NativeChannel(socket, selector);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public void serveChannels(long timeoutNanos) throws InterruptedException {
    try {
      if (timeoutNanos > 0) {
        selector.select(
            NativeTransport::serveKey, Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
      } else {
        selector.selectNow(NativeTransport::serveKey);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  private static void serveKey(SelectionKey key) {
    ((NativeChannel) key.attachment()).runHandler();
  }

  /**
   * {@code Thread.yield} lets a server on the caller's core run. It costs a whole time slice if a
   * third thread is runnable, so it is suspended after a slow one (journal/quiescence.md).
   */
  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Yielding affects speed only.
  public boolean yieldToServer(Duration slowYield) {
    long startNanos = System.nanoTime();
    if (startNanos - suspensionEndNanos < 0) {
      return false;
    }
    Thread.yield();
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > slowYield.toNanos()) {
      suspensionEndNanos = startNanos + SUSPENSION_FACTOR * elapsedNanos;
    }
    return true;
  }

  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  /** A channel's socket would need two further system calls for each read with a timeout. */
  @Override
  public Socket createSocket() {
    return new Socket();
  }

  @Override
  public Socket createAdoptableSocket() throws IOException {
    return SocketChannel.open().socket();
  }

  @Override
  public ClientChannel adoptSocket(Socket socket) throws IOException {
    return new NativeChannel(socket.getChannel(), selector);
  }

  @Override
  public <T> T callWithTimeout(Callable<T> call, Duration timeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    return CONNECTOR.submit(call).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void disableLinger() {
    if (selector.isOpen()) {
      selector.keys().forEach(key -> ((NativeChannel) key.attachment()).disableLinger());
    }
  }

  @Override
  public void close() {
    if (!selector.isOpen()) {
      return;
    }
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
