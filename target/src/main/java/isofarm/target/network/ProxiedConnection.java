package isofarm.target.network;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** A connection that one node, the client, opened to another. Only the proxy thread uses it. */
final class ProxiedConnection {
  private record End(int node, SelectionKey key, Pipe sent, Pipe received) {}

  private final End client;
  private final End server;
  private final SocketChannel serverChannel;
  private boolean isClientKilled;
  private boolean isServerKilled;

  /**
   * Registers both channels with {@code selector}. {@code serverChannel} may still be connecting.
   */
  ProxiedConnection(
      Selector selector,
      Link[][] links,
      int clientNode,
      SocketChannel clientChannel,
      int serverNode,
      SocketChannel serverChannel)
      throws IOException {
    this.serverChannel = serverChannel;
    Pipe requests = new Pipe(clientChannel, serverChannel, links[clientNode][serverNode]);
    Pipe responses = new Pipe(serverChannel, clientChannel, links[serverNode][clientNode]);
    client = new End(clientNode, registerChannel(selector, clientChannel), requests, responses);
    server = new End(serverNode, registerChannel(selector, serverChannel), responses, requests);
  }

  private SelectionKey registerChannel(Selector selector, SocketChannel channel)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    return channel.configureBlocking(false).register(selector, 0, this);
  }

  void serveKey(SelectionKey key, ByteBuffer readBuffer) {
    End end = key.equals(client.key()) ? client : server;
    try {
      if (key.isConnectable()) {
        serverChannel.finishConnect();
      } else if (key.isReadable()
          && end.sent().acceptsInput()
          && !end.sent().readMessage(readBuffer)) {
        end.received().discardMessages();
      }
      deliverMessages();
    } catch (IOException e) {
      abortConnection();
    }
  }

  /** Writes what no stall holds, and closes the connection once both directions have ended. */
  void deliverMessages() {
    if (serverChannel.isConnected()) {
      client.sent().deliverMessages();
      server.sent().deliverMessages();
    }
    if (client.sent().isFinished() && server.sent().isFinished()) {
      closeChannel((SocketChannel) client.key().channel(), isClientKilled);
      closeChannel(serverChannel, isServerKilled);
    } else {
      client.key().interestOps(getInterestOps(client));
      server
          .key()
          .interestOps(
              serverChannel.isConnected() ? getInterestOps(server) : SelectionKey.OP_CONNECT);
    }
  }

  private static int getInterestOps(End end) {
    return (end.sent().acceptsInput() ? SelectionKey.OP_READ : 0)
        | (end.received().hasDeliverableMessage() ? SelectionKey.OP_WRITE : 0);
  }

  /** Discards the messages to {@code node}. Those that it sent stay in flight. */
  void acceptKill(int node) {
    if (client.node() == node) {
      isClientKilled = true;
      client.received().discardMessages();
    }
    if (server.node() == node) {
      isServerKilled = true;
      server.received().discardMessages();
    }
    deliverMessages();
  }

  /** Returns whether {@code from} opened this connection to {@code to}, or has answered on it. */
  boolean usesLink(int from, int to) {
    return (client.node() == from && server.node() == to)
        || (server.node() == from && client.node() == to && server.sent().hasCarriedMessage());
  }

  void abortConnection() {
    closeChannel((SocketChannel) client.key().channel(), true);
    closeChannel(serverChannel, true);
  }

  /** With {@code sendsReset}, the peer gets RST and keeps no TIME_WAIT socket on its port. */
  static void closeChannel(SocketChannel channel, boolean sendsReset) {
    try (channel) {
      if (sendsReset) {
        channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      }
    } catch (IOException e) {
      // The channel is closed already.
    }
  }
}
