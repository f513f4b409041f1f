package isofarm.replication.server;

import static isofarm.replication.fixture.LocalGroup.TUNING;
import static isofarm.replication.fixture.LocalGroup.awaitCondition;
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
class ForcedColdStartTest {
  @TempDir Path root;

  @Test
  void emptyMajorityWaitsForAMemberThatLoadsItsLog() throws IOException {
    try (LocalGroup group = LocalGroup.startGroup(root, 3, TUNING)) {
      group.commitEntry("entry");
      awaitCondition().until(() -> group.listEntries("a").contains("entry"));
      group.stopAll();
      try (LogBreakpoint loading =
          new LogBreakpoint("RaftNode.<init>", "RatisProperties.createProperties")) {
        group.startReplica("a").forceColdStart();
        loading.awaitThread();
        for (String id : List.of("b", "c")) {
          group.getFiles().eraseDisk(id);
          group.startReplica(id).forceColdStart();
        }
        group.awaitClosed("b", "a=its log is not loaded");
        // The forced start raises the term once, and an election would raise it again.
        awaitCondition().until(() -> group.getReplica("b").getStatus().term() > 0);
        long term = group.getReplica("b").getStatus().term();
        awaitCondition()
            .during(TUNING.electionTimeout().multipliedBy(10))
            .until(
                group.getReplica("b")::getStatus,
                status -> status.term() == term && status.leaderId() == null && !status.isOpen());
      }

      assertThat(group.readLedger()).contains("entry");
    }
  }
}
