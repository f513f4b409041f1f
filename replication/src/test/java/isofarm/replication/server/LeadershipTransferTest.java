package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.TUNING;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.replication.BlobHash;
import isofarm.replication.fixture.LocalGroup;
import isofarm.replication.fixture.LogBreakpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class LeadershipTransferTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void transferSkipsAFollowerWhoseLogHasStalled(int stalledIndex) throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitEntry("first");
      List<String> followerIds = group.listFollowerIds();
      String stalledId = followerIds.get(stalledIndex);
      try (LogBreakpoint logWorker =
          LogBreakpoint.createForThread(stalledId + "@", "SegmentedRaftLogWorker.run")) {
        group.commitEntries("second", 3);
        logWorker.awaitThread();
        group.commitEntry("third");

        Files.delete(group.getFiles().getDisk(group.awaitLeaderId()).resolve("incoming"));

        assertThat(group.commitBlob(CONTENT)).isEqualTo(BlobHash.computeHash(CONTENT));
      }
    }
  }
}
