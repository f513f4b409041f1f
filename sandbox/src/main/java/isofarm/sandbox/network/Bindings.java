package isofarm.sandbox.network;

import static isofarm.sandbox.linux.Errno.EADDRINUSE;
import static isofarm.sandbox.linux.Errno.EADDRNOTAVAIL;

import isofarm.sandbox.linux.ErrnoException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The sockets that are bound to each port and Unix address. There is no TIME_WAIT state. */
final class Bindings {
  private static final int MIN_EPHEMERAL_PORT = 32768;
  private static final int MAX_EPHEMERAL_PORT = 60999;

  /** {@code name} is a port or the identity of a Unix address. */
  private record Key(boolean isStream, Object name) {
    static Key createKey(Socket socket, Address address) {
      return new Key(
          socket instanceof StreamSocket,
          address instanceof Address.Inet inet
              ? (Object) inet.port()
              : ((Address.Unix) address).identity());
    }
  }

  private final Map<Key, List<Socket>> sockets = new HashMap<>();

  /** Outlives the sockets, so that a stalled link also holds packets to a node that is down. */
  private final Map<Key, Integer> lastNodeNumbers = new HashMap<>();

  /** The TCP ports that have refused a connection. */
  private final Set<Integer> refusedPorts = new TreeSet<>();

  private int lastEphemeralPort = MAX_EPHEMERAL_PORT;

  int allocatePort(Socket socket) {
    for (int count = MIN_EPHEMERAL_PORT; count <= MAX_EPHEMERAL_PORT; count++) {
      lastEphemeralPort =
          lastEphemeralPort == MAX_EPHEMERAL_PORT ? MIN_EPHEMERAL_PORT : lastEphemeralPort + 1;
      if (!sockets.containsKey(new Key(socket instanceof StreamSocket, lastEphemeralPort))) {
        return lastEphemeralPort;
      }
    }
    throw new ErrnoException(EADDRINUSE);
  }

  int addSocket(Socket socket, Address requestedAddress) {
    Address address = requestedAddress;
    if (address instanceof Address.Inet inet) {
      if (!inet.isLocal()) {
        return -EADDRNOTAVAIL;
      }
      address = inet.port() == 0 ? inet.withPort(allocatePort(socket)) : inet;
    }
    if (hasConflict(socket, address)) {
      return -EADDRINUSE;
    }
    socket.localAddress = address;
    Key key = Key.createKey(socket, address);
    sockets.computeIfAbsent(key, unused -> new ArrayList<>()).add(socket);
    lastNodeNumbers.put(key, socket.nodeNumber);
    return 0;
  }

  void removeSocket(Socket socket) {
    sockets.computeIfPresent(
        Key.createKey(socket, socket.localAddress),
        (key, list) -> list.remove(socket) && list.isEmpty() ? null : list);
  }

  boolean hasConflict(Socket socket, Address address) {
    for (Socket other : getSockets(socket, address)) {
      boolean mayShare =
          (socket.reusesPort && other.reusesPort)
              || (socket.reusesAddress
                  && other.reusesAddress
                  && !(other instanceof StreamSocket && other.isReceiving()));
      if (other != socket
          && !mayShare
          && (coversAddress(other, other.localAddress, address)
              || coversAddress(socket, address, other.localAddress))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the socket that receives what {@code sender} sends to {@code address}. */
  @Nullable Socket findReceiver(Socket sender, Address address) {
    Socket receiver = null;
    for (Socket socket : getSockets(sender, address)) {
      if (socket.isReceiving()
          && coversAddress(socket, socket.localAddress, address)
          && (receiver == null || socket.localAddress.equals(address))) {
        receiver = socket;
      }
    }
    return receiver;
  }

  /** Returns the node to which {@code sender}'s packets for {@code address} travel. */
  int getNodeNumber(Socket sender, Address address) {
    Socket receiver = findReceiver(sender, address);
    return receiver != null
        ? receiver.nodeNumber
        : lastNodeNumbers.getOrDefault(Key.createKey(sender, address), sender.nodeNumber);
  }

  void recordRefusedConnection(Address address) {
    if (address instanceof Address.Inet inet) {
      refusedPorts.add(inet.port());
    }
  }

  List<Integer> listExternalPorts() {
    return refusedPorts.stream()
        .filter(port -> !lastNodeNumbers.containsKey(new Key(true, port)))
        .toList();
  }

  private List<Socket> getSockets(Socket socket, Address address) {
    return sockets.getOrDefault(Key.createKey(socket, address), List.of());
  }

  private static boolean coversAddress(Socket socket, Address boundAddress, Address address) {
    if (!(boundAddress instanceof Address.Inet bound && address instanceof Address.Inet inet)) {
      return true;
    } else if (!bound.isWildcard()) {
      return bound.equals(inet);
    }
    return bound.isIpv4() ? inet.isIpv4() : !(inet.isIpv4() && socket.isIpv6Only);
  }
}
