package isofarm.checker.exact;

import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches for an order of commits, and a version for each read, in which no read is fractured. */
final class AtomicOrderSearch {
  /** About 10 ms. */
  private static final int STEP_LIMIT = 200_000;

  /**
   * A state of one key.
   *
   * @param writerBit the bit of the member that wrote it, or 0 for the initial state
   * @param writers the mask of the members whose writes {@code value} shows
   */
  private record Version(@Nullable String value, int writerBit, int writers) {}

  private final History history;
  private final ConsistencyModel model;
  private final List<Member> members;
  private final List<List<Version>> versionsOfKey = new ArrayList<>();
  private int stepCount;

  AtomicOrderSearch(History history, ConsistencyModel model, List<Member> members, int keyCount) {
    this.history = history;
    this.model = model;
    this.members = members;
    for (int key = 0; key < keyCount; key++) {
      versionsOfKey.add(new ArrayList<>(List.of(new Version(null, 0, 0))));
    }
  }

  SearchResult searchOrders() {
    if (canComplete(0)) {
      return SearchResult.VALID;
    }
    return stepCount > STEP_LIMIT ? SearchResult.UNDECIDED : SearchResult.INVALID;
  }

  private boolean canComplete(int committed) {
    boolean isComplete = true;
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      if ((committed & (1 << index)) != 0) {
        continue;
      }
      isComplete &= member.isOptional;
      if (!canAssignVersions(member, new IntArrayList())) {
        continue;
      }
      boolean isValid = canCompleteAfterWrites(index, 0, committed | (1 << index));
      // A member without writes loses nothing by committing as early as it can.
      if (isValid || member.writes.isEmpty()) {
        return isValid;
      }
    }
    return isComplete;
  }

  /**
   * Installs the versions of member {@code index} from {@code key} on, and continues the search.
   */
  private boolean canCompleteAfterWrites(int index, int key, int committed) {
    if (key == versionsOfKey.size()) {
      return canComplete(committed);
    }
    List<Member.Write> writes =
        members.get(index).writes.stream().filter(write -> write.key() == key).toList();
    // A leading delete may have found no row.
    List<Member.Write> atomicWrites =
        writes.stream().dropWhile(write -> write.text() == null).toList();
    return canCompleteAfterVersion(index, key, committed, writes)
        || (atomicWrites.size() < writes.size()
            && stepCount <= STEP_LIMIT
            && canCompleteAfterVersion(index, key, committed, atomicWrites));
  }

  private boolean canCompleteAfterVersion(
      int index, int key, int committed, List<Member.Write> writes) {
    if (writes.isEmpty()) {
      return canCompleteAfterWrites(index, key + 1, committed);
    }
    List<Version> versions = versionsOfKey.get(key);
    Version version = versions.get(versions.size() - 1);
    for (Member.Write write : writes) {
      version =
          write.isAppend()
              ? new Version(
                  Member.appendText(version.value, write.text()),
                  1 << index,
                  version.writers | (1 << index))
              : new Version(write.text(), 1 << index, 1 << index);
    }
    versions.add(version);
    boolean isValid = canCompleteAfterWrites(index, key + 1, committed);
    versions.remove(versions.size() - 1);
    return isValid;
  }

  /** Extends {@code indexes}, which has the versions of the first reads of {@code reader}. */
  private boolean canAssignVersions(Member reader, IntArrayList indexes) {
    if (++stepCount > STEP_LIMIT) {
      return false;
    } else if (indexes.size() == reader.reads.size()) {
      return true;
    }
    Member.Read read = reader.reads.get(indexes.size());
    List<Version> versions = versionsOfKey.get(read.key());
    for (int index = versions.size() - 1; index >= 0; index--) {
      boolean isAllowed = read.matchesValue(versions.get(index).value);
      for (int other = 0; isAllowed && other < indexes.size(); other++) {
        isAllowed =
            !isFractured(read, index, reader.reads.get(other), indexes.getInt(other))
                && !isFractured(reader.reads.get(other), indexes.getInt(other), read, index);
      }
      indexes.add(index);
      if (isAllowed && canAssignVersions(reader, indexes)) {
        return true;
      }
      indexes.popInt();
    }
    return false;
  }

  /** Returns whether {@code witness} shows a writer whose version {@code read} must not precede. */
  private boolean isFractured(
      Member.Read witness, int witnessIndex, Member.Read read, int readIndex) {
    ConsistencyModel own = history.getOwnModel(history.getTransaction(read.access()));
    if ((own != null && !own.implies(model))
        || history.mayMissReplacedRow(read.access())
        || (model == ConsistencyModel.MONOTONIC_ATOMIC_VIEW
            && history.getOperation(witness.access()) >= history.getOperation(read.access()))) {
      return false;
    }
    int observedWriters = versionsOfKey.get(witness.key()).get(witnessIndex).writers;
    return versionsOfKey.get(read.key()).stream()
        .skip(readIndex + 1L)
        .anyMatch(later -> (later.writerBit & observedWriters) != 0);
  }
}
