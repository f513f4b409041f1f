package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.TUNING;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.replication.fixture.LocalGroup;
import isofarm.replication.fixture.LogBreakpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class StalledLeaderTest {
  @TempDir Path root;

  @Test
  void followersReplaceALeaderWhoseLogWriteDoesNotReturn() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING);
        LogBreakpoint write =
            LogBreakpoint.createForThread(
                group.awaitLeaderId() + "@", "SegmentedRaftLogWorker.flushIfNecessary")) {
      List<String> entries = group.commitEntries("entry", 2);

      assertThat(write.isHit()).isTrue();
      assertThat(group.readLedger()).containsAll(entries);
    }
  }
}
