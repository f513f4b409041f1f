package isofarm.replication.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.Replica;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaStatus;
import isofarm.replication.ReplicaTuning;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.fixture.GroupFiles;
import isofarm.replication.fixture.LedgerApplication;
import isofarm.replication.server.RaftReplica;
import isofarm.replication.tls.TlsFiles;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/**
 * A replica process whose own clients send it writes, blobs and reads whatever its role, and print
 * each success for {@link ClientRecord}. Times are {@link System#nanoTime}, which processes on one
 * machine share. The line {@code dump} on standard input prints the ledger; the end of input stops
 * the replica cleanly.
 */
final class LoadedReplica {
  private static final int WRITER_COUNT = 8;
  private static final ReplicaTuning TUNING =
      new ReplicaTuning(
          Duration.ofMillis(500), 300, Duration.ofSeconds(2), Duration.ofSeconds(7), 0);

  private final LedgerApplication application = new LedgerApplication();
  private final ReplicaConfig config;
  private final Replica replica;
  private boolean wasOpen;
  private final long processStartNanos = System.nanoTime();

  private LoadedReplica(ReplicaConfig config) throws IOException {
    this.config = config;
    this.replica = RaftReplica.startReplica(config, application);
  }

  /** Takes the id, the data directory, the three PEM files, and {@code ID=PORT} for each peer. */
  public static void main(String[] arguments) throws IOException {
    List<Peer> peers =
        Stream.of(arguments)
            .skip(5)
            .map(peer -> peer.split("=", -1))
            .map(fields -> new Peer(fields[0], GroupFiles.HOST, Integer.parseInt(fields[1])))
            .toList();
    Peer self =
        peers.stream().filter(peer -> peer.id().equals(arguments[0])).findAny().orElseThrow();
    TlsFiles tls =
        new TlsFiles(Path.of(arguments[2]), Path.of(arguments[3]), Path.of(arguments[4]));
    InetSocketAddress address = new InetSocketAddress(self.host(), self.port());
    new LoadedReplica(
            new ReplicaConfig(self.id(), peers, Path.of(arguments[1]), address, tls, TUNING))
        .serveUntilEndOfInput();
    Runtime.getRuntime().halt(0);
  }

  private void serveUntilEndOfInput() throws IOException {
    for (int index = 0; index < WRITER_COUNT; index++) {
      startClient(Duration.ofMillis(5), () -> writeEntry(UUID.randomUUID().toString(), List.of()));
    }
    startClient(Duration.ofMillis(50), this::writeBlob);
    startClient(Duration.ofMillis(5), this::readLedger);
    startClient(Duration.ofMillis(20), this::describeState);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    while (input.readLine() != null) {
      System.out.println("LEDGER " + String.join(",", application.listEntries()));
    }
    replica.close();
  }

  private static void startClient(Duration delay, Callable<String> request) {
    PeriodicTask.startTask(
        "client",
        () -> {
          try {
            System.out.println(request.call());
            return delay;
          } catch (IOException | ExecutionException unacknowledged) {
            return Duration.ofMillis(20);
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private String writeEntry(String entry, List<BlobHash> blobs) throws Exception {
    String position = new String(replica.submitCommand(entry.getBytes(UTF_8), blobs).get(), UTF_8);
    return "WRITE " + System.nanoTime() + " " + position + " " + entry;
  }

  private String writeBlob() throws Exception {
    replica.submitReadBarrier().get();
    byte[] content = UUID.randomUUID().toString().repeat(1000).getBytes(UTF_8);
    BlobHash hash = replica.stageBlob(new ByteArrayInputStream(content));
    return writeEntry("retain " + hash, List.of(hash));
  }

  private String readLedger() throws Exception {
    long startNanos = System.nanoTime();
    replica.submitReadBarrier().get();
    return "READ " + startNanos + " " + application.countEntries();
  }

  /** Opening is a read: it covers what was acknowledged before this start, blobs included. */
  private String describeState() {
    ReplicaStatus status = replica.getStatus();
    if (status.isOpen() && !wasOpen) {
      wasOpen = true;
      System.out.println("READ " + processStartNanos + " " + countEntriesWithLocalBlobs());
    }
    return "STATE " + (status.isOpen() ? status.role() : "CLOSED " + status.waitingFor());
  }

  private long countEntriesWithLocalBlobs() {
    Path blobs = config.dataDirectory().resolve("blobs");
    return application.listEntries().stream()
        .takeWhile(
            entry ->
                !entry.startsWith("retain ")
                    || Files.exists(blobs.resolve(entry.substring("retain ".length()))))
        .count();
  }
}
