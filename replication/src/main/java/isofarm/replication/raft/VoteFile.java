package isofarm.replication.raft;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Serializes the writes of the term and the vote, which the election thread of Ratis makes without
 * the server's lock (RATIS-2761), and reports their failures, which Ratis can ignore (RATIS-2645).
 */
final class VoteFile implements RaftStorageMetadataFile {
  private final RaftStorageMetadataFile file;
  private final Consumer<Throwable> failureListener;

  VoteFile(RaftStorageMetadataFile file, Consumer<Throwable> failureListener) {
    this.file = file;
    this.failureListener = failureListener;
  }

  @Override
  public synchronized RaftStorageMetadata getMetadata() throws IOException {
    return file.getMetadata();
  }

  /**
   * Of two votes in one term, one is this replica's vote for itself, and the other has ended its
   * election. Either one on disk prevents a vote for a third replica.
   */
  @Override
  public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
    try {
      RaftStorageMetadata stored = file.getMetadata();
      if (metadata.getTerm() > stored.getTerm()
          || (metadata.getTerm() == stored.getTerm() && !hasVote(stored))) {
        file.persist(metadata);
      }
    } catch (IOException | RuntimeException e) {
      failureListener.accept(e);
      throw e;
    }
  }

  private static boolean hasVote(RaftStorageMetadata metadata) {
    return !Objects.toString(metadata.getVotedFor(), "").isEmpty();
  }
}
