package isofarm.search.feedback;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;

/**
 * Classifies each transaction by the situation in which the target decided on it: its rw and ww
 * conflicts with concurrent transactions that are open or have committed, the features that it
 * used, whether it waited, and the outcome. A near miss, such as an aborted pivot with conflicts in
 * both directions, is a pattern of its own.
 */
public final class PatternCoverage {
  public static final int PATTERN_COUNT = 1 << 13;

  private static final int OPEN_CONFLICT_SHIFT = 3;
  private static final int COMMITTED = 1 << 6;
  private static final int BLOCKED = 1 << 7;
  private static final int SCANNED = 1 << 8;
  private static final int DELETED = 1 << 9;
  private static final int LOCKED = 1 << 10;
  private static final int PAUSED = 1 << 11;
  private static final int SPANNED_MAINTENANCE = 1 << 12;

  /** Key sets are 64-bit Bloom filters with one hash function; a scan reads every key. */
  private static final class OpenTransaction {
    int flags;
    long reads;
    long writes;
    long committedReads;
    long committedWrites;

    int classifyConflicts(long otherReads, long otherWrites) {
      return ((reads & otherWrites) != 0 ? 1 : 0)
          | ((writes & otherReads) != 0 ? 2 : 0)
          | ((writes & otherWrites) != 0 ? 4 : 0);
    }
  }

  private final Int2ObjectMap<OpenTransaction> openTransactions = new Int2ObjectArrayMap<>();
  private final BitSet patterns = new BitSet(PATTERN_COUNT);

  public void recordRequest(int session, Request request) {
    Verb verb = request.verb();
    if (verb == Verb.BEGIN) {
      openTransactions.put(session, new OpenTransaction());
    } else if (verb == Verb.MAINTAIN) {
      openTransactions.values().forEach(open -> open.flags |= SPANNED_MAINTENANCE);
    }
    OpenTransaction transaction = openTransactions.get(session);
    if (transaction == null) {
      return;
    }
    long keys = verb.hasRange() ? -1L : 1L << HashCommon.mix(request.first().hashCode());
    transaction.reads |= verb.isRead() ? keys : 0;
    transaction.writes |= verb.isWrite() ? keys : 0;
    transaction.flags |=
        switch (verb) {
          case SCAN -> SCANNED;
          case DELETE, DELETERANGE -> DELETED;
          case GETFORUPDATE -> LOCKED;
          case RESUME -> PAUSED;
          default -> 0;
        };
  }

  public void recordBlocking(int session) {
    OpenTransaction transaction = openTransactions.get(session);
    if (transaction != null) {
      transaction.flags |= BLOCKED;
    }
  }

  public void recordEnd(int session, boolean isCommitted) {
    OpenTransaction ended = openTransactions.remove(session);
    if (ended == null) {
      return;
    }
    int pattern =
        ended.flags
            | (isCommitted ? COMMITTED : 0)
            | ended.classifyConflicts(ended.committedReads, ended.committedWrites);
    for (OpenTransaction open : openTransactions.values()) {
      pattern |= ended.classifyConflicts(open.reads, open.writes) << OPEN_CONFLICT_SHIFT;
      if (isCommitted) {
        open.committedReads |= ended.reads;
        open.committedWrites |= ended.writes;
      }
    }
    patterns.set(pattern);
  }

  public byte[] encodePatterns() {
    return patterns.toByteArray();
  }
}
