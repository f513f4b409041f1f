package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;
import static java.util.Objects.requireNonNull;

import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Divides the writes that may have committed before one read into its <em>sources</em>, which can
 * have produced its result, and the others.
 */
public final class ReadSources {
  private final IntList sources = new IntArrayList();
  private final IntList otherWrites = new IntArrayList();
  private final History history;
  private final int read;
  private final boolean isList;
  private boolean hasConcurrentWriter;

  /** A writer that has not ended before {@code position} is concurrent with {@code read}. */
  public ReadSources(History history, KeyAccesses keyAccesses, int read, int position) {
    this.history = history;
    this.read = read;
    int key = history.getKey(read);
    isList = history.getKeyType(key) == KeyType.LIST;
    IntPredicate isSource = isList ? createElementFilter() : this::producesValue;
    for (int rank = keyAccesses.getStart(key); rank < keyAccesses.getEnd(key); rank++) {
      int write = keyAccesses.getAccess(rank);
      if (history.getVerb(write).isWrite() && getStart(write) <= getEnd(read)) {
        hasConcurrentWriter |= getEnd(write) >= position;
        if (history.getOutcome(history.getTransaction(write)) != Outcome.ABORTED) {
          (isSource.test(write) ? sources : otherWrites).add(write);
        }
      }
    }
  }

  private IntPredicate createElementFilter() {
    IntSet elements = new IntOpenHashSet();
    ListTrie lists = history.getLists();
    for (int list = history.getValue(read); list != NONE; list = lists.getPrefix(list)) {
      elements.add(lists.getLastElement(list));
    }
    return write -> elements.contains(history.getValue(write));
  }

  private boolean producesValue(int write) {
    if (history.getVerb(write) != Verb.APPEND) {
      return history.getValue(write) == history.getValue(read);
    }
    String text = history.formatValue(read);
    return text != null && text.endsWith(requireNonNull(history.formatValue(write)));
  }

  public IntList getSources() {
    return sources;
  }

  /** Returns whether the read certainly observed {@code source}. */
  public boolean isCertainSource(int source) {
    return history.getValue(read) != NONE
        && sources
            .intStream()
            .allMatch(
                other ->
                    other == source
                        || (isList && history.getValue(other) != history.getValue(source)));
  }

  /** Returns the writes that the result lacks and that no source can have superseded, in order. */
  public IntList listMissingWrites() {
    boolean isGarbage = history.getValue(read) != NONE && sources.isEmpty();
    if (hasConcurrentWriter || isGarbage || otherWrites.isEmpty()) {
      return IntList.of();
    }
    IntList missingWrites = new IntArrayList();
    for (int write : otherWrites) {
      if (!maySourceSupersede(write) && mustTakeEffect(write)) {
        missingWrites.add(write);
      }
    }
    return missingWrites;
  }

  /** A delete does nothing if its snapshot lacks the row, so it counts only after a read of it. */
  private boolean mustTakeEffect(int write) {
    return !history.isPartial(history.getTransaction(write))
        && (history.getVerb(write) != Verb.DELETE || followsRead(write, value -> value != NONE));
  }

  private boolean maySourceSupersede(int write) {
    for (int source : sources) {
      if (maySupersede(source, write)) {
        return true;
      }
    }
    return false;
  }

  /**
   * An append is superseded only by a lost update, which some models permit. A register write is
   * superseded by any source that may follow it; two nodes need not order blind writes by time.
   */
  private boolean maySupersede(int source, int write) {
    if (isList) {
      return getStart(source) <= getEnd(write) && getEnd(write) < getEnd(source);
    }
    boolean isEarlier =
        history.isCommitted(history.getTransaction(source))
            && getEnd(source) < getStart(write)
            && history.getNode(history.getTransaction(source))
                == history.getNode(history.getTransaction(write));
    int result = history.getValue(read);
    return !isEarlier
        && !(isCertainSource(source)
            && getStart(source) <= getEnd(write)
            && followsRead(write, value -> value == result));
  }

  /** Returns whether the transaction of {@code write} had read a matching value of the key. */
  private boolean followsRead(int write, IntPredicate isMatchingValue) {
    return IntStream.range(history.getAccessStart(history.getTransaction(write)), write)
        .anyMatch(
            access ->
                history.getKey(access) == history.getKey(write)
                    && history.getVerb(access).isRead()
                    && isMatchingValue.test(history.getValue(access)));
  }

  private int getStart(int access) {
    return history.getStartPosition(history.getTransaction(access));
  }

  private int getEnd(int access) {
    return history.getEndPosition(history.getTransaction(access));
  }
}
