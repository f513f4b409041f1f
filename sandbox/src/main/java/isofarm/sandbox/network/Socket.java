package isofarm.sandbox.network;

import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENETUNREACH;

import isofarm.sandbox.file.VirtualFile;
import isofarm.sandbox.linux.ErrnoException;
import org.jspecify.annotations.Nullable;

/** What stream and datagram sockets share: addresses, options and the pending error. */
public abstract class Socket extends VirtualFile {
  public final int family;
  public boolean isIpv6Only;
  public boolean reusesAddress;
  public boolean reusesPort;

  /** SO_RCVTIMEO and SO_SNDTIMEO; 0 for none. */
  public long receiveTimeout;

  public long sendTimeout;

  final Network network;
  final int nodeNumber;
  Address localAddress;
  @Nullable Address remoteAddress;
  int pendingError;

  Socket(Network network, int nodeNumber, int family) {
    this.network = network;
    this.nodeNumber = nodeNumber;
    this.family = family;
    localAddress =
        family == Address.AF_UNIX ? Address.Unix.UNNAMED : Address.Inet.createWildcard(family);
  }

  public final Address getLocalAddress() {
    return localAddress;
  }

  /** Returns null unless the socket is connected. */
  public @Nullable Address findRemoteAddress() {
    return remoteAddress;
  }

  /** Returns and clears the value of SO_ERROR. */
  public final int takeError() {
    int error = pendingError;
    pendingError = 0;
    return error;
  }

  /** Returns 0 or a negated errno, as do the following methods. */
  public final int bindAddress(Address address) {
    return isBound() ? -EINVAL : network.bindings.addSocket(this, address);
  }

  public abstract int connectTo(Address address);

  public abstract int shutDown(boolean isInput, boolean isOutput);

  @Override
  public void closeFile() {
    super.closeFile();
    network.bindings.removeSocket(this);
  }

  final boolean isBound() {
    return localAddress instanceof Address.Inet inet
        ? inet.port() != 0
        : !localAddress.equals(Address.Unix.UNNAMED);
  }

  /** Whether connections or datagrams for the local address reach this socket. */
  abstract boolean isReceiving();

  /** Returns the address that a peer at {@code destination} sees. */
  final Address getSourceAddress(Address destination) {
    return localAddress instanceof Address.Inet local
            && local.isWildcard()
            && destination instanceof Address.Inet remote
        ? remote.getLoopback(local.port())
        : localAddress;
  }

  /** Replaces a wildcard with the loopback address, and refuses the addresses of other hosts. */
  static Address resolveDestination(Address address) {
    if (!(address instanceof Address.Inet inet)) {
      return address;
    } else if (!inet.isLocal()) {
      throw new ErrnoException(ENETUNREACH);
    }
    return inet.isWildcard() ? inet.getLoopback(inet.port()) : inet;
  }
}
