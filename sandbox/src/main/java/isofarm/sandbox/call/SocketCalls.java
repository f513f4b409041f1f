package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.BLOCKED;
import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;
import static isofarm.sandbox.linux.Errno.EAFNOSUPPORT;
import static isofarm.sandbox.linux.Errno.EAGAIN;
import static isofarm.sandbox.linux.Errno.EALREADY;
import static isofarm.sandbox.linux.Errno.EINPROGRESS;
import static isofarm.sandbox.linux.Errno.EINVAL;
import static isofarm.sandbox.linux.Errno.ENOTCONN;
import static isofarm.sandbox.linux.Errno.EOPNOTSUPP;
import static isofarm.sandbox.linux.Errno.ESOCKTNOSUPPORT;
import static isofarm.sandbox.linux.OpenFlags.O_CLOEXEC;
import static isofarm.sandbox.linux.OpenFlags.O_NONBLOCK;
import static isofarm.sandbox.linux.Syscall.ACCEPT;
import static isofarm.sandbox.linux.Syscall.ACCEPT4;
import static isofarm.sandbox.linux.Syscall.BIND;
import static isofarm.sandbox.linux.Syscall.CONNECT;
import static isofarm.sandbox.linux.Syscall.GETPEERNAME;
import static isofarm.sandbox.linux.Syscall.GETSOCKNAME;
import static isofarm.sandbox.linux.Syscall.GETSOCKOPT;
import static isofarm.sandbox.linux.Syscall.LISTEN;
import static isofarm.sandbox.linux.Syscall.SETSOCKOPT;
import static isofarm.sandbox.linux.Syscall.SHUTDOWN;
import static isofarm.sandbox.linux.Syscall.SOCKET;
import static isofarm.sandbox.linux.Syscall.SOCKETPAIR;

import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.Machine;
import isofarm.sandbox.linux.ErrnoException;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.network.Address;
import isofarm.sandbox.network.DatagramSocket;
import isofarm.sandbox.network.Network;
import isofarm.sandbox.network.Socket;
import isofarm.sandbox.network.StreamSocket;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Creates and connects sockets. Netlink stays with the kernel, in the private namespace. */
final class SocketCalls {
  private static final int AF_NETLINK = 16;
  private static final int SOCK_STREAM = 1;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_SEQPACKET = 5;
  private static final int TYPE_MASK = 0xf;
  private static final int SHUT_RD = 0;
  private static final int SHUT_WR = 1;
  private static final int SHUT_RDWR = 2;

  private final Network network;
  private final SocketAddresses addresses;

  SocketCalls(Machine machine) {
    network = machine.network;
    addresses = new SocketAddresses(machine);
  }

  void registerHandlers(CallTable table) {
    table.addHandler(this::createSocket, SOCKET);
    table.addHandler(this::createPair, SOCKETPAIR);
    addHandler(table, this::bindSocket, BIND);
    addHandler(
        table,
        (thread, socket) ->
            socket instanceof StreamSocket stream ? stream.startListening() : -EOPNOTSUPP,
        LISTEN);
    addHandler(table, this::connectSocket, CONNECT);
    addHandler(table, (thread, socket) -> acceptConnection(thread, socket, 0), ACCEPT);
    addHandler(
        table,
        (thread, socket) -> acceptConnection(thread, socket, thread.getIntArgument(3)),
        ACCEPT4);
    addHandler(
        table,
        (thread, socket) -> writeAddress(thread, socket, socket.getLocalAddress()),
        GETSOCKNAME);
    addHandler(
        table,
        (thread, socket) -> writeAddress(thread, socket, socket.findRemoteAddress()),
        GETPEERNAME);
    addHandler(table, SocketCalls::shutDownSocket, SHUTDOWN);
    addHandler(table, SocketOptions::getOption, GETSOCKOPT);
    addHandler(table, SocketOptions::setOption, SETSOCKOPT);
  }

  private static void addHandler(
      CallTable table, ToLongBiFunction<GuestThread, Socket> handler, Syscall call) {
    table.addHandler(
        thread ->
            thread.findFile() instanceof Socket socket
                ? handler.applyAsLong(thread, socket)
                : PASS_THROUGH,
        call);
  }

  private long createSocket(GuestThread thread) {
    if (thread.getIntArgument(0) == AF_NETLINK) {
      return PASS_THROUGH;
    }
    Socket socket = createRequestedSocket(thread);
    return DescriptorCalls.installFile(
        thread, thread.executeCall(), socket, thread.getIntArgument(1));
  }

  private long createPair(GuestThread thread) {
    Socket first = createRequestedSocket(thread);
    Socket second =
        first instanceof StreamSocket stream
            ? stream.createPeer()
            : ((DatagramSocket) first).createPeer();
    return DescriptorCalls.installPair(
        thread, thread.getArgument(3), first, second, thread.getIntArgument(1));
  }

  private Socket createRequestedSocket(GuestThread thread) {
    int family = thread.getIntArgument(0);
    int type = thread.getIntArgument(1) & TYPE_MASK;
    int nodeNumber = thread.process.node.number;
    if (family != Address.AF_UNIX && family != Address.AF_INET && family != Address.AF_INET6) {
      throw new ErrnoException(EAFNOSUPPORT);
    } else if (type == SOCK_DGRAM) {
      return new DatagramSocket(network, nodeNumber, family);
    } else if (type == SOCK_STREAM || (type == SOCK_SEQPACKET && family == Address.AF_UNIX)) {
      return new StreamSocket(
          network, nodeNumber, family, type == SOCK_SEQPACKET, thread.process.pid);
    }
    throw new ErrnoException(ESOCKTNOSUPPORT);
  }

  private long bindSocket(GuestThread thread, Socket socket) {
    // The placeholder creates the socket's file.
    long result = socket.family == Address.AF_UNIX ? thread.executeCall() : 0;
    return result < 0 ? result : socket.bindAddress(readAddress(thread, socket));
  }

  private long connectSocket(GuestThread thread, Socket socket) {
    if (socket instanceof DatagramSocket datagramSocket
        && (short) thread.memory.readInt(thread.getArgument(1)) == Address.AF_UNSPEC) {
      datagramSocket.disconnectSocket();
      return 0;
    }
    Address address = readAddress(thread, socket);
    int result = socket.connectTo(address);
    if (result == -EINPROGRESS && !socket.isNonblocking) {
      // Within a node, the handshake has already ended.
      result = socket.connectTo(address);
    }
    if (result != -EALREADY || socket.isNonblocking) {
      return result;
    }
    return TransferCalls.startWaiting(thread, socket, socket.sendTimeout) ? BLOCKED : -EINPROGRESS;
  }

  private Address readAddress(GuestThread thread, Socket socket) {
    return addresses.readAddress(thread, socket, thread.getArgument(1), thread.getIntArgument(2));
  }

  private static long acceptConnection(GuestThread thread, Socket socket, int flags) {
    if (!(socket instanceof StreamSocket listener)) {
      return -EOPNOTSUPP;
    } else if (!listener.isListening() || (flags & ~(O_NONBLOCK | O_CLOEXEC)) != 0) {
      return -EINVAL;
    }
    StreamSocket connection = listener.findConnection();
    if (connection == null) {
      return TransferCalls.startWaiting(thread, listener, listener.receiveTimeout)
          ? BLOCKED
          : -EAGAIN;
    }
    writeAddress(thread, connection, connection.getPeerAddress());
    long descriptor = thread.executeCall(SOCKET, listener.family, SOCK_STREAM | flags, 0);
    if (descriptor >= 0) {
      listener.removeConnection();
    }
    return DescriptorCalls.installFile(thread, descriptor, connection, flags);
  }

  private static long writeAddress(GuestThread thread, Socket socket, @Nullable Address address) {
    if (address == null) {
      return -ENOTCONN;
    }
    SocketAddresses.writeAddress(
        thread, socket, address, thread.getArgument(1), thread.getArgument(2));
    return 0;
  }

  private static long shutDownSocket(GuestThread thread, Socket socket) {
    int direction = thread.getIntArgument(1);
    return direction < SHUT_RD || direction > SHUT_RDWR
        ? -EINVAL
        : socket.shutDown(direction != SHUT_WR, direction != SHUT_RD);
  }
}
