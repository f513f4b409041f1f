package isofarm.checker.exact;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tests the execution in which transactions commit in the order of their replies. It explains
 * nearly every round of a correct database, and needs no search.
 */
final class ObservedOrder {
  /** The state of a key from {@code time} on. */
  private record Version(long time, @Nullable String value) {}

  private final History history;
  private final Contributors contributors;
  private final ConsistencyModel model;
  private final Int2ObjectOpenHashMap<List<Version>> versionsOfKey = new Int2ObjectOpenHashMap<>();

  ObservedOrder(History history, Contributors contributors, ConsistencyModel model) {
    this.history = history;
    this.contributors = contributors;
    this.model = model;
  }

  /**
   * Returns whether a snapshot during {@code transaction} explains these of its {@code accesses}.
   */
  boolean explainsAccesses(int transaction, IntList accesses) {
    ConsistencyModel own = Objects.requireNonNullElse(history.getOwnModel(transaction), model);
    long commit = getCommitTime(transaction);
    long snapshot = commit;
    for (int index = 0; index < accesses.size(); index++) {
      int access = accesses.getInt(index);
      long time =
          history.getVerb(access).isRead() || contributors.requiresRow(access)
              ? findLatestMatch(access, snapshot)
              : snapshot;
      if (time < (long) history.getStartPosition(transaction) << Integer.SIZE) {
        return false;
      } else if (time < snapshot && own != ConsistencyModel.READ_COMMITTED) {
        snapshot = time;
        index = -1;
      }
    }
    for (int access : accesses) {
      if (snapshot < commit
          && history.getVerb(access).isWrite()
          && (own.implies(ConsistencyModel.REPEATABLE_READ)
              || hasVersionBetween(history.getKey(access), snapshot, commit))) {
        return false;
      }
    }
    return true;
  }

  /** Several replies can arrive at one position. */
  private long getCommitTime(int transaction) {
    return (long) history.getEndPosition(transaction) << Integer.SIZE | transaction;
  }

  /** Returns the latest time up to {@code limit} just before which {@code read} had its result. */
  private long findLatestMatch(int read, long limit) {
    String ownSuffix = null;
    for (int write : contributors.listPossibleWrites(history.getKey(read))) {
      if (write < read && history.getTransaction(write) == history.getTransaction(read)) {
        if (history.getVerb(write) != Verb.APPEND) {
          return limit;
        }
        ownSuffix = Member.appendText(ownSuffix, contributors.getText(write));
      }
    }
    List<Version> versions = getVersions(history.getKey(read));
    long end = limit;
    for (int index = versions.size() - 1; index >= 0; index--) {
      Version version = versions.get(index);
      if (version.time < end) {
        String value =
            ownSuffix == null ? version.value : Member.appendText(version.value, ownSuffix);
        if (history.isRowDelete(read)
            ? value != null
            : Objects.equals(value, contributors.getText(read))) {
          return end;
        }
        end = version.time;
      }
    }
    return Long.MIN_VALUE;
  }

  private boolean hasVersionBetween(int key, long start, long end) {
    return getVersions(key).stream()
        .anyMatch(version -> start <= version.time && version.time < end);
  }

  private List<Version> getVersions(int key) {
    return versionsOfKey.computeIfAbsent(key, this::replayWrites);
  }

  private List<Version> replayWrites(int key) {
    IntList writes = new IntArrayList(contributors.listPossibleWrites(key));
    writes.removeIf(write -> !history.isCommitted(history.getTransaction(write)));
    writes.sort(
        (int first, int second) ->
            Long.compare(
                getCommitTime(history.getTransaction(first)),
                getCommitTime(history.getTransaction(second))));
    List<Version> versions = new ArrayList<>(List.of(new Version(Long.MIN_VALUE, null)));
    String value = null;
    for (int write : writes) {
      String text = contributors.getText(write);
      value = history.getVerb(write) == Verb.APPEND ? Member.appendText(value, text) : text;
      versions.add(new Version(getCommitTime(history.getTransaction(write)), value));
    }
    return versions;
  }
}
