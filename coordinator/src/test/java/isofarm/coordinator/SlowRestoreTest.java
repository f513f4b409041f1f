package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.leader.BackupArchive;
import isofarm.coordinator.leader.ReplicatedState;
import isofarm.replication.BlobHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowRestoreTest {
  /** More than one part of a restore holds. */
  private static final int BUNDLE_COUNT = 40;

  @Test
  void blobsOutlastTheirPinsWhileLaterOnesAreUploaded(
      @TempDir Path sourceDirectory, @TempDir Path targetDirectory) throws IOException {
    InMemoryCoordinator target = new InMemoryCoordinator(targetDirectory);
    ReplicatedState state = target.getServices().state();
    InputStream upload =
        new FilterInputStream(new ByteArrayInputStream(createBackup(sourceDirectory))) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            target.replica.collectGarbage(target.getMachine().listReferencedBlobs());
            return super.read(buffer, offset, length);
          }
        };

    BackupArchive.restoreBackup(state, upload, null);

    assertThat(target.getMachine().listReferencedBlobs())
        .hasSize(BUNDLE_COUNT)
        .allSatisfy(hash -> assertThat(target.replica.fetchBlob(hash)).exists());
    assertThat(target.replica.retainedSets).isEmpty();
  }

  private static byte[] createBackup(Path directory) throws IOException {
    InMemoryCoordinator source = new InMemoryCoordinator(directory);
    ReplicatedState state = source.getServices().state();
    Random random = new Random(1);
    for (int index = 0; index < BUNDLE_COUNT; index++) {
      byte[] content = new byte[20_000];
      random.nextBytes(content);
      BlobHash hash = source.stageBlob(content);
      state.submitCommand(new Command.AddBundle(hash.hex()), Boolean.class).join();
    }
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    BackupArchive.writeBackup(state, backup, /* allowsMissingBlobs= */ false);
    return backup.toByteArray();
  }
}
