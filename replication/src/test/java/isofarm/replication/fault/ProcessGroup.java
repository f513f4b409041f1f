package isofarm.replication.fault;

import static isofarm.replication.fixture.LocalGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.replication.BlobHash;
import isofarm.replication.Peer;
import isofarm.replication.fixture.GroupFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;

/** A group of {@link ReplicaProcess}es that are connected through {@link SocksRelay}s. */
final class ProcessGroup implements AutoCloseable {
  private static final int PROGRESS_WRITE_COUNT = 200;

  private final GroupFiles files;
  private final List<Peer> peers;
  private final ClientRecord record = new ClientRecord();
  private final Map<String, SocksRelay> relays = new HashMap<>();
  private final Map<String, ReplicaProcess> processes = new ConcurrentSkipListMap<>();
  private volatile BiPredicate<String, String> isBlocked = (from, to) -> false;

  ProcessGroup(Path root, int size) throws IOException {
    files = new GroupFiles(root);
    peers = GroupFiles.allocatePeers(GroupFiles.createIds(size));
    for (Peer peer : peers) {
      relays.put(
          peer.id(), new SocksRelay(peer.id(), peers, (from, to) -> isBlocked.test(from, to)));
    }
  }

  /** Starts the stopped replicas, and waits until all are open and writes are acknowledged. */
  void startAll() throws IOException {
    for (String id : listIds()) {
      if (!processes.containsKey(id)) {
        startReplica(id);
      }
    }
    awaitCondition()
        .until(
            this::describeStates,
            states -> states.values().stream().noneMatch(state -> state.startsWith("CLOSED")));
    awaitProgress();
  }

  void startReplica(String id) throws IOException {
    processes.put(id, new ReplicaProcess(id, peers, files, relays.get(id).getPort(), record));
  }

  void stopReplica(String id) throws IOException, InterruptedException {
    processes.remove(id).stopProcess();
  }

  void killReplica(String id) throws InterruptedException {
    processes.remove(id).killProcess();
  }

  void setBlockedLinks(BiPredicate<String, String> blocked) {
    isBlocked = blocked;
  }

  void awaitProgress() {
    int expected = record.countWrites() + PROGRESS_WRITE_COUNT;
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(record.countWrites())
                    .as("writes with states %s", describeStates())
                    .isGreaterThan(expected));
  }

  String awaitLeaderId() {
    return awaitCondition().until(this::findLeaderId, Optional::isPresent).orElseThrow();
  }

  private Optional<String> findLeaderId() {
    return describeStates().entrySet().stream()
        .filter(entry -> entry.getValue().equals("LEADER"))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private Map<String, String> describeStates() {
    Map<String, String> states = new TreeMap<>();
    processes.forEach((id, process) -> states.put(id, process.getState()));
    return states;
  }

  /** Checks everything acknowledged so far against the ledger and the blobs of every replica. */
  void verifyRecord() {
    ClientRecord acknowledged = record.copyRecord();
    int length = acknowledged.getRequiredLength();
    for (String id : listIds()) {
      List<String> ledger =
          awaitCondition().until(getProcess(id)::dumpLedger, entries -> entries.size() >= length);
      assertThat(acknowledged.findViolations(ledger)).as("violations on %s", id).isEmpty();
      ledger.stream()
          .limit(length)
          .filter(entry -> entry.startsWith("retain "))
          .forEach(entry -> awaitBlob(id, new BlobHash(entry.substring("retain ".length()))));
    }
    System.out.printf("verified %d acknowledged writes%n", acknowledged.countWrites());
  }

  private void awaitBlob(String id, BlobHash hash) {
    Path file = files.getBlobFile(id, hash);
    awaitCondition()
        .pollInSameThread()
        .alias(file + " is intact")
        .until(
            () ->
                Files.exists(file) && BlobHash.computeHash(Files.readAllBytes(file)).equals(hash));
  }

  ReplicaProcess getProcess(String id) {
    return processes.get(id);
  }

  GroupFiles getFiles() {
    return files;
  }

  List<String> listIds() {
    return peers.stream().map(Peer::id).toList();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    for (String id : List.copyOf(processes.keySet())) {
      killReplica(id);
    }
    for (SocksRelay relay : relays.values()) {
      relay.close();
    }
  }
}
