package isofarm.replication.raft;

import isofarm.base.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Adds the directory fsyncs that Ratis omits after it creates a segment or renames the vote file.
 */
final class LogDirectorySync {
  private final Path directory;
  private volatile List<Path> syncedFiles = List.of();
  private volatile long syncedTerm = -1;

  LogDirectorySync(Path directory) {
    this.directory = directory;
  }

  /** Makes the latest vote durable. */
  void syncVote() throws IOException {
    DurableFiles.syncPath(directory);
  }

  /** Makes the already written {@code term} durable. */
  void syncTerm(long term) throws IOException {
    if (term > syncedTerm) {
      DurableFiles.syncPath(directory);
      syncedTerm = term;
    }
  }

  /** Makes the names of all segments durable. Only the log's writer thread calls this. */
  void syncSegments() throws IOException {
    List<Path> files = DurableFiles.listDirectory(directory);
    if (!files.equals(syncedFiles)) {
      DurableFiles.syncPath(directory);
      syncedFiles = files;
    }
  }

  /** Forces the next fsync, because a truncated segment can be created again under its name. */
  void invalidateSegments() {
    syncedFiles = List.of();
  }
}
