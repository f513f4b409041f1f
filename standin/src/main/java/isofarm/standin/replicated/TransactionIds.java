package isofarm.standin.replicated;

import static isofarm.standin.raft.RaftReplica.GROUP_SIZE;

import isofarm.standin.engine.Bug;
import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.Set;

/** Allocates one gateway's transaction identifiers, which increase across its restarts. */
final class TransactionIds {
  private static final int MAX_FILE_BYTES = 1 << 14;

  private final RecordFile file;
  private long nextId;

  TransactionIds(int node, RecordFile file, Set<Bug> bugs) {
    this.file = file;
    nextId = node;
    for (RecordReader record : file.readRecords()) {
      nextId = record.readLong() + (bugs.contains(Bug.LAST_ID_REUSED) ? 0 : GROUP_SIZE);
    }
    file.truncateTornTail();
  }

  /** Returns a number below {@code GROUP_SIZE} that is distinct for each gateway. */
  static int getGatewayIndex(long transactionId) {
    return (int) (transactionId % GROUP_SIZE);
  }

  long allocateId() {
    long id = nextId;
    nextId += GROUP_SIZE;
    file.bufferRecord(new RecordWriter().writeLong(id));
    if (file.getByteCount() < MAX_FILE_BYTES) {
      file.flushBuffer();
    } else {
      file.replaceWithBuffer();
    }
    return id;
  }
}
