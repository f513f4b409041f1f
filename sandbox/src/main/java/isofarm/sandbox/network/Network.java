package isofarm.sandbox.network;

import isofarm.sandbox.schedule.Choices;
import isofarm.sandbox.time.VirtualClock;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The addresses and links of an instance. */
public final class Network {
  /** The node number of the caller's own sockets. */
  public static final int CLIENT_NODE = 0;

  final Bindings bindings = new Bindings();
  final VirtualClock clock;

  /** The ends of the TCP connections between two different nodes, until they are closed. */
  final Set<StreamSocket> linkedSockets = new LinkedHashSet<>();

  private final Choices choices;
  private final Map<Long, Link> links = new HashMap<>();

  /** By node number, what observes each message to another node or to a client. */
  private final Map<Integer, Runnable> sendListeners = new HashMap<>();

  public Network(VirtualClock clock, Choices choices) {
    this.clock = clock;
    this.choices = choices;
  }

  public void setSendListener(int nodeNumber, Runnable listener) {
    sendListeners.put(nodeNumber, listener);
  }

  void recordMessage(int source, int destination) {
    Runnable listener = sendListeners.get(source);
    if (listener != null && source != destination) {
      listener.run();
    }
  }

  /** Returns the TCP ports that were connected to but never bound, which the host may serve. */
  public List<Integer> listExternalPorts() {
    return bindings.listExternalPorts();
  }

  public Link getLink(int source, int destination) {
    return links.computeIfAbsent(
        (long) source << 32 | destination,
        key -> new Link(this, source, destination, choices.createSource(key)));
  }

  /** Returns null if the packets of {@code sender} to node {@code destination} arrive at once. */
  @Nullable Link findLink(Socket sender, int destination) {
    int source = sender.nodeNumber;
    return sender.family == Address.AF_UNIX
            || source == destination
            || source == CLIENT_NODE
            || destination == CLIENT_NODE
        ? null
        : getLink(source, destination);
  }
}
