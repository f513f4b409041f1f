package isofarm.target.sandbox;

import isofarm.sandbox.Sandbox;
import isofarm.target.ClientChannel;
import isofarm.target.TargetClock;
import isofarm.target.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Connections into a sandbox. Waiting for one of them is what runs the nodes. */
final class SandboxTransport implements Transport {
  private final Sandbox sandbox;
  private final SandboxClock clock;
  private final ChannelSet channels;
  private final ChannelSet allChannels;

  /** The end of the current {@link #callWithTimeout}. */
  private long callDeadlineNanos = Long.MAX_VALUE;

  /** {@code allChannels} also gets the channels of the instance's other transports. */
  SandboxTransport(Sandbox sandbox, SandboxClock clock, ChannelSet allChannels) {
    this.sandbox = sandbox;
    this.clock = clock;
    this.allChannels = allChannels;
    channels = new ChannelSet(clock);
  }

  @Override
  public TargetClock getClock() {
    return clock;
  }

  @Override
  public Duration getResolution() {
    return Duration.ZERO;
  }

  @Override
  public ClientChannel openChannel(InetSocketAddress address, Duration timeout) throws IOException {
    return addChannel(connectChannel(address));
  }

  SandboxChannel connectChannel(InetSocketAddress address) throws IOException {
    return new SandboxChannel(sandbox.openConnection(address.getPort()));
  }

  private ClientChannel addChannel(SandboxChannel channel) {
    channels.addChannel(channel);
    allChannels.addChannel(channel);
    return channel;
  }

  /**
   * Returns whether {@code channel} has input within {@code timeoutNanos} and the current call's
   * timeout.
   */
  boolean awaitInput(SandboxChannel channel, long timeoutNanos) throws InterruptedException {
    return channel.isReadable()
        || clock.runUntil(
            channel::isReadable, Math.min(timeoutNanos, callDeadlineNanos - clock.getNanos()));
  }

  @Override
  public void serveChannels(long timeoutNanos) throws InterruptedException {
    channels.serveChannels(timeoutNanos);
  }

  @Override
  public boolean yieldToServer(Duration slowYield) throws InterruptedException {
    var unused = clock.runUntil(() -> channels.hasInput() || clock.isIdle(), slowYield.toNanos());
    return true;
  }

  @Override
  public void wakeUp() {
    throw new UnsupportedOperationException("a client of a sandbox cannot have further threads");
  }

  @Override
  public Socket createSocket() throws IOException {
    return new SandboxSocket(this);
  }

  @Override
  public Socket createAdoptableSocket() throws IOException {
    return createSocket();
  }

  @Override
  public ClientChannel adoptSocket(Socket socket) throws IOException {
    return addChannel(((SandboxSocket) socket).getSandboxChannel());
  }

  @Override
  public <T> T callWithTimeout(Callable<T> call, Duration timeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    callDeadlineNanos = clock.getNanos() + timeout.toNanos();
    try {
      return call.call();
    } catch (Exception e) {
      clock.checkRunning();
      if (clock.getNanos() >= callDeadlineNanos) {
        throw new TimeoutException(e.toString());
      }
      throw new ExecutionException(e);
    } finally {
      callDeadlineNanos = Long.MAX_VALUE;
    }
  }

  @Override
  public void disableLinger() {}

  @Override
  public void close() {
    channels.closeChannels();
  }
}
