package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.gate.GateState;
import isofarm.replication.gate.LogPosition;
import isofarm.replication.gate.ReplicaReport;
import isofarm.replication.gate.ReportRequest;
import isofarm.replication.gate.StartCounter;
import isofarm.replication.transport.PeerClient;
import isofarm.replication.transport.PeerMethod;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The reply to {@code GET_REPORT}: the input of the recovery gate, with the members' addresses.
 *
 * @param hasSpace whether the replica's disk accepts blobs
 */
record PeerReport(
    String id,
    GateState state,
    long term,
    LogPosition lastEntry,
    List<Peer> members,
    boolean damaged,
    StartCounter startCounter,
    boolean hasSpace) {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Returns the report of {@code peer}, or nothing if its Raft server is not running. */
  static Optional<PeerReport> requestReport(PeerClient client, Peer peer, ReportRequest request)
      throws IOException {
    return client.callPeer(
        peer,
        PeerMethod.GET_REPORT,
        TIMEOUT,
        connection -> {
          connection.getOutput().writeUTF(request.senderId());
          connection.getOutput().writeLong(request.nonce());
          DataInput input = connection.flushAndGetInput();
          return input.readBoolean() ? Optional.of(readFields(input)) : Optional.empty();
        });
  }

  static ReportRequest readRequest(DataInput input) throws IOException {
    return new ReportRequest(input.readUTF(), input.readLong());
  }

  static void writeReply(Optional<PeerReport> report, DataOutput output) throws IOException {
    output.writeBoolean(report.isPresent());
    if (report.isPresent()) {
      report.get().writeFields(output);
    }
  }

  ReplicaReport toGateReport() {
    Set<String> memberIds = new TreeSet<>(members.stream().map(Peer::id).toList());
    return new ReplicaReport(id, state, term, lastEntry, memberIds, damaged, startCounter);
  }

  private void writeFields(DataOutput output) throws IOException {
    output.writeUTF(id);
    output.writeUTF(state.name());
    output.writeLong(term);
    output.writeLong(lastEntry.term());
    output.writeLong(lastEntry.index());
    output.writeInt(members.size());
    for (Peer member : members) {
      output.writeUTF(member.id());
      output.writeUTF(member.host());
      output.writeInt(member.port());
    }
    output.writeBoolean(damaged);
    output.writeLong(startCounter.ownerNonce());
    output.writeLong(startCounter.lastNonce());
    output.writeLong(startCounter.count());
    output.writeBoolean(hasSpace);
  }

  private static PeerReport readFields(DataInput input) throws IOException {
    return new PeerReport(
        input.readUTF(),
        GateState.valueOf(input.readUTF()),
        input.readLong(),
        new LogPosition(input.readLong(), input.readLong()),
        readMembers(input),
        input.readBoolean(),
        new StartCounter(input.readLong(), input.readLong(), input.readLong()),
        input.readBoolean());
  }

  private static List<Peer> readMembers(DataInput input) throws IOException {
    List<Peer> members = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      members.add(new Peer(input.readUTF(), input.readUTF(), input.readInt()));
    }
    return members;
  }
}
