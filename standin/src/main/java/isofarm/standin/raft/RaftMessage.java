package isofarm.standin.raft;

import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A message between two replicas. {@link Kind} says which fields it uses.
 *
 * @param term the sender's current term
 * @param round the leader's confirmation round, which a response repeats
 * @param snapshot empty, or the state as of {@code index}
 */
public record RaftMessage(
    Kind kind,
    long term,
    long index,
    long indexTerm,
    long round,
    long commitIndex,
    byte[] snapshot,
    List<LogEntry> entries) {

  /** The message types. */
  public enum Kind {
    /** Asks whether the sender, whose last entry is {@code index}, could win the next term. */
    PRE_VOTE_REQUEST,
    PRE_VOTE_GRANT,
    /** Asks for a vote for the sender, whose last entry is {@code index}. */
    VOTE_REQUEST,
    VOTE_GRANT,
    /** Carries the entries after {@code index}; a heartbeat has none. */
    APPEND,
    /** The follower's log matches the leader's up to {@code index}. */
    APPEND_ACCEPT,
    /** The follower needs the entries after {@code index}. */
    APPEND_REJECT,
    /** The leader has stepped down, and the recipient must start an election at once. */
    TRANSFER
  }

  static RaftMessage create(Kind kind, long term, long index, long indexTerm, long round) {
    return new RaftMessage(kind, term, index, indexTerm, round, 0, new byte[0], List.of());
  }

  public static RaftMessage readFrom(RecordReader input) {
    return new RaftMessage(
        Kind.values()[input.readInt()],
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBytes(),
        readEntries(input));
  }

  private static List<LogEntry> readEntries(RecordReader input) {
    List<LogEntry> entries = new ArrayList<>();
    for (int entryCount = input.readInt(); entryCount > 0; entryCount--) {
      entries.add(LogEntry.readFrom(input));
    }
    return entries;
  }

  public RecordWriter writeTo(RecordWriter output) {
    output.writeInt(kind.ordinal()).writeLong(term).writeLong(index).writeLong(indexTerm);
    output.writeLong(round).writeLong(commitIndex).writeBytes(snapshot).writeInt(entries.size());
    for (LogEntry entry : entries) {
      entry.writeTo(output);
    }
    return output;
  }
}
