package isofarm.target.process;

import isofarm.target.network.ConnectionRedirector;
import isofarm.target.network.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Supplies the addresses by which nodes know each other, and opens the proxies between them. A
 * command names either the proxies, or the real ports, whose connections are then redirected.
 */
final class PeerAddresses implements AutoCloseable {
  private static final int LISTEN_BACKLOG = 1024;

  private record Route(int from, int to, InetSocketAddress destination) {}

  private final List<TargetProcess> processes;
  private final List<String> names;
  private final Network network;
  private final Map<Route, PortReservation> reservations = new HashMap<>();
  private final ConnectionRedirector redirector = new ConnectionRedirector(this::openProxy);

  /** {@code names} are all placeholders of the command. */
  PeerAddresses(List<TargetProcess> processes, List<String> names) throws IOException {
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

  /** Returns whether {@code name} stands for the real ports of other nodes. */
  static boolean isRealPortName(String name) {
    return name.matches("addresses:.*|port:.*:.*|client_port:\\d+");
  }

  /** Returns the value of a placeholder for which {@link #isRealPortName} holds. */
  static String resolveRealPortName(String name, List<TargetProcess> processes) throws IOException {
    String[] parts = name.split(":", -1);
    if (parts[0].equals("client_port")) {
      TargetProcess process = processes.get(Integer.parseInt(parts[1]) - 1);
      return Integer.toString(process.reserveAddress("port").getPort());
    }
    List<String> ports = new ArrayList<>();
    for (TargetProcess process : processes) {
      ports.add(Integer.toString(process.reserveAddress("port:" + parts[1]).getPort()));
    }
    return parts.length == 2
        ? "127.0.0.1:" + String.join(",127.0.0.1:", ports)
        : ports.get(Integer.parseInt(parts[2]) - 1);
  }

  /** Reserves the ports of all nodes, and declares them to the redirector. */
  void declarePorts() throws IOException {
    for (String name : names) {
      for (int node = 1; name.matches("port(:[^:]*)?") && node <= processes.size(); node++) {
        int port = processes.get(node - 1).reserveAddress(name).getPort();
        redirector.declarePort(node, port, "{" + name + "}");
      }
    }
  }

  ConnectionRedirector getRedirector() {
    return redirector;
  }

  Network getNetwork() {
    return network;
  }

  /** Returns the value of the proxy placeholder {@code name} in the command of {@code node}. */
  String resolveProxyName(String name, int node) throws IOException {
    String[] parts = name.split(":", -1);
    // A node that advertises an address is known to every peer by that address.
    int from = names.contains("proxy:" + parts[1]) ? Network.UNKNOWN_NODE : node;
    if (parts[0].equals("proxy")) {
      return resolveProxy(parts[1], from, parts.length == 2 ? node : Integer.parseInt(parts[2]));
    }
    List<String> addresses = new ArrayList<>();
    for (int to = 1; to <= processes.size(); to++) {
      addresses.add(resolveProxy(parts[1], from, to));
    }
    return String.join(",", addresses);
  }

  private String resolveProxy(String portName, int from, int to) throws IOException {
    InetSocketAddress destination = processes.get(to - 1).reserveAddress("port:" + portName);
    return "127.0.0.1:" + openProxy(from, to, destination).getPort();
  }

  /** The supervisors of all nodes call this. */
  private synchronized InetSocketAddress openProxy(int from, int to, InetSocketAddress destination)
      throws IOException {
    Route route = new Route(from, to, destination);
    PortReservation reservation = reservations.get(route);
    if (reservation == null) {
      PortReservation.Listener listener = PortReservation.openListener(LISTEN_BACKLOG);
      reservation = listener.reservation();
      reservations.put(route, reservation);
      network.addProxy(listener.channel(), from, to, destination);
    }
    return new InetSocketAddress(PortReservation.LOOPBACK, reservation.port());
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
  public synchronized void close() throws IOException {
    network.close();
    for (PortReservation reservation : reservations.values()) {
      reservation.close();
    }
  }
}
