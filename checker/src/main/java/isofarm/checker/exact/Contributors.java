package isofarm.checker.exact;

import isofarm.checker.inference.KeyAccesses;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Finds the writes that a part of a history must contain together with an access. */
final class Contributors {
  /** A key with more accesses costs more to examine than the search of a whole part. */
  private static final int MAXIMUM_KEY_ACCESSES = 64;

  private final History history;
  private final KeyAccesses keys;
  private final boolean includesUnknown;
  private final Int2ObjectOpenHashMap<@Nullable String> texts = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectOpenHashMap<IntList> writesOfKey = new Int2ObjectOpenHashMap<>();

  /** By write and read, 1 if {@link #mayContribute} holds. Their texts can have megabytes. */
  private final Long2IntOpenHashMap contributions = new Long2IntOpenHashMap();

  /** {@code includesUnknown} admits writers with an unknown outcome, which no proof can cite. */
  Contributors(History history, KeyAccesses keys, boolean includesUnknown) {
    this.includesUnknown = includesUnknown;
    this.history = history;
    this.keys = keys;
  }

  /** Returns {@link History#formatValue}, which is computed once. */
  @Nullable String getText(int access) {
    return texts.computeIfAbsent(access, history::formatValue);
  }

  /** Returns whether the result of {@code read} can contain the effect of {@code write}. */
  boolean mayContribute(int write, int read) {
    return contributions.computeIfAbsent(
            (long) write << Integer.SIZE | read,
            (long unused) -> containsEffect(write, read) ? 1 : 0)
        == 1;
  }

  private boolean containsEffect(int write, int read) {
    String result = getText(read);
    String written = getText(write);
    boolean hasAppends = history.getKeyType(history.getKey(read)) != KeyType.REGISTER;
    if (written == null || result == null) {
      return written == null && (result == null || hasAppends);
    } else if (history.getVerb(write) == Verb.APPEND) {
      String separator =
          history.getKeyType(history.getKey(read)) == KeyType.LIST
              ? String.valueOf(Request.ELEMENT_TERMINATOR)
              : "";
      return result.startsWith(written) || result.contains(separator + written);
    }
    return hasAppends ? result.startsWith(written) : result.equals(written);
  }

  /**
   * Returns {@code access} and the writes that it needs, or null if one of those is not admitted. A
   * transaction's writes to a key are needed together. A delete needs all other deletes, which
   * decide whether it found a row.
   */
  @Nullable IntList listClosure(int access) {
    int key = history.getKey(access);
    IntList writes = new IntArrayList(listPossibleWrites(key));
    boolean isRead = history.getVerb(access).isRead();
    IntSet writers = new IntArraySet(new int[] {history.getTransaction(access)});
    for (int write : writes) {
      if (isRead && mayContribute(write, access)) {
        writers.add(history.getTransaction(write));
      }
    }
    IntList deleters = new IntArrayList();
    for (int write : writes) {
      if (history.getVerb(write) == Verb.DELETE) {
        deleters.add(history.getTransaction(write));
      }
    }
    if (!Collections.disjoint(writers, deleters)) {
      if (isForProof() && history.hasOmittedDeletes(key)) {
        return null;
      }
      writers.addAll(deleters);
    }
    writes.removeIf(write -> !writers.contains(history.getTransaction(write)));
    for (int writer : writers) {
      if (includesUnknown ? history.isPartial(writer) : !history.isCommitted(writer)) {
        return null;
      }
    }
    writes.add(access);
    return writes;
  }

  /** Returns whether {@code key} has few enough accesses to be in a part. */
  boolean isSmallKey(int key) {
    return keys.getEnd(key) - keys.getStart(key) <= MAXIMUM_KEY_ACCESSES
        && history.getKeyType(key) != KeyType.INCONSISTENT;
  }

  /** Returns whether {@code access} is a delete that counted a row of another transaction. */
  boolean requiresRow(int access) {
    int transaction = history.getTransaction(access);
    if (!history.isRowDelete(access) || !history.isCommitted(transaction)) {
      return false;
    }
    IntList writes = listPossibleWrites(history.getKey(access));
    int index = Collections.binarySearch(writes, access);
    return index == 0 || history.getTransaction(writes.getInt(index - 1)) != transaction;
  }

  /** Repeatable read locks a row that it has read, and a phantom needs a concurrent writer. */
  boolean excludesPhantom(int access) {
    return history.getVerb(access).isRead()
        ? history.getValue(access) != History.NONE
        : history.getVerb(access) == Verb.DELETE && !mayHaveConcurrentInsert(access);
  }

  /** Returns false only if no other transaction can insert the key while {@code delete} is open. */
  private boolean mayHaveConcurrentInsert(int delete) {
    int deleter = history.getTransaction(delete);
    return !isSmallKey(history.getKey(delete))
        || listPossibleWrites(history.getKey(delete))
            .intStream()
            .filter(write -> history.getVerb(write) != Verb.DELETE)
            .map(history::getTransaction)
            .anyMatch(
                other ->
                    other != deleter
                        && !history.precedesInRealTime(other, deleter)
                        && !history.precedesInRealTime(deleter, other));
  }

  /** Returns whether an invalid part becomes a proof, which the verifier has to accept. */
  boolean isForProof() {
    return !includesUnknown;
  }

  boolean isSharedKey(int key) {
    return keys.getEnd(key) - keys.getStart(key) > 1;
  }

  /**
   * Returns the writes to {@code key} that are not aborted. The caller must not modify the list.
   */
  IntList listPossibleWrites(int key) {
    return writesOfKey.computeIfAbsent(key, this::collectPossibleWrites);
  }

  private IntList collectPossibleWrites(int key) {
    IntList writes = new IntArrayList();
    for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
      int access = keys.getAccess(rank);
      if (history.getVerb(access).isWrite()
          && history.getOutcome(history.getTransaction(access)) != Outcome.ABORTED) {
        writes.add(access);
      }
    }
    return writes;
  }
}
