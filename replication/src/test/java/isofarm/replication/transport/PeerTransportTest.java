package isofarm.replication.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.Peer;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.tls.CertificateAuthority;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path root;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
  private TlsFiles tls;
  private Peer peer;
  private PeerServer server;

  @BeforeEach
  void startServer() throws IOException {
    tls = new GroupFiles(root).getTls();
    peer = GroupFiles.allocatePeers(List.of("a")).get(0);
    server = createServer(tls);
  }

  @AfterEach
  void stopServer() {
    testEnd.complete(null);
    server.close();
  }

  @Test
  void pooledConnectionIsReplacedAfterARestart() throws IOException {
    try (PeerClient client = new PeerClient(tls.loadContext())) {
      assertThat(requestCounter(client, peer)).isEqualTo(1);
      server.close();
      server = createServer(tls);
      assertThat(requestCounter(client, peer)).isEqualTo(2);
    }
  }

  @Test
  void clientWithoutACertificateIsRefused() throws IOException {
    assertRefused(TlsFiles.loadClientContext(tls.authorityCertificate()), peer);
  }

  @Test
  void certificateOfAnotherClusterIsRefused() throws IOException {
    TlsFiles other = new GroupFiles(root.resolve("other")).getTls();

    assertRefused(
        new TlsFiles(tls.authorityCertificate(), other.certificate(), other.privateKey())
            .loadContext(),
        peer);
  }

  @Test
  void serverWithACertificateForAnotherHostIsRefused() throws IOException {
    server.close();
    server =
        createServer(
            CertificateAuthority.openAuthority(root.resolve("tls"))
                .issueCertificate(root, "other", List.of("other.example")));

    assertRefused(tls.loadContext(), peer);
  }

  @Test
  void requestForAnotherReplicaIsRefused() throws IOException {
    assertRefused(tls.loadContext(), new Peer("b", peer.host(), peer.port()));
  }

  @Test
  void writeToAPeerThatDoesNotReadTimesOutAndBlocksNoOtherRequest() throws IOException {
    try (PeerClient client = new PeerClient(tls.loadContext())) {
      PeerClient.Exchange<Integer> upload =
          connection -> {
            connection.getOutput().write(new byte[32 << 20]);
            return connection.flushAndGetInput().readInt();
          };

      assertThatThrownBy(
              () -> client.callPeer(peer, PeerMethod.STORE_BLOBS, Duration.ofMillis(300), upload))
          .isInstanceOf(IOException.class);
      assertThat(requestCounter(client, peer)).isEqualTo(1);
    }
  }

  @Test
  void keyFilesAreReadableOnlyByTheirOwner() throws IOException {
    for (Path key : List.of(tls.privateKey(), root.resolve("tls/ca.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
          .isEqualTo("rw-------");
    }
  }

  private PeerServer createServer(TlsFiles serverTls) throws IOException {
    return new PeerServer(
        peer.id(),
        new InetSocketAddress(peer.host(), peer.port()),
        serverTls.loadContext(),
        (method, connection) -> {
          if (method == PeerMethod.STORE_BLOBS) {
            testEnd.join();
          }
          connection.getOutput().writeInt(requestCount.incrementAndGet());
        });
  }

  private void assertRefused(SSLContext context, Peer recipient) {
    try (PeerClient client = new PeerClient(context)) {
      assertThatThrownBy(() -> requestCounter(client, recipient)).isInstanceOf(IOException.class);
    }
    assertThat(requestCount).hasValue(0);
  }

  private static int requestCounter(PeerClient client, Peer recipient) throws IOException {
    return client.callPeer(
        recipient,
        PeerMethod.GET_REPORT,
        TIMEOUT,
        connection -> connection.flushAndGetInput().readInt());
  }
}
