package isofarm.standin.raft;

import isofarm.standin.storage.RecordFile;
import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.ArrayList;
import java.util.List;

/** A replica's persistent state: its term and vote, a snapshot, and the entries after it. */
final class RaftLog {
  private static final int VOTE_RECORD = 0;
  private static final int SNAPSHOT_RECORD = 1;
  private static final int ENTRY_RECORD = 2;

  long term;

  /** The node that has this replica's vote in {@link #term}, or 0. */
  int votedNode;

  long snapshotIndex;

  /** The term at {@link #snapshotIndex}, with the state as its command. */
  LogEntry snapshot = LogEntry.createEmpty(0);

  private final RecordFile file;
  private final List<LogEntry> entries = new ArrayList<>();

  RaftLog(RecordFile file) {
    this.file = file;
    for (RecordReader record : file.readRecords()) {
      switch (record.readInt()) {
        case VOTE_RECORD -> {
          term = record.readLong();
          votedNode = record.readInt();
        }
        case SNAPSHOT_RECORD -> {
          snapshotIndex = record.readLong();
          snapshot = LogEntry.readFrom(record);
        }
        default -> replaceSuffix(record.readLong(), LogEntry.readFrom(record));
      }
    }
    file.truncateTornTail();
  }

  long getLastIndex() {
    return snapshotIndex + entries.size();
  }

  /** Requires {@code snapshotIndex <= index <= getLastIndex()}. */
  LogEntry getEntry(long index) {
    return index == snapshotIndex ? snapshot : entries.get((int) (index - snapshotIndex - 1));
  }

  /** Returns a copy of up to {@code maxCount} entries that follow {@code index}. */
  List<LogEntry> listEntriesAfter(long index, int maxCount) {
    int offset = (int) (index - snapshotIndex);
    return List.copyOf(entries.subList(offset, Math.min(entries.size(), offset + maxCount)));
  }

  /** Returns the number of stored bytes that a new snapshot would replace. */
  int countEntryBytes() {
    return file.getByteCount() - snapshot.command().length;
  }

  void saveVote(long newTerm, int newVotedNode) {
    term = newTerm;
    votedNode = newVotedNode;
    bufferVoteRecord();
    file.flushBuffer();
  }

  /** Makes {@code entry} the last entry, at {@code index}. {@link #flushEntries} stores it. */
  void bufferEntry(long index, LogEntry entry) {
    replaceSuffix(index, entry);
    file.bufferRecord(entry.writeTo(new RecordWriter().writeInt(ENTRY_RECORD).writeLong(index)));
  }

  void flushEntries() {
    file.flushBuffer();
  }

  /** Replaces the log with {@code newSnapshot} at {@code index}, followed by {@code suffix}. */
  void saveSnapshot(long index, LogEntry newSnapshot, List<LogEntry> suffix) {
    file.flushBuffer();
    snapshotIndex = index;
    snapshot = newSnapshot;
    entries.clear();
    bufferVoteRecord();
    file.bufferRecord(
        snapshot.writeTo(new RecordWriter().writeInt(SNAPSHOT_RECORD).writeLong(index)));
    for (LogEntry entry : suffix) {
      bufferEntry(getLastIndex() + 1, entry);
    }
    file.replaceWithBuffer();
  }

  private void bufferVoteRecord() {
    file.bufferRecord(new RecordWriter().writeInt(VOTE_RECORD).writeLong(term).writeInt(votedNode));
  }

  private void replaceSuffix(long index, LogEntry entry) {
    entries.subList((int) (index - snapshotIndex - 1), entries.size()).clear();
    entries.add(entry);
  }
}
