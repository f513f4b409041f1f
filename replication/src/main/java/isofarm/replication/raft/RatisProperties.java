package isofarm.replication.raft;

import isofarm.replication.Replica;
import isofarm.replication.ReplicaTuning;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which this module differs from the defaults of Ratis. */
final class RatisProperties {
  private static final int MAX_ENTRY_BYTES = Replica.MAX_COMMAND_BYTES + (64 << 10);

  private RatisProperties() {}

  static RaftProperties createProperties(Path storageRoot, ReplicaTuning tuning) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storageRoot.toFile()));
    // Batches are never retried, so cached replies would only occupy memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    setTimeouts(properties, tuning.electionTimeout());
    setLogLimits(properties);
    setCompaction(properties, tuning.snapshotIntervalEntries());
    return properties;
  }

  private static void setTimeouts(RaftProperties properties, Duration electionTimeout) {
    TimeDuration minimum = TimeDuration.valueOf(electionTimeout.toMillis(), TimeUnit.MILLISECONDS);
    Rpc.setTimeoutMin(properties, minimum);
    Rpc.setTimeoutMax(properties, minimum.multiply(1.5));
    RaftServerConfigKeys.setSleepDeviationThreshold(properties, (int) electionTimeout.toMillis());
    // For 10 s by default a former leader does not campaign, even if it alone has the newest log.
    LeaderElection.setLeaderStepDownWaitTime(properties, minimum.multiply(2));
    // By default a process pause of 60 s closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(10, TimeUnit.SECONDS));
  }

  private static void setLogLimits(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 1024L));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    // Entries that record the commit index would double the number of fsyncs.
    Log.setLogMetadataEnabled(properties, false);
  }

  private static void setCompaction(RaftProperties properties, long snapshotIntervalEntries) {
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
    Snapshot.setTriggerWhenStopEnabled(properties, true);
    // By default a dead follower prevents compaction.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, 16);
  }
}
