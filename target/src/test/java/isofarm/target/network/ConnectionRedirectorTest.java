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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
      AF_INET # ('127.0.0.1', 0) # sendto(b'x', address)           # UDP on a port without a placeholder
      AF_INET # ('127.0.0.1', 0) # sendmsg([b'x'], [], 0, address) # UDP on a port without a placeholder
      AF_INET # ('127.0.0.1', 0) # connect(address)                # UDP on a port without a placeholder
      AF_UNIX # 'socket'         # sendto(b'x', address)           # the Unix socket
      """)
  void listsDatagramsOnlyBetweenNodes(String family, String address, String call, String expected)
      throws Exception {
    ConnectionRedirector redirector =
        new ConnectionRedirector((from, to, destination) -> destination);
    String creation = "from socket import *; channel = socket(" + family + ", SOCK_DGRAM); ";
    SupervisedScript server =
        startNode(
            redirector,
            1,
            creation
                + "channel.bind("
                + address
                + "); print(repr(channel.getsockname())); input()");
    try {
      String source = creation + "address = " + server.readLine() + "; channel." + call;
      for (int node = 1; node <= 2; node++) {
        assertThat(redirector.listBypasses()).isEmpty();
        new SupervisedScript(
                List.of(redirector.createHandler(node), redirector.createDatagramHandler(node)),
                directory,
                source)
            .awaitSuccess();
      }
      assertThat(redirector.listBypasses()).singleElement().asString().startsWith(expected);
    } finally {
      server.process.destroy();
    }
  }
}
