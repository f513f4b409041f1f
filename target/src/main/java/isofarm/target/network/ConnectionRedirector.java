package isofarm.target.network;

import isofarm.target.syscall.CallHandler;
import isofarm.target.syscall.CallerSocket;
import isofarm.target.syscall.Notification;
import isofarm.target.syscall.SystemCall;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Passes the TCP connections between the nodes of one instance through proxies, although the nodes
 * use each other's real ports. It learns who owns a port from listen(2), connects the caller's
 * socket to a proxy in place of connect(2), and gives getpeername(2) the address that the caller
 * asked for. Thread-safe.
 */
public final class ConnectionRedirector {
  private static final int ECONNREFUSED = 111;
  private static final String UNNAMED_PORT = "a port without a placeholder";

  /** Supplies the proxies. */
  @FunctionalInterface
  public interface ProxyFactory {
    /** Returns the IPv4 address through which {@code from} reaches a port of node {@code to}. */
    InetSocketAddress openProxy(int from, int to, InetSocketAddress destination) throws IOException;
  }

  /** {@code name} is a placeholder, or describes a port that the node chose. */
  private record Port(int node, String name, boolean isListening) {}

  private final ProxyFactory proxyFactory;
  private final Map<InetSocketAddress, Port> portsByAddress = new ConcurrentHashMap<>();
  private final Map<InetSocketAddress, Port> udpPortsByAddress = new ConcurrentHashMap<>();
  private final Map<String, Integer> nodesByUnixPath = new ConcurrentHashMap<>();
  private final Map<InetSocketAddress, InetSocketAddress> destinationsByProxy =
      new ConcurrentHashMap<>();
  private final Set<String> redirectedPorts = new ConcurrentSkipListSet<>();
  private final Set<String> bypasses = new ConcurrentSkipListSet<>();

  public ConnectionRedirector(ProxyFactory proxyFactory) {
    this.proxyFactory = proxyFactory;
  }

  /**
   * Declares a port that peers know before {@code node} listens on it. Otherwise a connection could
   * be checked just before that moment, and be established just after it.
   */
  public void declarePort(int node, int number, String name) {
    portsByAddress.put(new InetSocketAddress(number), new Port(node, name, false));
  }

  /** Refuses connections to the ports of {@code node} until it listens again. */
  public void acceptKill(int node) {
    portsByAddress.replaceAll(
        (address, port) -> port.node() == node ? new Port(node, port.name(), false) : port);
  }

  /** Names the ports to which another node has connected by their real address. */
  public List<String> listRedirectedPorts() {
    return List.copyOf(redirectedPorts);
  }

  /** Describes the channels between nodes that no proxy can carry. */
  public List<String> listBypasses() {
    return List.copyOf(bypasses);
  }

  public CallHandler createHandler(int node) {
    return new CallHandler() {
      @Override
      public Set<SystemCall> getCalls() {
        return Set.of(
            SystemCall.BIND, SystemCall.LISTEN, SystemCall.CONNECT, SystemCall.GETPEERNAME);
      }

      @Override
      public void handleCall(Notification call) throws IOException {
        try (CallerSocket socket = new CallerSocket(call)) {
          switch (call.getCall()) {
            case BIND -> handleBind(node, call, socket);
            case LISTEN -> handleListen(node, socket);
            case CONNECT -> handleConnect(node, call, socket);
            default -> handleGetPeerName(call, socket);
          }
        }
      }
    };
  }

  /** Returns a handler that lists datagrams to other nodes as bypasses. It slows every send. */
  public CallHandler createDatagramHandler(int node) {
    return new CallHandler() {
      @Override
      public Set<SystemCall> getCalls() {
        return Set.of(SystemCall.SENDTO, SystemCall.SENDMSG, SystemCall.SENDMMSG);
      }

      @Override
      public void handleCall(Notification call) throws IOException {
        byte[] rawAddress = readDestination(call);
        checkUnixDestination(node, call, rawAddress);
        checkUdpDestination(node, RawAddress.parseInetAddress(rawAddress));
        call.continueCall();
      }
    };
  }

  private static byte[] readDestination(Notification call) throws IOException {
    if (call.getCall() == SystemCall.SENDTO) {
      return readAddress(call, call.getArgument(4), (int) call.getArgument(5));
    }
    // A msghdr, also the first of sendmmsg(2), starts with the address and its size.
    ByteBuffer header =
        ByteBuffer.wrap(call.readMemory(call.getArgument(1), Long.BYTES + Integer.BYTES))
            .order(ByteOrder.nativeOrder());
    return readAddress(call, header.getLong(), header.getInt());
  }

  private void checkUnixDestination(int node, Notification call, byte[] rawAddress)
      throws IOException {
    String path = resolveUnixPath(call, rawAddress);
    if (nodesByUnixPath.getOrDefault(path, node) != node) {
      bypasses.add("the Unix socket " + path);
    }
  }

  private void checkUdpDestination(int node, @Nullable InetSocketAddress address)
      throws IOException {
    Port port = findPort(udpPortsByAddress, address);
    if (address != null
        && port != null
        && port.node() != node
        && (address.getAddress().isMulticastAddress() || isLocal(address.getAddress()))) {
      bypasses.add("UDP on " + port.name());
    }
  }

  private static String resolveUnixPath(Notification call, byte[] rawAddress) throws IOException {
    String path = RawAddress.parseUnixPath(rawAddress);
    return path.isEmpty() || path.startsWith("@")
        ? path
        : Files.readSymbolicLink(call.getProcessFile("cwd")).resolve(path).normalize().toString();
  }

  private void handleBind(int node, Notification call, CallerSocket socket) throws IOException {
    byte[] rawAddress = readAddress(call);
    InetSocketAddress address = RawAddress.parseInetAddress(rawAddress);
    String path = resolveUnixPath(call, rawAddress);
    if (!path.isEmpty()) {
      nodesByUnixPath.put(path, node);
    }
    if (address == null || socket.isStream()) {
      socket.continueCall();
    } else if (address.getPort() != 0) {
      addUdpPort(node, address);
      socket.continueCall();
    } else {
      // Only the result shows which port the kernel chooses.
      int errno = socket.bindSocket(rawAddress);
      InetSocketAddress bound = RawAddress.parseInetAddress(socket.getLocalAddress());
      if (errno == 0 && bound != null) {
        udpPortsByAddress.put(normalizeWildcard(bound), new Port(node, UNNAMED_PORT, true));
      }
      socket.completeCall(errno);
    }
  }

  private void addUdpPort(int node, InetSocketAddress address) {
    Port known = findPort(portsByAddress, address);
    if (known != null) {
      bypasses.add("UDP on " + known.name());
    }
    udpPortsByAddress.put(
        normalizeWildcard(address),
        new Port(node, known == null ? UNNAMED_PORT : known.name(), true));
  }

  private static InetSocketAddress normalizeWildcard(InetSocketAddress address) {
    return address.getAddress().isAnyLocalAddress()
        ? new InetSocketAddress(address.getPort())
        : address;
  }

  private void handleListen(int node, CallerSocket socket) throws IOException {
    byte[] rawAddress = socket.getLocalAddress();
    InetSocketAddress address = RawAddress.parseInetAddress(rawAddress);
    if (address != null) {
      InetSocketAddress wildcard = new InetSocketAddress(address.getPort());
      Port declared = portsByAddress.get(wildcard);
      boolean isDeclared = declared != null && declared.node() == node;
      portsByAddress.merge(
          isDeclared || address.getAddress().isAnyLocalAddress() ? wildcard : address,
          new Port(node, UNNAMED_PORT, true),
          (known, added) -> known.node() == node ? new Port(node, known.name(), true) : added);
    }
    socket.continueCall();
  }

  private void handleConnect(int node, Notification call, CallerSocket socket) throws IOException {
    byte[] rawAddress = readAddress(call);
    InetSocketAddress address = RawAddress.parseInetAddress(rawAddress);
    Port port = findPort(portsByAddress, address);
    checkUnixDestination(node, call, rawAddress);
    if (!socket.isStream()) {
      checkUdpDestination(node, address);
    }
    if (address == null
        || port == null
        || port.node() == node
        || !socket.isStream()
        || !isLocal(address.getAddress())) {
      socket.continueCall();
    } else if (!port.isListening()) {
      socket.completeCall(ECONNREFUSED);
    } else if (address.getAddress() instanceof Inet6Address) {
      bypasses.add("IPv6 to " + port.name());
      socket.continueCall();
    } else {
      InetSocketAddress proxy = proxyFactory.openProxy(node, port.node(), address);
      destinationsByProxy.put(proxy, address);
      redirectedPorts.add(port.name());
      socket.completeCall(socket.connectSocket(RawAddress.formatAddress(proxy, rawAddress)));
    }
  }

  private void handleGetPeerName(Notification call, CallerSocket socket) throws IOException {
    byte[] rawAddress = socket.getPeerAddress();
    InetSocketAddress peer = RawAddress.parseInetAddress(rawAddress);
    InetSocketAddress destination = peer == null ? null : destinationsByProxy.get(peer);
    if (destination == null) {
      socket.continueCall();
      return;
    }
    byte[] result = RawAddress.formatAddress(destination, rawAddress);
    ByteBuffer size =
        ByteBuffer.wrap(call.readMemory(call.getArgument(2), Integer.BYTES))
            .order(ByteOrder.nativeOrder());
    call.writeMemory(
        call.getArgument(1), Arrays.copyOf(result, Math.min(result.length, size.getInt(0))));
    call.writeMemory(call.getArgument(2), size.putInt(0, result.length).array());
    socket.completeCall(0);
  }

  /** Nodes may listen on the same port of different loopback addresses. */
  private static @Nullable Port findPort(
      Map<InetSocketAddress, Port> portsByAddress, @Nullable InetSocketAddress address) {
    if (address == null) {
      return null;
    }
    // A connection to the wildcard address reaches the loopback address.
    InetAddress host =
        address.getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : address.getAddress();
    Port port = portsByAddress.get(new InetSocketAddress(host, address.getPort()));
    return port != null ? port : portsByAddress.get(new InetSocketAddress(address.getPort()));
  }

  private static byte[] readAddress(Notification call) throws IOException {
    return readAddress(call, call.getArgument(1), (int) call.getArgument(2));
  }

  private static byte[] readAddress(Notification call, long pointer, int size) throws IOException {
    return pointer == 0 || size <= 0 || size > CallerSocket.MAX_ADDRESS_SIZE
        ? new byte[0]
        : call.readMemory(pointer, size);
  }

  private static boolean isLocal(InetAddress address) throws IOException {
    return address.isLoopbackAddress()
        || address.isAnyLocalAddress()
        || NetworkInterface.getByInetAddress(address) != null;
  }
}
