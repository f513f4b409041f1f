package isofarm.standin.durable;

import isofarm.standin.engine.Bug;
import isofarm.standin.storage.Disk;
import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The log of one checkpoint generation. The records of concurrent transactions interleave. */
final class RedoLog {
  /** The kinds of record. Each record starts with its kind and its transaction's identifier. */
  enum Kind {
    WRITE,
    COMMIT,
    ROLLBACK
  }

  final RecordFile file;

  RedoLog(Disk disk, int generation) {
    file = new RecordFile(disk, "log-" + generation);
  }

  /** Buffers the new value of {@code key}; null means absent. */
  void bufferWrite(long transactionId, String key, @Nullable String value) {
    file.bufferRecord(startRecord(Kind.WRITE, transactionId).writeString(key).writeString(value));
  }

  void bufferOutcome(Kind outcome, long transactionId) {
    file.bufferRecord(startRecord(outcome, transactionId));
  }

  private static RecordWriter startRecord(Kind kind, long transactionId) {
    return new RecordWriter().writeInt(kind.ordinal()).writeLong(transactionId);
  }

  /**
   * Adds the writes of committed transactions to {@code committedRows}, in commit order, and
   * returns the greatest transaction identifier in use.
   */
  long replayRecords(Map<String, @Nullable String> committedRows, Set<Bug> bugs) {
    Map<Long, Map<String, @Nullable String>> writesById = new HashMap<>();
    long lastTransactionId = 0;
    for (RecordReader record : file.readRecords()) {
      Kind kind = Kind.values()[record.readInt()];
      long transactionId = record.readLong();
      if (kind != Kind.WRITE || !bugs.contains(Bug.TRANSACTION_ID_REUSE)) {
        lastTransactionId = Math.max(lastTransactionId, transactionId);
      }
      Map<String, @Nullable String> writes = writesById.remove(transactionId);
      if (writes == null) {
        writes = new HashMap<>();
      }
      if (kind == Kind.WRITE) {
        writes.put(record.readString(), record.readNullableString());
        writesById.put(transactionId, writes);
      } else if (kind == Kind.COMMIT || bugs.contains(Bug.ROLLBACK_REPLAYED)) {
        committedRows.putAll(writes);
      }
    }
    if (!bugs.contains(Bug.TORN_TAIL_KEPT)) {
      file.truncateTornTail();
    }
    return lastTransactionId;
  }
}
