package isofarm.standin.mvcc;

import isofarm.standin.engine.BufferedWrite;
import isofarm.standin.engine.Bug;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Serializable snapshot isolation, decided at commit. Every cycle under snapshot isolation contains
 * reader -rw-> pivot -rw-> writer, where the writer commits first and may be the reader (Fekete et
 * al., 2005). So the pivot or the reader commits last, and is refused here. If the reader is
 * read-only, the writer must also precede its snapshot (Ports and Grittner, 2012).
 */
final class Certifier {
  private static final long NO_CONFLICT = Long.MAX_VALUE;
  private static final int DETAILED_COMMIT_COUNT = 8;

  /** {@code firstConflict} is the earliest commit that overwrote one of the transaction's reads. */
  private record Commit(
      long timestamp,
      long snapshot,
      long firstConflict,
      boolean isReadOnly,
      ReadMarkers readMarkers,
      List<String> writtenKeys) {}

  private final Set<Bug> bugs;

  /** The commits that may be concurrent with an open transaction, newest first. */
  private final ArrayDeque<Commit> commits = new ArrayDeque<>();

  Certifier(Set<Bug> bugs) {
    this.bugs = bugs;
  }

  /** Returns whether {@code transaction} may commit, and sets its {@code firstConflict}. */
  boolean certifyTransaction(MvccTransaction transaction) {
    transaction.readMarkers.compactMarkers(transaction.writes.keySet());
    return !completesStructureAsReader(transaction) && !completesStructureAsPivot(transaction);
  }

  private boolean completesStructureAsReader(MvccTransaction reader) {
    reader.firstConflict = NO_CONFLICT;
    long latestDangerousConflict = isReadOnly(reader) ? reader.snapshot : NO_CONFLICT - 1;
    Set<String> overwrittenKeys = new HashSet<>();
    int newerCommitCount = 0;
    for (Commit pivot : commits) {
      if (pivot.timestamp <= reader.snapshot) {
        break;
      }
      boolean isSummarized =
          bugs.contains(Bug.SUMMARY_DROPS_CONFLICT) && newerCommitCount >= DETAILED_COMMIT_COUNT;
      newerCommitCount++;
      if (overwritesRead(pivot, reader, overwrittenKeys)) {
        reader.firstConflict = pivot.timestamp;
        if (pivot.firstConflict <= latestDangerousConflict && !isSummarized) {
          return true;
        }
      }
    }
    return false;
  }

  /** {@code overwrittenKeys} accumulates the read keys that newer commits wrote. */
  private boolean overwritesRead(
      Commit commit, MvccTransaction reader, Set<String> overwrittenKeys) {
    if (!bugs.contains(Bug.NEWEST_WRITER_ONLY)) {
      return reader.readMarkers.coversAnyKey(commit.writtenKeys);
    }
    boolean isNewestWriter = false;
    for (String key : commit.writtenKeys) {
      isNewestWriter |= reader.readMarkers.coversKey(key) && overwrittenKeys.add(key);
    }
    return isNewestWriter;
  }

  private boolean completesStructureAsPivot(MvccTransaction pivot) {
    for (Commit reader : commits) {
      if (reader.timestamp < pivot.firstConflict
          || (bugs.contains(Bug.WRITE_SKEW) && reader.timestamp == pivot.firstConflict)) {
        break;
      }
      if ((!reader.isReadOnly || pivot.firstConflict <= reader.snapshot)
          && reader.readMarkers.coversAnyKey(pivot.writes.keySet())) {
        return true;
      }
    }
    return false;
  }

  private boolean isReadOnly(MvccTransaction transaction) {
    for (BufferedWrite write : transaction.writes.values()) {
      if (!(bugs.contains(Bug.DELETE_COUNTS_AS_READ_ONLY) && write.isDelete())) {
        return false;
      }
    }
    return true;
  }

  void recordCommit(MvccTransaction transaction, long timestamp) {
    commits.addFirst(
        new Commit(
            timestamp,
            transaction.snapshot,
            transaction.firstConflict,
            isReadOnly(transaction),
            transaction.readMarkers,
            List.copyOf(transaction.writes.keySet())));
  }

  void collectGarbage(long horizon) {
    while (!commits.isEmpty() && commits.getLast().timestamp <= horizon) {
      commits.removeLast();
    }
  }
}
