package isofarm.replication.raft;

import isofarm.replication.ReplicaTuning;
import java.io.IOException;
import org.apache.ratis.server.raftlog.RaftLog;

/** Detects a log whose writes make no progress. One thread samples it periodically. */
final class FlushMonitor {
  private final RaftLog log;
  private long observedFlushIndex;
  private long lastProgressNanos = System.nanoTime();

  FlushMonitor(RaftLog log) {
    this.log = log;
  }

  void checkProgress() throws IOException {
    long flushIndex = log.getFlushIndex();
    if (flushIndex != observedFlushIndex || flushIndex >= log.getNextIndex() - 1) {
      observedFlushIndex = flushIndex;
      lastProgressNanos = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNanos > ReplicaTuning.DISK_STALL_TIMEOUT.toNanos()) {
      throw new IOException("the local write of entry " + (flushIndex + 1) + " has stalled");
    }
  }
}
