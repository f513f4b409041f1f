package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.ReplicaConfig;
import isofarm.replication.ReplicaStatus;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.gate.LogPosition;
import isofarm.replication.gate.RecoveryGate;
import isofarm.replication.transport.PeerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.net.ssl.SSLHandshakeException;

/** Feeds the gate with reports, with one thread per peer so that a silent one delays no other. */
final class ReportPoller implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration HANDSHAKE_RETRY_DELAY = Duration.ofSeconds(1);

  private final ReplicaConfig config;
  private final PeerClient client;
  private final RecoveryGate gate;
  private final Map<String, Peer> peersById = new HashMap<>();
  private final Map<String, String> errorsById = new TreeMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private LogPosition newestEntry = LogPosition.EMPTY;
  private boolean closed;

  ReportPoller(ReplicaConfig config, PeerClient client, RecoveryGate gate) {
    this.config = config;
    this.client = client;
    this.gate = gate;
    config.peers().forEach(peer -> addPeer(peer, false));
  }

  /** Passes {@code report} to the gate, and polls the members that it names from now on. */
  synchronized void recordReport(PeerReport report) {
    boolean newest = report.lastEntry().compareTo(newestEntry) > 0;
    if (newest) {
      newestEntry = report.lastEntry();
    }
    report.members().forEach(peer -> addPeer(config.resolveAddress(peer), newest));
    errorsById.remove(report.id());
    gate.recordReport(report.toGateReport());
  }

  private synchronized void addPeer(Peer peer, boolean replaceAddress) {
    String id = peer.id();
    if (closed || id.equals(config.id())) {
      return;
    }
    if (peersById.putIfAbsent(id, peer) == null) {
      tasks.add(PeriodicTask.startTask("gate-poller-" + id, () -> pollPeer(id)));
    } else if (replaceAddress) {
      peersById.put(id, peer);
    }
  }

  synchronized Optional<Peer> findPeer(String id) {
    return Optional.ofNullable(peersById.get(id));
  }

  /** Returns the latest error of each peer that does not reply, such as a certificate mismatch. */
  synchronized Map<String, String> getErrors() {
    return new TreeMap<>(errorsById);
  }

  private Duration pollPeer(String id) {
    try {
      if (gate.needsReports() || gate.isBypassed(id)) {
        PeerReport.requestReport(client, findPeer(id).orElseThrow(), gate.createRequest())
            .ifPresentOrElse(this::recordReport, () -> recordLoading(id));
      }
    } catch (IOException e) {
      recordError(id, e.toString());
      if (e instanceof SSLHandshakeException || !gate.needsReports()) {
        return HANDSHAKE_RETRY_DELAY;
      }
    }
    return POLL_INTERVAL;
  }

  private synchronized void recordLoading(String id) {
    errorsById.put(id, ReplicaStatus.LOG_NOT_LOADED);
    gate.recordLoading(id);
  }

  private synchronized void recordError(String id, String error) {
    errorsById.put(id, error);
    gate.recordUnreachable(id);
  }

  @Override
  public void close() {
    List<PeriodicTask> started;
    synchronized (this) {
      closed = true;
      started = List.copyOf(tasks);
    }
    started.forEach(PeriodicTask::close);
  }
}
