package isofarm.standin.replicated;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.KeyRange;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A request to one shard, with the part of a transaction that lies on that shard. */
record Operation(
    Kind kind,
    long transactionId,
    int primaryShard,
    List<Read> reads,
    SortedMap<String, BufferedWrite> writes) {

  /** The requests. All but the first two are log entries. */
  enum Kind {
    /** Returns the rows in the range of the only read, and the version of the shard. */
    READ,
    /** Succeeds if no read is outdated. */
    VALIDATE,
    COMMIT_ONE_PHASE,
    /** Validates the reads, and locks them and the writes. */
    PREPARE,
    /** Commits a prepared transaction, unless it has an outcome. Returns the outcome. */
    COMMIT,
    /** Aborts a transaction, unless it has an outcome. Returns the outcome. */
    ABORT,
    /** Empties the shard, unless that has happened since the version of the only read. */
    RESET
  }

  /** A range that was read when the shard had applied its log up to {@code version}. */
  record Read(KeyRange range, long version) {}

  static Operation forReads(Kind kind, List<Read> reads) {
    return new Operation(kind, 0, 0, reads, new TreeMap<>());
  }

  static Operation forOutcome(long transactionId, boolean isCommit) {
    return new Operation(
        isCommit ? Kind.COMMIT : Kind.ABORT, transactionId, 0, List.of(), new TreeMap<>());
  }

  boolean isLogged() {
    return kind != Kind.READ && kind != Kind.VALIDATE;
  }

  /** Returns whether this operation reads or writes a key that {@code other} writes. */
  boolean accessesWritesOf(Operation other) {
    for (Read read : reads) {
      if (!read.range().selectEntries(other.writes).isEmpty()) {
        return true;
      }
    }
    for (String key : writes.keySet()) {
      if (other.writes.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  static Operation readFrom(RecordReader input) {
    Kind kind = Kind.values()[input.readInt()];
    Operation operation =
        new Operation(kind, input.readLong(), input.readInt(), new ArrayList<>(), new TreeMap<>());
    for (int readCount = input.readInt(); readCount > 0; readCount--) {
      operation.reads.add(
          new Read(new KeyRange(input.readString(), input.readString()), input.readLong()));
    }
    for (int writeCount = input.readInt(); writeCount > 0; writeCount--) {
      operation.writes.put(
          input.readString(), new BufferedWrite(input.readNullableString(), input.readBoolean()));
    }
    return operation;
  }

  RecordWriter writeTo(RecordWriter output) {
    output.writeInt(kind.ordinal()).writeLong(transactionId).writeInt(primaryShard);
    output.writeInt(reads.size());
    for (Read read : reads) {
      output.writeString(read.range().start()).writeString(read.range().end());
      output.writeLong(read.version());
    }
    output.writeInt(writes.size());
    for (var write : writes.entrySet()) {
      output.writeString(write.getKey()).writeString(write.getValue().value());
      output.writeBoolean(write.getValue().isSuffix());
    }
    return output;
  }
}
