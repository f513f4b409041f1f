package isofarm.sandbox.network;

import static isofarm.sandbox.file.PollEvents.POLLERR;
import static isofarm.sandbox.file.PollEvents.POLLHUP;
import static isofarm.sandbox.file.PollEvents.POLLIN;
import static isofarm.sandbox.file.PollEvents.POLLOUT;
import static isofarm.sandbox.file.PollEvents.POLLRDHUP;
import static isofarm.sandbox.linux.Errno.EADDRINUSE;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EALREADY;
import static isofarm.sandbox.linux.Errno.ECONNABORTED;
import static isofarm.sandbox.linux.Errno.ECONNREFUSED;
import static isofarm.sandbox.linux.Errno.ECONNRESET;
import static isofarm.sandbox.linux.Errno.EINPROGRESS;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.EISCONN;
import static isofarm.sandbox.linux.Errno.EMSGSIZE;
import static isofarm.sandbox.linux.Errno.ENOTCONN;
import static isofarm.sandbox.linux.Errno.EPIPE;

import isofarm.sandbox.file.ByteQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A TCP socket, or a Unix socket of the type SOCK_STREAM or SOCK_SEQPACKET. */
public final class StreamSocket extends Socket {
  /** The most bytes that may be sent but unread: about the kernel's default limits. */
  private static final int TCP_CAPACITY = 4 << 20;

  private static final int UNIX_CAPACITY = 212_992;

  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_SYN_SENT = 2;
  private static final int TCP_FIN_WAIT2 = 5;
  private static final int TCP_CLOSE = 7;
  private static final int TCP_CLOSE_WAIT = 8;
  private static final int TCP_LISTEN = 10;

  private enum State {
    UNCONNECTED,
    LISTENING,
    CONNECTING,
    CONNECTED,
    RESET
  }

  /** SO_LINGER with a timeout of 0. */
  public boolean resetsOnClose;

  /** The process that has created the socket or its listener, for SO_PEERCRED. */
  private final int ownerPid;

  private final boolean keepsBoundaries;
  private final ByteQueue input = new ByteQueue();
  private final Link.Flow flow = new Link.Flow();
  private final ArrayDeque<StreamSocket> acceptQueue = new ArrayDeque<>(0);
  private State state = State.UNCONNECTED;
  private @Nullable StreamSocket peer;
  private int remoteNodeNumber;
  private long unreadByteCount;
  private boolean isConnectReported = true;
  private boolean hasEndOfStream;
  private boolean isOutputShutDown;
  private boolean isClosed;

  public StreamSocket(
      Network network, int nodeNumber, int family, boolean keepsBoundaries, int ownerPid) {
    super(network, nodeNumber, family);
    this.keepsBoundaries = keepsBoundaries;
    this.ownerPid = ownerPid;
  }

  /** Returns the other end of a new socket pair. */
  public StreamSocket createPeer() {
    StreamSocket other = new StreamSocket(network, nodeNumber, family, keepsBoundaries, ownerPid);
    attachPeer(other);
    other.attachPeer(this);
    return other;
  }

  public int startListening() {
    if (state != State.UNCONNECTED && state != State.LISTENING) {
      return -EINVAL;
    }
    int result =
        isBound()
            ? (network.bindings.hasConflict(this, localAddress) ? -EADDRINUSE : 0)
            : (family == Address.AF_UNIX ? -EINVAL : bindAddress(localAddress));
    state = result == 0 ? State.LISTENING : state;
    return result;
  }

  public boolean isListening() {
    return state == State.LISTENING;
  }

  /** Returns the oldest connection that has not been accepted. The backlog has no limit. */
  public @Nullable StreamSocket findConnection() {
    return acceptQueue.peek();
  }

  public void removeConnection() {
    acceptQueue.remove();
  }

  /** Whether reads and writes of any length depend only on the two buffers. */
  public boolean isOpenInBothDirections() {
    return state == State.CONNECTED
        && !keepsBoundaries
        && !hasEndOfStream
        && !isOutputShutDown
        && pendingError == 0;
  }

  public long getWritableByteCount() {
    return getCapacity() - unreadByteCount;
  }

  /** Returns tcpi_state. */
  public int getTcpState() {
    return switch (state) {
      case UNCONNECTED, RESET -> TCP_CLOSE;
      case LISTENING -> TCP_LISTEN;
      case CONNECTING -> TCP_SYN_SENT;
      case CONNECTED ->
          hasEndOfStream
              ? (isOutputShutDown ? TCP_CLOSE : TCP_CLOSE_WAIT)
              : (isOutputShutDown ? TCP_FIN_WAIT2 : TCP_ESTABLISHED);
    };
  }

  public int getPeerPid() {
    return peer == null ? 0 : peer.ownerPid;
  }

  /** Returns the peer's address, also after a reset. */
  public Address getPeerAddress() {
    return Objects.requireNonNull(remoteAddress);
  }

  @Override
  public @Nullable Address findRemoteAddress() {
    return state == State.CONNECTED ? remoteAddress : null;
  }

  /** Returns -EINPROGRESS for TCP. The next call after the handshake returns its result. */
  @Override
  public int connectTo(Address address) {
    if (state == State.CONNECTING) {
      return -EALREADY;
    } else if (!isConnectReported) {
      isConnectReported = true;
      return finishConnect();
    } else if (state != State.UNCONNECTED) {
      return -EISCONN;
    }
    Address destination = resolveDestination(address);
    if (!isBound() && localAddress instanceof Address.Inet local) {
      localAddress = local.withPort(network.bindings.allocatePort(this));
    }
    localAddress = getSourceAddress(destination);
    remoteNodeNumber = network.bindings.getNodeNumber(this, destination);
    state = State.CONNECTING;
    sendPacket(0, () -> deliverConnectRequest(destination));
    isConnectReported = family == Address.AF_UNIX;
    return isConnectReported ? finishConnect() : -EINPROGRESS;
  }

  private int finishConnect() {
    if (peer != null) {
      return 0;
    }
    state = State.UNCONNECTED;
    return pendingError != 0 ? -takeError() : -ECONNABORTED;
  }

  /** Runs when the SYN arrives. The answer crosses the link in the other direction. */
  private void deliverConnectRequest(Address destination) {
    if (!(network.bindings.findReceiver(this, destination) instanceof StreamSocket listener)) {
      network.bindings.recordRefusedConnection(destination);
      StreamSocket absent = new StreamSocket(network, remoteNodeNumber, family, false, 0);
      absent.remoteNodeNumber = nodeNumber;
      absent.sendPacket(0, () -> resetConnection(ECONNREFUSED));
      return;
    } else if (isClosed) {
      return;
    }
    StreamSocket accepted =
        new StreamSocket(
            network, listener.nodeNumber, listener.family, keepsBoundaries, listener.ownerPid);
    accepted.localAddress = family == Address.AF_UNIX ? listener.localAddress : destination;
    accepted.receiveTimeout = listener.receiveTimeout;
    accepted.sendTimeout = listener.sendTimeout;
    accepted.resetsOnClose = listener.resetsOnClose;
    accepted.attachPeer(this);
    accepted.sendPacket(0, () -> deliverConnectAnswer(accepted));
    listener.acceptQueue.add(accepted);
    listener.notifyWaiters(POLLIN);
  }

  private void deliverConnectAnswer(StreamSocket accepted) {
    if (isClosed) {
      sendPacket(0, () -> accepted.resetConnection(ECONNRESET));
    } else if (accepted.state == State.RESET) {
      resetConnection(ECONNRESET);
    } else {
      attachPeer(accepted);
      notifyWaiters(POLLOUT);
    }
  }

  private void attachPeer(StreamSocket other) {
    peer = other;
    remoteAddress = other.localAddress;
    remoteNodeNumber = other.nodeNumber;
    state = State.CONNECTED;
    if (network.findLink(this, remoteNodeNumber) != null) {
      network.linkedSockets.add(this);
    }
  }

  @Override
  public int getReadyEvents() {
    int errorEvents = pendingError != 0 ? POLLERR : 0;
    return switch (state) {
      case UNCONNECTED -> POLLOUT | POLLHUP;
      case LISTENING -> acceptQueue.isEmpty() ? 0 : POLLIN;
      case CONNECTING -> 0;
      case RESET -> POLLIN | POLLOUT | POLLHUP | POLLRDHUP | errorEvents;
      case CONNECTED ->
          errorEvents
              | (isWritable() || isOutputShutDown ? POLLOUT : 0)
              | (input.isEmpty() ? 0 : POLLIN)
              | (hasEndOfStream ? POLLIN | POLLRDHUP : 0)
              | (hasEndOfStream && isOutputShutDown ? POLLHUP : 0);
    };
  }

  @Override
  public int getReadableByteCount() {
    return isListening() ? -EINVAL : input.getByteCount();
  }

  @Override
  public int readData(ByteBuffer target, boolean isPeek) {
    if (input.isEmpty()) {
      return switch (state) {
        case UNCONNECTED, LISTENING -> family == Address.AF_UNIX ? -EINVAL : -ENOTCONN;
        case CONNECTING -> -EAGAIN;
        case RESET -> hasEndOfStream ? 0 : -takeError();
        case CONNECTED -> hasEndOfStream || !target.hasRemaining() ? -takeError() : -EAGAIN;
      };
    }
    int length =
        keepsBoundaries ? input.readSegment(target, isPeek) : input.readBytes(target, isPeek);
    if (!isPeek && peer != null) {
      peer.releaseCapacity(length);
    }
    return length;
  }

  @Override
  public int writeData(byte[] bytes) {
    StreamSocket receiver = peer;
    if (state == State.CONNECTING) {
      return -EAGAIN;
    } else if (receiver == null && family == Address.AF_UNIX) {
      return -ENOTCONN;
    } else if (receiver == null || state == State.RESET || isOutputShutDown) {
      return pendingError != 0 && family != Address.AF_UNIX ? -takeError() : -EPIPE;
    } else if (bytes.length == 0) {
      return 0;
    } else if (keepsBoundaries && bytes.length > getCapacity()) {
      return -EMSGSIZE;
    } else if (getWritableByteCount() <= 0) {
      return -EAGAIN;
    }
    int length =
        keepsBoundaries ? bytes.length : (int) Math.min(bytes.length, getWritableByteCount());
    byte[] segment = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    unreadByteCount += length;
    sendPacket(length, () -> receiver.deliverSegment(segment, this));
    network.recordMessage(nodeNumber, remoteNodeNumber);
    return length;
  }

  private void deliverSegment(byte[] segment, StreamSocket sender) {
    if (isClosed) {
      sendPacket(0, () -> sender.resetConnection(ECONNRESET));
    } else if (state != State.RESET) {
      input.addSegment(segment);
      notifyWaiters(POLLIN);
    }
  }

  /** The caller cannot block, so its sockets have no limit. */
  private long getCapacity() {
    return nodeNumber == Network.CLIENT_NODE
        ? Integer.MAX_VALUE
        : family == Address.AF_UNIX ? UNIX_CAPACITY : TCP_CAPACITY;
  }

  private boolean isWritable() {
    return unreadByteCount <= getCapacity() / 2;
  }

  private void releaseCapacity(int byteCount) {
    boolean wasWritable = isWritable();
    unreadByteCount -= byteCount;
    if (!wasWritable && isWritable()) {
      notifyWaiters(POLLOUT);
    }
  }

  @Override
  public int shutDown(boolean isInput, boolean isOutput) {
    StreamSocket receiver = peer;
    if (isListening()) {
      if (isInput) {
        stopListening();
      }
      return 0;
    } else if (receiver == null || state == State.RESET) {
      return -ENOTCONN;
    }
    if (isOutput && !isOutputShutDown) {
      isOutputShutDown = true;
      sendPacket(0, receiver::deliverEndOfStream);
    }
    if (isInput && family == Address.AF_UNIX) {
      receiver.isOutputShutDown = true;
      receiver.notifyWaiters(-1);
    }
    hasEndOfStream |= isInput;
    notifyWaiters(-1);
    return 0;
  }

  private void deliverEndOfStream() {
    hasEndOfStream |= state != State.RESET;
    notifyWaiters(-1);
  }

  private void stopListening() {
    state = State.UNCONNECTED;
    while (!acceptQueue.isEmpty()) {
      StreamSocket socket = acceptQueue.remove();
      socket.resetsOnClose = true;
      socket.closeFile();
    }
    notifyWaiters(-1);
  }

  void resetConnection(int error) {
    if (state != State.RESET) {
      state = State.RESET;
      pendingError = hasEndOfStream && error == ECONNRESET ? EPIPE : error;
      notifyWaiters(-1);
    }
  }

  public boolean connectsNodes(int localNumber, int remoteNumber) {
    return nodeNumber == localNumber && remoteNodeNumber == remoteNumber;
  }

  @Override
  boolean isReceiving() {
    return isListening();
  }

  @Override
  public void closeFile() {
    super.closeFile();
    isClosed = true;
    network.linkedSockets.remove(this);
    StreamSocket receiver = peer;
    boolean isAbort = resetsOnClose || !input.isEmpty();
    if (isAbort && receiver != null && family == Address.AF_UNIX) {
      receiver.pendingError = ECONNRESET;
    } else if (isAbort && receiver != null) {
      sendPacket(0, () -> receiver.resetConnection(ECONNRESET));
      return;
    }
    shutDown(true, true);
  }

  private void sendPacket(int length, Runnable delivery) {
    Link link = network.findLink(this, remoteNodeNumber);
    if (link == null) {
      delivery.run();
    } else {
      link.sendPacket(flow, length, delivery);
    }
  }
}
