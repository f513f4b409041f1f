package isofarm.checker.exact;

import isofarm.config.ConsistencyModel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first search for an order of snapshots and commits that explains every read. A writer
 * locks its keys from its snapshot to its commit, and only snapshot isolation separates the two.
 */
final class OrderSearch {
  /** About 10 ms. A valid round mostly needs fewer than 3 states for each transaction. */
  private static final int STATE_LIMIT = 10_000;

  /** Its arrays are never modified. */
  private static final class State {
    final @Nullable String[] values;

    /** By member, the keys that it has locked. */
    final long[] locks;

    final int begun;
    int committed;

    /** The reads that the snapshot or, if they may be stale, any state so far has explained. */
    long explainedReads;

    State(@Nullable String[] values, long[] locks, int begun, int committed, long explainedReads) {
      this.values = values;
      this.locks = locks;
      this.begun = begun;
      this.committed = committed;
      this.explainedReads = explainedReads;
    }

    List<Object> createKey() {
      return List.of(
          begun, committed, explainedReads, Arrays.asList(values), LongArrayList.wrap(locks));
    }
  }

  private final List<Member> members;
  private final Set<List<Object>> failedStates = new HashSet<>();

  private int optionalMembers;
  private boolean hasGivenUp;

  OrderSearch(List<Member> members) {
    this.members = members;
    for (int index = 0; index < members.size(); index++) {
      optionalMembers |= members.get(index).isOptional ? 1 << index : 0;
    }
  }

  SearchResult searchOrders(int keyCount) {
    if (!canComplete(new State(new String[keyCount], new long[members.size()], 0, 0, 0))) {
      return SearchResult.INVALID;
    }
    return hasGivenUp ? SearchResult.UNDECIDED : SearchResult.VALID;
  }

  private boolean canComplete(State state) {
    commitReaders(state);
    hasGivenUp |= failedStates.size() >= STATE_LIMIT;
    if ((state.committed | optionalMembers) == (1 << members.size()) - 1 || hasGivenUp) {
      return true;
    } else if (hasUnexplainableRead(state)
        || (!failedStates.isEmpty() && failedStates.contains(state.createKey()))) {
      return false;
    }
    for (int index = 0; index < members.size(); index++) {
      if ((state.committed & (1 << index)) == 0 && canCompleteAfterEvent(state, index)) {
        return true;
      }
    }
    failedStates.add(state.createKey());
    return false;
  }

  /** Tries the next event of member {@code index}. */
  private boolean canCompleteAfterEvent(State state, int index) {
    if ((state.begun & (1 << index)) != 0) {
      return canCompleteAfterCommit(state, index);
    }
    Member member = members.get(index);
    if (!mayTakeSnapshot(state, member)) {
      return false;
    }
    long[] locks = state.locks.clone();
    locks[index] = member.findLockedKeys(state.values);
    long explainedReads = state.explainedReads;
    for (Member.Read read : member.reads) {
      explainedReads |= read.bit();
    }
    for (long otherLocks : state.locks) {
      if ((otherLocks & locks[index] & ~member.findOptionalDeletes()) != 0) {
        return false;
      }
    }
    State next =
        new State(state.values, locks, state.begun | (1 << index), state.committed, explainedReads);
    return member.model == ConsistencyModel.SNAPSHOT_ISOLATION
        ? canComplete(next)
        : canCompleteAfterCommit(next, index);
  }

  private boolean canCompleteAfterCommit(State state, int index) {
    Member member = members.get(index);
    long[] locks = state.locks.clone();
    locks[index] = 0;
    long optionalDeletes = member.findOptionalDeletes();
    long skipped = 0;
    do {
      @Nullable String[] values = member.applyWrites(state.values, state.locks[index], skipped);
      if (canComplete(
          new State(
              values, locks, state.begun, state.committed | (1 << index), state.explainedReads))) {
        return true;
      }
      // The next subset of optionalDeletes.
      skipped = (skipped - optionalDeletes) & optionalDeletes;
    } while (skipped != 0 && Long.bitCount(optionalDeletes) <= Byte.SIZE);
    // With too many subsets, the search gives up.
    hasGivenUp |= skipped != 0;
    return hasGivenUp;
  }

  /** A member without writes loses nothing by committing as early as it can. */
  private void commitReaders(State state) {
    // Predecessors end earlier, so one pass suffices.
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      if ((state.committed & (1 << index)) != 0) {
        continue;
      }
      for (Member.Read read : member.reads) {
        state.explainedReads |=
            read.mayBeStale() && read.isExplainedBy(state.values) ? read.bit() : 0;
      }
      if (member.writes.isEmpty() && mayTakeSnapshot(state, member)) {
        state.committed |= 1 << index;
        member.reads.forEach(read -> state.explainedReads |= read.bit());
      }
    }
  }

  private static boolean mayTakeSnapshot(State state, Member member) {
    for (Member.Read read : member.reads) {
      if ((state.explainedReads & read.bit()) == 0 && !read.isExplainedBy(state.values)) {
        return false;
      }
    }
    return (member.predecessors & ~state.committed) == 0;
  }

  private boolean hasUnexplainableRead(State state) {
    for (Member member : members) {
      for (Member.Read read : member.reads) {
        if ((state.explainedReads & read.bit()) == 0
            && (read.contributors() & ~state.committed) == 0
            && !read.isExplainedBy(state.values)) {
          return true;
        }
      }
    }
    return false;
  }
}
