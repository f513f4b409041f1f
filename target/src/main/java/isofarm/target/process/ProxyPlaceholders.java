package isofarm.target.process;

import isofarm.target.network.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Opens the proxies that the placeholders of a command name, and supplies their addresses. */
final class ProxyPlaceholders implements AutoCloseable {
  private static final int LISTEN_BACKLOG = 1024;

  private record Route(String portName, int from, int to) {}

  private final List<TargetProcess> processes;
  private final List<String> names;
  private final Network network;
  private final Map<Route, PortReservation> reservations = new HashMap<>();

  /** {@code names} are all placeholders of the command. */
  ProxyPlaceholders(List<TargetProcess> processes, List<String> names) throws IOException {
    this.names = names;
    this.processes = processes;
    network =
        new Network(
            processes.size(),
            (clientPort, proxyPort) -> findSourceNode(processes, clientPort, proxyPort));
  }

  static boolean isProxyName(String name) {
    return name.startsWith("proxy:") || name.startsWith("proxies:");
  }

  Network getNetwork() {
    return network;
  }

  /** Returns the value of the proxy placeholder {@code name} in the command of {@code node}. */
  String resolveName(String name, int node) throws IOException {
    String[] parts = name.split(":", -1);
    // A node that advertises an address is known to every peer by that address.
    int from = names.contains("proxy:" + parts[1]) ? Network.UNKNOWN_NODE : node;
    if (parts[0].equals("proxy")) {
      return openProxy(
          new Route(parts[1], from, parts.length == 2 ? node : Integer.parseInt(parts[2])));
    }
    List<String> addresses = new ArrayList<>();
    for (int to = 1; to <= processes.size(); to++) {
      addresses.add(openProxy(new Route(parts[1], from, to)));
    }
    return String.join(",", addresses);
  }

  private String openProxy(Route route) throws IOException {
    PortReservation reservation = reservations.get(route);
    if (reservation == null) {
      InetSocketAddress destination =
          processes.get(route.to() - 1).reserveAddress("port:" + route.portName());
      PortReservation.Listener listener = PortReservation.openListener(LISTEN_BACKLOG);
      reservation = listener.reservation();
      reservations.put(route, reservation);
      network.addProxy(listener.channel(), route.from(), route.to(), destination);
    }
    return "127.0.0.1:" + reservation.port();
  }

  /**
   * The second pass finds new processes, and rows that a changing socket table hid from the first.
   */
  private static int findSourceNode(List<TargetProcess> processes, int clientPort, int proxyPort) {
    for (int pass = 0; pass < 2; pass++) {
      Set<String> sockets = SocketTable.findConnection(clientPort, proxyPort);
      for (int node = 1; node <= processes.size() && !sockets.isEmpty(); node++) {
        TargetProcess process = processes.get(node - 1);
        List<ProcessStatus> members =
            pass == 0 ? process.getKnownProcesses() : process.listProcesses();
        if (members.stream().anyMatch(member -> SocketTable.isOpenIn(member.pid(), sockets))) {
          return node;
        }
      }
    }
    return Network.UNKNOWN_NODE;
  }

  @Override
  public void close() throws IOException {
    network.close();
    for (PortReservation reservation : reservations.values()) {
      reservation.close();
    }
  }
}
