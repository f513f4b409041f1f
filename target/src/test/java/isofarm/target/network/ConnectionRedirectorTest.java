package isofarm.target.network;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.target.syscall.SupervisedScript;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionRedirectorTest {
  @TempDir private Path directory;

  private SupervisedScript startNode(ConnectionRedirector redirector, int node, String statements)
      throws IOException {
    return new SupervisedScript(
        redirector.createHandler(node),
        directory,
        "from socket import *; import os; " + statements);
  }

  @Test
  void redirectsConnectionsOfOtherNodesAndListsOtherChannels() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<List<Integer>> routes = new CopyOnWriteArrayList<>();
      ConnectionRedirector redirector =
          new ConnectionRedirector(
              (from, to, destination) -> {
                routes.add(List.of(from, to, destination.getPort()));
                return (InetSocketAddress) proxy.getLocalSocketAddress();
              });
      SupervisedScript server =
          startNode(
              redirector,
              1,
              """
              tcp = create_server(('127.0.0.1', 0))
              unix = create_server(os.getcwd() + '/socket', family=AF_UNIX)
              create_connection(tcp.getsockname())
              udp = socket(type=SOCK_DGRAM)
              udp.bind(tcp.getsockname())
              print(tcp.getsockname()[1])
              input()
              """);
      try {
        int port = Integer.parseInt(server.readLine());
        startNode(
                redirector,
                2,
                """
                address = ('127.0.0.1', %d)
                own = create_server(('127.0.0.2', address[1]))
                create_connection(own.getsockname())
                connection = create_connection(address)
                assert connection.getpeername() == address
                connection.send(b'x')
                socket(AF_UNIX).connect(os.getcwd() + '/socket')
                """
                    .formatted(port))
            .awaitSuccess();
        assertThat(routes).containsExactly(List.of(2, 1, port));
        try (Socket connection = proxy.accept()) {
          assertThat(connection.getInputStream()).hasContent("x");
        }
        assertThat(redirector.listBypasses())
            .containsExactly(
                "UDP on a port without a placeholder",
                "the Unix socket " + directory.toRealPath().resolve("socket"));
      } finally {
        server.process.destroy();
      }
    }
  }
}
