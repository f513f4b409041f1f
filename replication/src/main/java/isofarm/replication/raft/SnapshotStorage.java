package isofarm.replication.raft;

import isofarm.base.DurableFiles;
import isofarm.replication.storage.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Tells Ratis about the latest {@link SnapshotFile}, the only one that is kept. */
final class SnapshotStorage implements StateMachineStorage {
  private final Path directory;
  private volatile @Nullable SnapshotFile latest;

  SnapshotStorage(Path directory) {
    this.directory = directory;
  }

  @Nullable SnapshotFile getLatestFile() {
    return latest;
  }

  /** Records the durable {@code snapshot} and deletes every other file. */
  void replaceLatest(SnapshotFile snapshot) throws IOException {
    latest = snapshot;
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (!file.equals(snapshot.path())) {
        Files.deleteIfExists(file);
      }
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    SnapshotFile snapshot = latest;
    return snapshot == null
        ? null
        : new SingleFileSnapshotInfo(new FileInfo(snapshot.path(), null), snapshot.lastEntry());
  }

  @Override
  public void init(RaftStorage storage) {
    // The state machine loads the latest snapshot.
  }

  @Override
  public void format() {
    // LogRepair creates the directory.
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {
    // See replaceLatest.
  }
}
