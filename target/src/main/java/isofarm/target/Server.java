package isofarm.target;

import java.net.InetSocketAddress;

/** One node that isofarm has started, as its driver sees it. */
public interface Server {
  /** Returns the loopback address for which {@code {port}} stands. */
  InetSocketAddress getAddress();

  /** Returns a new transport that reaches {@link #getAddress}. The caller closes it. */
  Transport openTransport();

  /** Returns the failure of a server that no longer accepts connections. */
  TargetFailureException diagnoseCrash() throws InterruptedException;

  /** Returns {@code text} with references instead of the target's secrets. */
  String maskSecrets(String text);
}
