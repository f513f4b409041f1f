package isofarm.checker.exact;

import isofarm.checker.exact.ValueTable.Value;
import isofarm.config.ConsistencyModel;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.List;
import java.util.Set;

/**
 * A depth-first search for an order of snapshots and commits that explains every read. A writer
 * locks its keys from its snapshot to its commit, and only snapshot isolation separates the two.
 */
final class OrderSearch {
  /** About 30 ms. A valid round mostly needs fewer than 3 states for each transaction. */
  static final int STATE_LIMIT = 100_000;

  /** Its arrays are never modified. */
  private static final class State {
    final Value[] values;

    /** By member, the keys that it has locked. */
    final long[] locks;

    /** The reads that {@code values} explain. */
    final long matchedReads;

    final int begun;
    int committed;

    /** The reads that the snapshot or, if they may be stale, any state so far has explained. */
    long explainedReads;

    State(Value[] values, long[] locks, int begun, int committed, long explainedReads) {
      this.values = values;
      this.locks = locks;
      this.begun = begun;
      this.committed = committed;
      this.explainedReads = explainedReads;
      long reads = 0;
      for (Value value : values) {
        reads |= value.matchedReads;
      }
      matchedReads = reads;
    }
  }

  private final List<Member> members;
  private final ValueTable table;
  private final Set<long[]> failedStates = new ObjectOpenCustomHashSet<>(LongArrays.HASH_STRATEGY);

  /** By member, the mask of its reads. */
  private final long[] readsOfMember;

  private final long[] optionalDeletesOfMember;

  /** By key, the mask of the members that put or delete it. */
  private final int[] overwritersOfKey;

  private final Member.Read[] readsByBit = new Member.Read[Long.SIZE];
  private long allReads;
  private long staleReads;
  private int optionalMembers;
  private int stateCount;
  private int stateLimit;
  private boolean hasGivenUp;

  OrderSearch(List<Member> members, int keyCount) {
    this.members = members;
    table = new ValueTable(members, keyCount);
    readsOfMember = new long[members.size()];
    optionalDeletesOfMember = new long[members.size()];
    overwritersOfKey = new int[keyCount];
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      optionalMembers |= member.isOptional ? 1 << index : 0;
      optionalDeletesOfMember[index] = member.findOptionalDeletes();
      for (Member.Read read : member.reads) {
        readsOfMember[index] |= read.bit();
        staleReads |= read.mayBeStale() ? read.bit() : 0;
        readsByBit[Long.numberOfTrailingZeros(read.bit())] = read;
      }
      allReads |= readsOfMember[index];
      for (Member.Write write : member.writes) {
        overwritersOfKey[write.key()] |= write.isAppend() ? 0 : 1 << index;
      }
    }
  }

  /** Gives up after {@code maxStateCount} states. */
  SearchResult searchOrders(int maxStateCount) {
    stateLimit = maxStateCount;
    if (!canComplete(new State(table.listAbsentValues(), new long[members.size()], 0, 0, 0))) {
      return SearchResult.INVALID;
    }
    return hasGivenUp ? SearchResult.UNDECIDED : SearchResult.VALID;
  }

  /** Returns the number of states that the search has visited. */
  int getStateCount() {
    return stateCount;
  }

  private boolean canComplete(State state) {
    commitReaders(state);
    hasGivenUp |= ++stateCount >= stateLimit;
    if ((state.committed | optionalMembers) == (1 << members.size()) - 1 || hasGivenUp) {
      return true;
    } else if (hasUnexplainableRead(state)) {
      return false;
    }
    // A state that is reached again has failed, because a success ends the search.
    if (!failedStates.add(encodeState(state))) {
      return false;
    }
    for (int index = 0; index < members.size(); index++) {
      if ((state.committed & (1 << index)) == 0 && canCompleteAfterEvent(state, index)) {
        return true;
      }
    }
    return false;
  }

  /** Returns equal arrays for states that differ only in values that no pending read observes. */
  private long[] encodeState(State state) {
    int open = state.begun & ~state.committed;
    long[] words = new long[2 + (state.values.length + 1) / 2 + Integer.bitCount(open)];
    words[0] = (long) open << Integer.SIZE | state.committed;
    words[1] = state.explainedReads;
    for (int key = 0; key < state.values.length; key++) {
      long id = table.normalizeValue(state.values[key], ~state.explainedReads).id;
      words[2 + key / 2] |= id << (key % 2 * Integer.SIZE);
    }
    for (int end = words.length; open != 0; open &= open - 1) {
      words[--end] = state.locks[Integer.numberOfTrailingZeros(open)];
    }
    // The array's hash is linear in the words, so states with related masks would collide.
    for (int index = 0; index < words.length; index++) {
      words[index] = HashCommon.mix(words[index]);
    }
    return words;
  }

  /** Tries the next event of member {@code index}. */
  private boolean canCompleteAfterEvent(State state, int index) {
    if ((state.begun & (1 << index)) != 0) {
      return canCompleteAfterCommit(state, index);
    } else if (!mayTakeSnapshot(state, index)) {
      return false;
    }
    Member member = members.get(index);
    long lockedKeys = findLockedKeys(member, state.values);
    for (long otherLocks : state.locks) {
      if ((otherLocks & lockedKeys & ~optionalDeletesOfMember[index]) != 0) {
        return false;
      }
    }
    long[] locks = state.locks.clone();
    locks[index] = lockedKeys;
    State next =
        new State(
            state.values,
            locks,
            state.begun | (1 << index),
            state.committed,
            state.explainedReads | readsOfMember[index]);
    return member.model == ConsistencyModel.SNAPSHOT_ISOLATION
        ? canComplete(next)
        : canCompleteAfterCommit(next, index);
  }

  private boolean canCompleteAfterCommit(State state, int index) {
    long[] locks = state.locks.clone();
    locks[index] = 0;
    long optionalDeletes = optionalDeletesOfMember[index];
    long skipped = 0;
    do {
      Value[] values = applyWrites(members.get(index), state.values, state.locks[index], skipped);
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

  /** Returns the mask of the keys that the writes lock. A key that stays absent has no row. */
  private static long findLockedKeys(Member member, Value[] values) {
    long keys = 0;
    for (Member.Write write : member.writes) {
      long bit = 1L << write.key();
      keys = values[write.key()].isPresent || write.text() != null ? keys | bit : keys & ~bit;
    }
    return keys;
  }

  /** Applies the writes to {@code keys}, without the leading deletes of {@code skippedDeletes}. */
  private Value[] applyWrites(Member member, Value[] values, long keys, long skippedDeletes) {
    Value[] results = values.clone();
    long skipped = skippedDeletes;
    for (Member.Write write : member.writes) {
      skipped &= write.text() == null ? -1 : ~(1L << write.key());
      if ((keys & ~skipped & (1L << write.key())) != 0) {
        results[write.key()] = table.applyWrite(results[write.key()], write);
      }
    }
    return results;
  }

  /** A member without writes loses nothing by committing as early as it can. */
  private void commitReaders(State state) {
    state.explainedReads |= state.matchedReads & staleReads;
    // Predecessors end earlier, so one pass suffices.
    for (int index = 0; index < members.size(); index++) {
      if ((state.committed & (1 << index)) == 0
          && members.get(index).writes.isEmpty()
          && mayTakeSnapshot(state, index)) {
        state.committed |= 1 << index;
        state.explainedReads |= readsOfMember[index];
      }
    }
  }

  private boolean mayTakeSnapshot(State state, int index) {
    return (readsOfMember[index] & ~state.explainedReads & ~state.matchedReads) == 0
        && (members.get(index).predecessors & ~state.committed) == 0;
  }

  /** A result that does not start with the current value needs a later put or delete. */
  private boolean hasUnexplainableRead(State state) {
    long reads = allReads & ~state.explainedReads & ~state.matchedReads;
    for (; reads != 0; reads &= reads - 1) {
      Member.Read read = readsByBit[Long.numberOfTrailingZeros(reads)];
      boolean isPrefix = (state.values[read.key()].prefixReads & read.bit()) != 0;
      int writers = read.contributors() & (isPrefix ? -1 : overwritersOfKey[read.key()]);
      if ((writers & ~state.committed) == 0) {
        return true;
      }
    }
    return false;
  }
}
