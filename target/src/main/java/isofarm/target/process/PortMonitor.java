package isofarm.target.process;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/** Looks for listeners of other programs on the ports of a starting node, without binding them. */
final class PortMonitor {
  private final Set<Integer> unboundPorts;
  private final Predicate<Set<String>> ownsSocket;
  private final Map<Integer, String> unownedSocketsByPort = new HashMap<>();

  /** {@code ownsSocket} tests link targets, as {@link SocketTable#isOpenIn} does. */
  PortMonitor(Collection<Integer> ports, Predicate<Set<String>> ownsSocket) {
    unboundPorts = new HashSet<>(ports);
    this.ownsSocket = ownsSocket;
  }

  boolean hasUnboundPort() {
    return !unboundPorts.isEmpty();
  }

  /**
   * Returns whether two calls have found the same listener outside the node. One call can find the
   * node's own without an owner, while a crashing process releases it.
   */
  boolean pollForeignListener() {
    for (int port : List.copyOf(unboundPorts)) {
      OptionalLong inode = SocketDiagnostics.findInode(port, 0);
      if (inode.isPresent()) {
        String socket = "socket:[" + inode.getAsLong() + "]";
        if (ownsSocket.test(Set.of(socket))) {
          unboundPorts.remove(port);
        } else if (socket.equals(unownedSocketsByPort.put(port, socket))) {
          return true;
        }
      }
    }
    return false;
  }
}
