package isofarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import isofarm.api.ApiError;
import isofarm.api.ErrorCode;
import isofarm.api.ReplicaAccess;
import isofarm.base.Json;
import isofarm.base.TimeSource;
import isofarm.replication.BlobHash;
import isofarm.replication.tls.CertificateAuthority;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real transfers over TLS, against a replica whose chunks can be refused. */
@Timeout(120)
class BundleTransferTest {
  private static final String HASH = "0123";
  private static final int FRAME_BYTES = 100_000;

  @TempDir Path directory;
  private final PeerTracker tracker = new PeerTracker(TimeSource.SYSTEM);
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final AtomicInteger remainingRangeCount = new AtomicInteger(Integer.MAX_VALUE);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private Path source;
  private ChunkIndex index;
  private ReplicaAccess access;

  @BeforeEach
  void startReplica() throws IOException {
    source = writeFrames("source", IntStream.range(0, 100));
    index = ChunkIndex.computeIndex(source, BlobHash.createDigest());
    TlsFiles tls =
        CertificateAuthority.openAuthority(directory)
            .issueCertificate(directory, "r1", List.of("127.0.0.1"));
    HttpsServer replica =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    replica.setHttpsConfigurator(new HttpsConfigurator(tls.loadContext()));
    replica.setExecutor(threads);
    replica.createContext("/", this::answerRequest);
    replica.start();
    resources.add(() -> replica.stop(0));
    access =
        new ReplicaAccess(
            List.of(URI.create("https://127.0.0.1:" + replica.getAddress().getPort())),
            "Bearer token",
            TlsFiles.loadClientContext(tls.authorityCertificate()).getSocketFactory());
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    threads.shutdownNow();
  }

  private Path writeFrames(String name, IntStream seeds) throws IOException {
    try (OutputStream output = Files.newOutputStream(directory.resolve(name))) {
      for (int seed : seeds.toArray()) {
        byte[] frame = new byte[FRAME_BYTES];
        new Random(seed).nextBytes(frame);
        ByteBuffer.wrap(frame).putInt(0x28B52FFD);
        output.write(frame);
      }
    }
    return directory.resolve(name);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String name = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
    int status = 200;
    byte[] reply;
    if (name.equals("index")) {
      reply = index.encodeIndex();
    } else if (name.equals("peers")) {
      Peer sender = Json.MAPPER.readValue(exchange.getRequestBody(), PeerRequest.class).sender();
      reply = Json.MAPPER.writeValueAsBytes(tracker.announcePeer(HASH, sender));
    } else if (remainingRangeCount.getAndDecrement() > 0) {
      ChunkRange range = ChunkRange.parseRange(name, index);
      reply =
          Arrays.copyOfRange(
              Files.readAllBytes(source), range.start() * FRAME_BYTES, range.end() * FRAME_BYTES);
    } else {
      status = 429;
      reply = Json.MAPPER.writeValueAsBytes(new ApiError(ErrorCode.OVERLOADED, "refused", null));
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, reply.length);
      exchange.getResponseBody().write(reply);
    }
  }

  private Future<TransferTotals> startDownload(String name, int port, StoredArchive... bases) {
    BundleTransfer transfer = new BundleTransfer(() -> access, port);
    resources.add(transfer);
    return threads.submit(
        () -> {
          Path file = directory.resolve(name);
          TransferTotals totals =
              transfer.downloadArchive(
                  HASH, directory.resolve(name + ".partial"), file, List.of(bases));
          assertThat(Files.mismatch(file, source)).isEqualTo(-1);
          return totals;
        });
  }

  private Peer downloadAsFirstPeer() throws Exception {
    startDownload("first", 0).get();
    remainingRangeCount.set(0);
    await().atMost(Duration.ofMinutes(1)).until(() -> !tracker.announcePeer(HASH, null).isEmpty());
    return tracker.announcePeer(HASH, null).get(0);
  }

  private ServerSocket listenSilently() throws IOException {
    ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    resources.add(socket);
    return socket;
  }

  @Test
  void workerThatCannotListenDownloadsFromItsPeer() throws Exception {
    downloadAsFirstPeer();

    TransferTotals totals = startDownload("second", listenSilently().getLocalPort()).get();

    assertThat(totals.replicaByteCount()).isZero();
    assertThat(totals.peerByteCount()).isEqualTo(Files.size(source));
    assertThat(tracker.announcePeer(HASH, null)).hasSize(1);
  }

  @Test
  void corruptAndSilentPeersCostOnlyTime() throws Exception {
    downloadAsFirstPeer();
    writeFrames("first", IntStream.range(100, 200));
    tracker.announcePeer(
        HASH, new Peer(URI.create("https://127.0.0.1:" + listenSilently().getLocalPort()), "", ""));
    Future<TransferTotals> download = startDownload("second", 0);
    await().atMost(Duration.ofMinutes(1)).until(() -> remainingRangeCount.get() < -4);
    remainingRangeCount.set(Integer.MAX_VALUE);

    assertThat(download.get().replicaByteCount()).isGreaterThanOrEqualTo(Files.size(source));
  }

  @Test
  void peerNeedsItsAccessKeyAndItsCertificate() throws Exception {
    Peer peer = downloadAsFirstPeer();
    Peer wrongKey = new Peer(peer.endpoint(), peer.certificateHash(), "wrong");
    Peer wrongCertificate = new Peer(peer.endpoint(), "wrong", peer.accessKey());

    assertThat(ChunkSource.forPeer(peer, HASH).fetchStoredChunks().cardinality()).isEqualTo(100);
    assertThatThrownBy(() -> ChunkSource.forPeer(wrongKey, HASH).openRange(new ChunkRange(0, 1)))
        .hasMessageContaining("status 401");
    assertThatThrownBy(() -> ChunkSource.forPeer(wrongCertificate, HASH).fetchStoredChunks())
        .isInstanceOf(SSLException.class);
    assertThatThrownBy(() -> ChunkSource.forPeer(peer, HASH).openRange(new ChunkRange(99, 101)))
        .hasMessageContaining("status 400");
  }

  @Test
  void downloadCopiesTheIntactChunksOfASimilarArchive() throws Exception {
    Path base = writeFrames("base", IntStream.range(-7, 97));
    StoredArchive stored =
        new StoredArchive(base, ChunkIndex.computeIndex(base, BlobHash.createDigest()));
    writeFrames("base", IntStream.range(-7, 97).map(seed -> seed == 50 ? -50 : seed));
    StoredArchive deleted = new StoredArchive(directory.resolve("deleted"), index);

    assertThat(startDownload("next", 0, deleted, stored).get().replicaByteCount())
        .isEqualTo(4 * FRAME_BYTES);
  }

  @Test
  void downloadResumesFromTheIntactChunksOfItsFile() throws Exception {
    writeFrames("resumed.partial", IntStream.range(0, 60).map(seed -> seed == 9 ? -9 : seed));

    assertThat(startDownload("resumed", 0).get().replicaByteCount()).isEqualTo(41 * FRAME_BYTES);
  }

  @Test
  void silentReplicaDoesNotBlockTheDownload() throws Exception {
    URI silent = URI.create("https://127.0.0.1:" + listenSilently().getLocalPort());
    access =
        new ReplicaAccess(
            List.of(silent, access.endpoints().get(0)), access.authorization(), access.sockets());

    assertThat(startDownload("copy", 0).get().replicaByteCount()).isEqualTo(Files.size(source));
  }
}
