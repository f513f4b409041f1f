package isofarm.transfer;

import isofarm.api.ReplicaAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The downloads of one worker, and its server for its peers. Thread-safe. */
public final class BundleTransfer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BundleTransfer.class);
  private static final ThreadFactory THREAD_FACTORY =
      task -> {
        Thread thread = new Thread(task, "bundle-transfer");
        thread.setDaemon(true);
        return thread;
      };

  private final Supplier<ReplicaAccess> replicas;
  private final @Nullable Integer port;
  private final ExecutorService threads = Executors.newCachedThreadPool(THREAD_FACTORY);
  private @Nullable ChunkServer server;

  /**
   * Creates a transfer that listens from its first large download on.
   *
   * @param port the server's port, or 0 for any; null to use only the replicas
   */
  public BundleTransfer(Supplier<ReplicaAccess> replicas, @Nullable Integer port) {
    this.replicas = replicas;
    this.port = port;
  }

  /**
   * Downloads an archive, however long an outage lasts. The caller verifies the hash of the whole.
   *
   * @param partialFile holds the chunks so far, from which a later call resumes
   * @param file the name that the complete archive gets
   * @param bases the archives from which equal chunks are copied
   * @throws ApiException if the cluster refuses the token, or lacks the bundle
   */
  public TransferTotals downloadArchive(
      String hash, Path partialFile, Path file, List<StoredArchive> bases)
      throws IOException, InterruptedException {
    BundleDownload download = new BundleDownload(hash, replicas, threads);
    TransferTotals totals;
    try (PartialArchive partial = new PartialArchive(partialFile, download.awaitIndex())) {
      partial.recoverChunks();
      for (StoredArchive base : bases) {
        partial.copyChunks(base);
      }
      // Without TLS, every replica is on loopback, and so is every peer.
      if (port != null
          && replicas.get().sockets() != null
          && partial.getIndex().countChunks() > ChunkIndex.MAX_RANGE_LENGTH) {
        download.startPeerExchange(offerArchive(hash, partialFile, partial, port));
      }
      totals = download.fillArchive(partial);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      download.stopThreads();
    }
    moveArchive(hash, partialFile, file);
    return totals;
  }

  /** Returns null if this worker cannot listen. */
  private synchronized @Nullable Peer offerArchive(
      String hash, Path file, PartialArchive partial, int serverPort) {
    try {
      if (server == null) {
        server =
            new ChunkServer(new InetSocketAddress(findLocalAddress(), serverPort), THREAD_FACTORY);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot serve bundles to other workers on port {}: {}", serverPort, e.toString());
      return null;
    }
    server.offerArchive(
        hash, new StoredArchive(file, partial.getIndex()), partial.getSchedule()::listStoredChunks);
    return server.describeSelf();
  }

  private synchronized void moveArchive(String hash, Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    if (server != null) {
      server.relocateArchive(hash, target);
    }
  }

  /** Returns the source address of the route to a replica. Connecting sends no datagram. */
  private InetAddress findLocalAddress() throws IOException {
    for (URI endpoint : replicas.get().endpoints()) {
      InetSocketAddress address =
          new InetSocketAddress(endpoint.getHost(), Math.max(1, endpoint.getPort()));
      if (!address.isUnresolved()) {
        try (DatagramSocket socket = new DatagramSocket()) {
          socket.connect(address);
          return socket.getLocalAddress();
        }
      }
    }
    throw new UnknownHostException("no replica's host name resolves");
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
    if (server != null) {
      server.close();
    }
  }
}
