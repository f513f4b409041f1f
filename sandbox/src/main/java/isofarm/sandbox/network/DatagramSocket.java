package isofarm.sandbox.network;

import static isofarm.sandbox.file.PollEvents.POLLERR;
import static isofarm.sandbox.file.PollEvents.POLLHUP;
import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLOUT;
import static isofarm.sandbox.file.PollEvents.POLLRDHUP;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.ECONNREFUSED;
import static isofarm.sandbox.linux.Errno.EDESTADDRREQ;
import static isofarm.sandbox.linux.Errno.EMSGSIZE;
import static isofarm.sandbox.linux.Errno.ENOTCONN;
import static isofarm.sandbox.linux.Errno.EPIPE;

import isofarm.sandbox.file.ByteQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A UDP socket, or a Unix socket of the type SOCK_DGRAM. */
public final class DatagramSocket extends Socket {
  private static final int CAPACITY = 212_992;
  private static final int MAX_UDP_LENGTH = 65_507;

  /** What a datagram occupies of {@link #CAPACITY} besides its data. */
  private static final int DATAGRAM_OVERHEAD = 512;

  private final ByteQueue input = new ByteQueue();
  private final ArrayDeque<Address> sourceAddresses = new ArrayDeque<>();

  /** The Unix sockets that have found {@link #input} full. */
  private final Set<DatagramSocket> blockedSenders = new LinkedHashSet<>();

  /** The receiver of a connected Unix socket. */
  private @Nullable DatagramSocket peer;

  private boolean isInputShutDown;
  private boolean isOutputShutDown;
  private boolean isClosed;

  public DatagramSocket(Network network, int nodeNumber, int family) {
    super(network, nodeNumber, family);
  }

  /** Returns the other end of a new socket pair. */
  public DatagramSocket createPeer() {
    DatagramSocket other = new DatagramSocket(network, nodeNumber, family);
    peer = other;
    other.peer = this;
    remoteAddress = other.localAddress;
    other.remoteAddress = localAddress;
    return other;
  }

  @Override
  public int connectTo(Address address) {
    Address destination = resolveDestination(address);
    if (family == Address.AF_UNIX) {
      peer = findReceiver(destination);
      if (peer == null) {
        return -ECONNREFUSED;
      }
    }
    bindImplicitly();
    localAddress = getSourceAddress(destination);
    remoteAddress = destination;
    return 0;
  }

  public void disconnectSocket() {
    peer = null;
    remoteAddress = null;
  }

  /** Returns the sender of the datagram that {@link #readData} returns next. */
  public @Nullable Address findSourceAddress() {
    return sourceAddresses.peek();
  }

  @Override
  public int getReadyEvents() {
    return (peer != null && peer.isFull() ? 0 : POLLOUT)
        | (input.isEmpty() ? 0 : POLLIN)
        | (isInputShutDown ? POLLIN | POLLRDHUP : 0)
        | (isInputShutDown && isOutputShutDown ? POLLHUP : 0)
        | (pendingError != 0 ? POLLERR : 0);
  }

  @Override
  public int getReadableByteCount() {
    return input.isEmpty() ? 0 : input.readSegment(ByteBuffer.allocate(0), true);
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    if (pendingError != 0) {
      return -takeError();
    } else if (input.isEmpty()) {
      return isInputShutDown ? 0 : -EAGAIN;
    }
    int length = input.readSegment(target, isPeek);
    if (!isPeek) {
      sourceAddresses.remove();
      notifySenders();
    }
    return length;
  }

  @Override
  public int writeData(byte[] bytes) {
    if (remoteAddress == null) {
      return family == Address.AF_UNIX ? -ENOTCONN : -EDESTADDRREQ;
    }
    return peer != null ? sendLocally(bytes, peer) : sendDatagram(bytes, remoteAddress);
  }

  /** Returns the length of {@code bytes}, or a negated errno. */
  public int sendDatagram(byte[] bytes, Address address) {
    Address destination = resolveDestination(address);
    if (family == Address.AF_UNIX) {
      return sendLocally(bytes, findReceiver(destination));
    } else if (bytes.length > MAX_UDP_LENGTH) {
      return -EMSGSIZE;
    } else if (pendingError != 0 || isOutputShutDown) {
      return pendingError != 0 ? -takeError() : -EPIPE;
    }
    bindImplicitly();
    int destinationNumber = network.bindings.getNodeNumber(this, destination);
    network.recordMessage(nodeNumber, destinationNumber);
    Link link = network.findLink(this, destinationNumber);
    if (link == null) {
      deliverUdpDatagram(bytes, destination);
    } else {
      link.sendPacket(null, bytes.length, () -> deliverUdpDatagram(bytes, destination));
    }
    return bytes.length;
  }

  private void deliverUdpDatagram(byte[] bytes, Address destination) {
    DatagramSocket receiver = findReceiver(destination);
    Address source = getSourceAddress(destination);
    if (receiver != null
        && (receiver.remoteAddress == null || receiver.remoteAddress.equals(source))) {
      if (!receiver.isFull()) {
        receiver.addDatagram(bytes, source);
      }
    } else if (destination.equals(remoteAddress)) {
      pendingError = ECONNREFUSED;
      notifyWaiters(POLLERR);
    }
  }

  private int sendLocally(byte[] bytes, @Nullable DatagramSocket receiver) {
    if (isOutputShutDown) {
      return -EPIPE;
    } else if (bytes.length > CAPACITY) {
      return -EMSGSIZE;
    } else if (receiver == null || receiver.isClosed) {
      return -ECONNREFUSED;
    }
    boolean isAccepted = !receiver.isFull();
    if (isAccepted) {
      receiver.addDatagram(bytes, localAddress);
    }
    if (receiver.isFull()) {
      receiver.blockedSenders.add(this);
    }
    return isAccepted ? bytes.length : -EAGAIN;
  }

  private void addDatagram(byte[] bytes, Address source) {
    input.addSegment(bytes);
    sourceAddresses.add(source);
    notifyWaiters(POLLIN);
  }

  private boolean isFull() {
    return !isClosed
        && input.getByteCount() + sourceAddresses.size() * DATAGRAM_OVERHEAD >= CAPACITY;
  }

  private void notifySenders() {
    if (!isFull()) {
      blockedSenders.forEach(sender -> sender.notifyWaiters(POLLOUT));
      blockedSenders.clear();
    }
  }

  private @Nullable DatagramSocket findReceiver(Address address) {
    return (DatagramSocket) network.bindings.findReceiver(this, address);
  }

  private void bindImplicitly() {
    if (family != Address.AF_UNIX && !isBound()) {
      network.bindings.addSocket(this, localAddress);
    }
  }

  @Override
  public int shutDown(boolean isInput, boolean isOutput) {
    isInputShutDown |= isInput;
    isOutputShutDown |= isOutput;
    notifyWaiters(-1);
    return remoteAddress == null && family != Address.AF_UNIX ? -ENOTCONN : 0;
  }

  @Override
  boolean isReceiving() {
    return true;
  }

  @Override
  public void closeFile() {
    super.closeFile();
    isClosed = true;
    notifySenders();
  }
}
