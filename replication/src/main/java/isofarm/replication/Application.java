package isofarm.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Set;

/**
 * The deterministic state machine that a {@link Replica} replicates.
 *
 * <p>The replica never calls two of these methods concurrently. The application synchronizes its
 * own readers with them.
 */
public interface Application {
  /**
   * Applies a committed command and returns its result.
   *
   * <p>A {@link RuntimeException} fails the submitter's future, and replication continues. It must
   * therefore be as deterministic as a result.
   */
  byte[] applyCommand(byte[] command);

  /** Writes the complete state. The replica adds the checksum; closing the stream has no effect. */
  void writeSnapshot(OutputStream output) throws IOException;

  /**
   * Replaces the complete state with one written by {@link #writeSnapshot}, possibly an older one.
   */
  void readSnapshot(InputStream input) throws IOException;

  /**
   * Returns a copy of the set of blobs that the current state references.
   *
   * <p>Replicas keep and repair these blobs and delete all others. A blob may enter the set only
   * through a command that was submitted with that blob attached.
   */
  Set<BlobHash> listReferencedBlobs();
}
