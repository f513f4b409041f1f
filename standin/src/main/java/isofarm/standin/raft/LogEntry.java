package isofarm.standin.raft;

import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;

/** A command, with the term of the leader that proposed it. */
public record LogEntry(long term, byte[] command) {
  static LogEntry createEmpty(long term) {
    return new LogEntry(term, new byte[0]);
  }

  static LogEntry readFrom(RecordReader input) {
    return new LogEntry(input.readLong(), input.readBytes());
  }

  RecordWriter writeTo(RecordWriter output) {
    return output.writeLong(term).writeBytes(command);
  }
}
