package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which unknown transactions committed and where each snapshot was taken, if all commits
 * took effect in the order of their replies. The search runs forward and uses conflict-directed
 * backjumping (Prosser, 1993). It ignores keys with appends. Its result only starts a search that
 * tests every constraint, so a wrong guess costs time and proves nothing.
 */
final class CommitOrderGuess {
  /** A transaction that reads the state after the end position {@code snapshotPosition}. */
  record Commit(int transaction, int snapshotPosition) {}

  /** The state that the candidate at {@code index} left; a null {@code text} is an absent row. */
  private record Version(int index, @Nullable String text) {}

  /** A transaction that committed or may have, with its first reads and last writes by key. */
  private static final class Candidate {
    final int transaction;
    final boolean isOptional;
    final Int2IntMap readsByKey = new Int2IntLinkedOpenHashMap();
    final Int2IntMap writesByKey = new Int2IntLinkedOpenHashMap();

    /** The earlier optional candidates that may have caused the failures after this one. */
    final BitSet conflicts = new BitSet();

    boolean isCommitted;
    int snapshotIndex;

    Candidate(int transaction, boolean isOptional) {
      this.transaction = transaction;
      this.isOptional = isOptional;
    }

    boolean accessesKey(int key) {
      return readsByKey.containsKey(key) || writesByKey.containsKey(key);
    }
  }

  private final History history;
  private final List<Candidate> candidates;
  private final Int2ObjectMap<List<Version>> versionsByKey = new Int2ObjectOpenHashMap<>();
  private long remainingSteps;

  /**
   * {@code mayBeNeeded} selects the candidates. Of the unknown ones, only {@code
   * observedTransactions} must commit.
   */
  CommitOrderGuess(
      History history, IntPredicate mayBeNeeded, BitSet observedTransactions, long stepLimit) {
    this.history = history;
    remainingSteps = stepLimit;
    IntSet appendedKeys = new IntOpenHashSet();
    IntStream.range(0, history.getAccessCount())
        .filter(access -> history.getVerb(access) == Verb.APPEND)
        .forEach(access -> appendedKeys.add(history.getKey(access)));
    candidates =
        IntStream.range(0, history.getTransactionCount())
            .filter(each -> history.getOutcome(each) != Outcome.ABORTED && mayBeNeeded.test(each))
            .boxed()
            .sorted(Comparator.comparingInt(history::getEndPosition))
            .map(each -> createCandidate(each, observedTransactions.get(each), appendedKeys))
            .toList();
  }

  private Candidate createCandidate(int transaction, boolean isObserved, IntSet appendedKeys) {
    boolean isCommitted = history.isCommitted(transaction);
    Candidate candidate = new Candidate(transaction, !isCommitted && !isObserved);
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction);
        access++) {
      int key = history.getKey(access);
      if (appendedKeys.contains(key)) {
        continue;
      }
      boolean isWrite = history.getVerb(access).isWrite();
      if (isCommitted && !candidate.accessesKey(key) && (!isWrite || history.isRowDelete(access))) {
        candidate.readsByKey.put(key, access);
      }
      if (isWrite) {
        candidate.writesByKey.put(key, access);
      }
    }
    return candidate;
  }

  /** Returns the commits in their order, unless the search fails or reaches its step limit. */
  Optional<List<Commit>> findCommits() {
    int index = 0;
    while (index < candidates.size()) {
      Candidate candidate = candidates.get(index);
      candidate.conflicts.clear();
      if (!candidate.isOptional) {
        candidate.snapshotIndex = findSnapshot(candidate, index);
        if (candidate.snapshotIndex == NONE) {
          index = jumpBack(index);
          if (index == NONE || remainingSteps < 0) {
            return Optional.empty();
          }
          candidates.get(index).snapshotIndex = index;
        }
        commitCandidate(index);
      }
      index++;
    }
    return Optional.of(
        candidates.stream()
            .filter(each -> each.isCommitted)
            .map(each -> new Commit(each.transaction, getSnapshotPosition(each)))
            .toList());
  }

  private int getSnapshotPosition(Candidate candidate) {
    return candidate.snapshotIndex == 0
        ? NONE
        : history.getEndPosition(candidates.get(candidate.snapshotIndex - 1).transaction);
  }

  /**
   * Returns the largest count of earlier candidates whose state {@code candidate} can have read.
   */
  private int findSnapshot(Candidate candidate, int index) {
    int oldest = 0;
    for (int key : candidate.writesByKey.keySet()) {
      List<Version> versions = getVersions(key);
      oldest = Math.max(oldest, versions.get(versions.size() - 1).index + 1);
    }
    int snapshot = index;
    for (int previous = NONE; snapshot != previous && snapshot >= oldest; ) {
      previous = snapshot;
      for (int read : candidate.readsByKey.values()) {
        snapshot = findSnapshotOfRead(read, snapshot);
      }
    }
    return snapshot >= oldest ? snapshot : NONE;
  }

  /** Returns the latest snapshot up to {@code latest} that explains {@code read}, or -1. */
  private int findSnapshotOfRead(int read, int latest) {
    List<Version> versions = getVersions(history.getKey(read));
    String expected = history.formatValue(read);
    int snapshot = latest;
    for (int index = versions.size() - 1; index >= 0; index--, remainingSteps--) {
      Version version = versions.get(index);
      if (version.index < snapshot) {
        if (history.getVerb(read).isWrite()
            ? version.text != null
            : Objects.equals(version.text, expected)) {
          return snapshot;
        }
        snapshot = version.index;
      }
    }
    return -1;
  }

  /**
   * Reverts the candidates before {@code failedIndex} down to the latest optional one that shares a
   * key with a failure and has not committed yet, and returns its index.
   */
  private int jumpBack(int failedIndex) {
    Candidate failed = candidates.get(failedIndex);
    BitSet conflicts = new BitSet();
    for (int index = 0; index < failedIndex; index++, remainingSteps--) {
      Candidate earlier = candidates.get(index);
      if (earlier.isOptional
          && earlier.writesByKey.keySet().intStream().anyMatch(failed::accessesKey)) {
        conflicts.set(index);
      }
    }
    for (int index = failedIndex - 1; index >= 0; index--) {
      Candidate candidate = candidates.get(index);
      if (conflicts.get(index)) {
        conflicts.clear(index);
        conflicts.or(candidate.conflicts);
        if (!candidate.isCommitted) {
          candidate.conflicts.or(conflicts);
          return index;
        }
      }
      revertCandidate(candidate);
    }
    return NONE;
  }

  private void commitCandidate(int index) {
    Candidate candidate = candidates.get(index);
    candidate.isCommitted = true;
    for (int write : candidate.writesByKey.values()) {
      getVersions(history.getKey(write)).add(new Version(index, history.formatValue(write)));
    }
  }

  private void revertCandidate(Candidate candidate) {
    if (candidate.isCommitted) {
      candidate.isCommitted = false;
      for (int key : candidate.writesByKey.keySet()) {
        List<Version> versions = getVersions(key);
        versions.remove(versions.size() - 1);
      }
    }
  }

  private List<Version> getVersions(int key) {
    return versionsByKey.computeIfAbsent(
        key, unused -> new ArrayList<>(List.of(new Version(-1, null))));
  }
}
