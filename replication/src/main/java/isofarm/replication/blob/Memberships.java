package isofarm.replication.blob;

import isofarm.replication.Peer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The memberships of which a majority must store a blob.
 *
 * @param current the memberships in the log: during joint consensus, two
 * @param future the members after a change that is being prepared, or an empty list
 */
public record Memberships(List<List<Peer>> current, List<Peer> future) {
  List<List<Peer>> listAll() {
    return Stream.concat(current.stream(), Stream.of(future))
        .filter(members -> !members.isEmpty())
        .toList();
  }

  List<Peer> listPeers() {
    return listAll().stream().flatMap(List::stream).distinct().toList();
  }

  boolean isCurrentMember(Peer peer) {
    return current.stream().anyMatch(members -> members.contains(peer));
  }
}
