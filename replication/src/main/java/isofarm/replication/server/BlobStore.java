package isofarm.replication.server;

import isofarm.replication.Peer;
import isofarm.replication.blob.BlobFetcher;
import isofarm.replication.blob.BlobFiles;
import isofarm.replication.blob.BlobProtocol;
import isofarm.replication.blob.BlobRepair;
import isofarm.replication.blob.BlobReplicator;
import isofarm.replication.raft.RaftNode;
import java.util.List;

/** The parts of the blob store that belong to one start of the replica. */
record BlobStore(
    BlobProtocol protocol, BlobFetcher fetcher, BlobReplicator replicator, BlobRepair repair)
    implements AutoCloseable {

  static BlobStore createStore(ReplicaResources resources, RaftNode node, long nonce) {
    String selfId = resources.config().id();
    BlobFiles files = resources.blobFiles();
    BlobProtocol protocol = new BlobProtocol(files, resources.client(), nonce);
    BlobFetcher fetcher = new BlobFetcher(files, protocol, () -> listOtherMembers(node, selfId));
    return new BlobStore(
        protocol,
        fetcher,
        new BlobReplicator(selfId, files, fetcher, protocol, resources.state()),
        new BlobRepair(files, fetcher, protocol));
  }

  private static List<Peer> listOtherMembers(RaftNode node, String selfId) {
    return node.listMembers().stream().filter(member -> !member.id().equals(selfId)).toList();
  }

  @Override
  public void close() {
    replicator.close();
    repair.close();
  }
}
