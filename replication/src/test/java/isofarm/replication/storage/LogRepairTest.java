package isofarm.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.DurableFiles;
import isofarm.replication.fixture.GroupFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRepairTest {
  @TempDir Path root;
  private DataDirectory directory;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = DataDirectory.lockDirectory(root);
    LogRepair.repairDirectory(directory);
  }

  @AfterEach
  void unlockDirectory() throws IOException {
    directory.close();
  }

  @Test
  void everyCorruptByteBeforeTheLastEntryIsReportedAsCorruption() throws IOException {
    long lastEntryOffset = Files.size(writeSegment("prefix", 0, 3));
    Path file = writeSegment("segment", 0, 4);
    long size = Files.size(file);
    for (int offset = 0; offset < size; offset++) {
      GroupFiles.corruptFile(file, offset);
      SegmentScan scan = SegmentScan.scanSegment(file, 0, 4);
      assertThat(scan.validBytes()).isLessThanOrEqualTo(offset);
      assertThat(scan.corrupt()).as("offset %d", offset).isEqualTo(offset < lastEntryOffset);
      GroupFiles.corruptFile(file, offset);
    }
  }

  @Test
  void interruptedAppendIsCutOffWithoutMarkingDamage() throws IOException {
    Path file = writeSegment("log_inprogress_0", 0, 4);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(Arrays.copyOf(bytes, bytes.length - 10), 4096));

    LogRepair.repairDirectory(directory);

    assertThat(file).hasSameBinaryContentAs(writeSegment("expected", 0, 3));
    assertThat(directory.isDamaged()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 9, false", "1, 9, false", "0, 10, true"})
  void tailWithAnUnwrittenSectorIsDamageOnlyIfAnEntryInItWasApplied(
      int keptSectorCount, long appliedIndex, boolean expectedDamage) throws IOException {
    int syncedBytes = (int) Files.size(writeSegment("synced", 0, 9));
    Path file = writeSegment("log_inprogress_0", 0, 99);
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(
        bytes, Math.max(syncedBytes, keptSectorCount * 512), (keptSectorCount + 1) * 512, (byte) 0);
    Files.write(file, bytes);
    new AppliedEntryFile(directory).raiseEntry(3, appliedIndex);

    LogRepair.repairDirectory(directory);

    assertThat(directory.isDamaged()).isEqualTo(expectedDamage);
    assertThat(Files.size(file)).isBetween((long) syncedBytes, 512L);
  }

  @Test
  void corruptEntryBeforeAnUnwrittenSectorIsDamage() throws IOException {
    Path file = writeSegment("log_inprogress_0", 0, 99);
    byte[] bytes = Files.readAllBytes(file);
    bytes[50]++;
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    Files.write(file, bytes);

    LogRepair.repairDirectory(directory);

    assertThat(directory.isDamaged()).isTrue();
  }

  @Test
  void corruptClosedSegmentBecomesTheEndOfTheLog() throws IOException {
    Path file = writeSegment("log_0-4", 0, 4);
    writeSegment("log_inprogress_5", 5, 9);
    GroupFiles.corruptFile(file, Files.size(file) - 1);

    LogRepair.repairDirectory(directory);

    assertThat(listSegments()).containsExactly("log_inprogress_0");
    assertThat(directory.isDamaged()).isTrue();
    assertThat(directory.getQuarantineDirectory().resolve("log_inprogress_5")).exists();
  }

  @Test
  void entriesPastTheEndIndexOfAClosedSegmentAreIgnored() throws IOException {
    Path closed = writeSegment("log_0-4", 0, 7);
    Path open = writeSegment("log_inprogress_5", 5, 9);

    LogRepair.repairDirectory(directory);

    assertThat(closed).hasSameBinaryContentAs(writeSegment("expected-closed", 0, 4));
    assertThat(open).hasSameBinaryContentAs(writeSegment("expected-open", 5, 9));
    assertThat(directory.isDamaged()).isFalse();
  }

  @Test
  void corruptionBelowTheSnapshotIsHarmless() throws IOException {
    GroupFiles.corruptFile(writeSegment("log_0-4", 0, 4), 20);
    writeSegment("log_5-9", 5, 9);
    writeSegment("log_inprogress_10", 10, 12);
    writeSnapshot(6);

    LogRepair.repairDirectory(directory);

    assertThat(listSegments()).containsExactly("log_5-9", "log_inprogress_10");
    assertThat(directory.isDamaged()).isFalse();
  }

  @Test
  void compactedLogWithoutItsSnapshotIsDiscarded() throws IOException {
    writeSegment("log_inprogress_5", 5, 9);
    GroupFiles.corruptFile(writeSnapshot(6).path(), 9);

    LogRepair.repairDirectory(directory);

    assertThat(listSegments()).isEmpty();
    assertThat(directory.isDamaged()).isTrue();
  }

  @Test
  void validVoteIsKeptAndATermBelowTheLogIsRaised() throws IOException {
    writeSegment("log_inprogress_0", 0, 4);
    Path voteFile = directory.getLogDirectory().resolve("raft-meta");
    for (String vote : List.of("#\n#Wed Jan 06\nterm=9\nvotedFor=b\n", "votedFor=b-1\nterm=9\n")) {
      Files.writeString(voteFile, vote);
      LogRepair.repairDirectory(directory);
      assertThat(voteFile).hasContent(vote);
    }

    Files.writeString(voteFile, "term=1\nvotedFor=b\n");
    LogRepair.repairDirectory(directory);
    assertThat(voteFile).hasContent("term=3\nvotedFor=\n");
  }

  @Test
  void voteInTheTermOfAForcedStartIsKept() throws IOException {
    writeSegment("log_inprogress_0", 0, 4);
    Path voteFile = directory.getLogDirectory().resolve("raft-meta");
    String vote = "term=1799497480226002\nvotedFor=b\n";
    Files.writeString(voteFile, vote);

    LogRepair.repairDirectory(directory);

    assertThat(voteFile).hasContent(vote);
  }

  private Path writeSegment(String name, long firstIndex, long lastIndex) throws IOException {
    Path file = directory.getLogDirectory().resolve(name);
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 1 << 20, 4096, ByteBuffer.allocateDirect(4096))) {
      for (long index = firstIndex; index <= lastIndex; index++) {
        output.write(
            LogEntryProto.newBuilder()
                .setTerm(3)
                .setIndex(index)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder()
                        .setLogData(ByteString.copyFromUtf8("command " + index)))
                .build());
      }
    }
    return file;
  }

  private SnapshotFile writeSnapshot(long index) throws IOException {
    return SnapshotFile.writeSnapshot(
        directory.getSnapshotDirectory(),
        TermIndex.valueOf(3, index),
        LogEntryProto.getDefaultInstance(),
        output -> output.writeUTF("state"));
  }

  private List<String> listSegments() throws IOException {
    return DurableFiles.listDirectory(directory.getLogDirectory()).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith("log_"))
        .toList();
  }
}
