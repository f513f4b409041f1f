package isofarm.standin.replicated;

import isofarm.standin.engine.Bug;
import isofarm.standin.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A node's engine with its TCP transport. The node sends on the connections that it opens, and
 * receives on those that it accepts. Each channel's attachment in the selector is its handler.
 */
public final class PeerNetwork implements Transport, Runnable {
  /** This node's number, its listening port, and the addresses of all nodes in order. */
  public record Membership(int node, int peerPort, List<InetSocketAddress> addresses) {}

  private final List<InetSocketAddress> addresses;
  private final Selector selector;
  private final ServerSocketChannel listener;
  private final ReplicatedEngine engine;
  private final Map<Integer, PeerConnection> connections = new HashMap<>();

  /** The nodes dialed during this tick. Each is dialed at most once in a tick. */
  private final Set<Integer> dialedNodes = new HashSet<>();

  public PeerNetwork(
      Membership membership, Election election, Set<Bug> bugs, Disk disk, Selector selector)
      throws IOException {
    this.addresses = membership.addresses();
    this.selector = selector;
    engine =
        new ReplicatedEngine(membership.node(), election, bugs, disk, this, new SplittableRandom());
    listener = ServerSocketChannel.open();
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), membership.peerPort()));
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, this);
  }

  public ReplicatedEngine getEngine() {
    return engine;
  }

  public void advanceTick() {
    dialedNodes.clear();
    engine.advanceTick();
  }

  /** Accepts a connection. */
  @Override
  public void run() {
    try {
      SocketChannel channel = listener.accept();
      if (channel != null) {
        channel.configureBlocking(false);
        new PeerConnection(this, channel, selector);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deliverMessage(byte[] message) {
    engine.receiveMessage(message);
  }

  @Override
  public void sendMessage(int node, byte[] message) {
    PeerConnection connection = connections.get(node);
    if (connection != null && connection.isOpen()) {
      connection.sendMessage(message);
    } else if (dialedNodes.add(node)) {
      dialNode(node, message);
    }
  }

  private void dialNode(int node, byte[] firstMessage) {
    try {
      SocketChannel channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.connect(addresses.get(node - 1));
      PeerConnection connection = new PeerConnection(this, channel, selector);
      connections.put(node, connection);
      connection.sendMessage(firstMessage);
    } catch (IOException e) {
      // A failed connect closes its channel. The message is lost, as any message may be.
      connections.remove(node);
    }
  }
}
