package isofarm.target;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** The connections of one driver to one server. One thread uses a transport at a time. */
public interface Transport extends AutoCloseable {
  TargetClock getClock();

  /** Returns the time to which {@link #serveChannels} rounds a shorter, nonzero timeout up. */
  Duration getResolution();

  /**
   * Connects to {@code address}.
   *
   * @throws SocketTimeoutException if that takes longer than {@code timeout}
   */
  ClientChannel openChannel(InetSocketAddress address, Duration timeout) throws IOException;

  /** Runs the handler of each ready channel. If there is none, waits up to {@code timeoutNanos}. */
  void serveChannels(long timeoutNanos) throws InterruptedException;

  /**
   * Lets the server run for a moment, which is the cheapest wait for a reply.
   *
   * @param slowYield the duration above which the core must have gone to another program
   * @return false if it did not
   */
  boolean yieldToServer(Duration slowYield) throws InterruptedException;

  /** Ends a wait of {@link #serveChannels}. Any thread may call it. */
  void wakeUp();

  /** Returns an unconnected, blocking socket for a client library. */
  Socket createSocket() throws IOException;

  /** Like {@link #createSocket}, for a later {@link #adoptSocket}. */
  Socket createAdoptableSocket() throws IOException;

  /** Takes over {@code socket}, which is connected and which its library does not use again. */
  ClientChannel adoptSocket(Socket socket) throws IOException;

  /** Returns the result of {@code call}, which blocks on this transport's sockets. */
  <T> T callWithTimeout(Callable<T> call, Duration timeout)
      throws ExecutionException, TimeoutException, InterruptedException;

  /** Applies {@link ClientChannel#disableLinger} to every open channel. */
  void disableLinger();

  /** Closes every channel. */
  @Override
  void close();
}
