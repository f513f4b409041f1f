package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;
import static java.util.Objects.requireNonNull;

import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.BiPredicate;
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
  private final KeyAccesses keyAccesses;
  private final int read;
  private final boolean isList;
  private boolean hasConcurrentWriter;

  /** A writer that has not ended before {@code position} is concurrent with {@code read}. */
  public ReadSources(History history, KeyAccesses keyAccesses, int read, int position) {
    this.history = history;
    this.keyAccesses = keyAccesses;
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

  /**
   * Returns the writes that the result lacks and that no source can have superseded under {@code
   * model}, in order.
   */
  public IntList listMissingWrites(ConsistencyModel model) {
    if (history.getValue(read) == NONE && history.hasOmittedDeletes(history.getKey(read))) {
      return IntList.of();
    }
    ModelRules rules = ModelRules.forModel(model);
    return listWritesAfterSources((source, write) -> !maySupersede(source, write, rules));
  }

  /** Returns the writes that would be missing if transactions took effect in real-time order. */
  public IntList listLaterWrites() {
    return listWritesAfterSources(
        (source, write) ->
            history.isCommitted(history.getTransaction(source))
                && getEnd(source) < getStart(write));
  }

  private IntList listWritesAfterSources(BiPredicate<Integer, Integer> isOrdered) {
    boolean isGarbage = history.getValue(read) != NONE && sources.isEmpty();
    if (hasConcurrentWriter || isGarbage || otherWrites.isEmpty()) {
      return IntList.of();
    }
    IntList writes = new IntArrayList();
    for (int write : otherWrites) {
      if (!history.isPartial(history.getTransaction(write))
          && followsSources(write, isOrdered)
          && (isList || isLastWrite(write))) {
        writes.add(write);
      }
    }
    return writes;
  }

  private boolean followsSources(int write, BiPredicate<Integer, Integer> isOrdered) {
    for (int index = sources.size() - 1; index >= 0; index--) {
      if (!isOrdered.test(sources.getInt(index), write)) {
        return false;
      }
    }
    return true;
  }

  private boolean isLastWrite(int write) {
    return streamWrites(history.getTransaction(write), history.getKey(write), write + 1)
        .findAny()
        .isEmpty();
  }

  /** Returns the writes of {@code transaction} to {@code key}, from {@code firstAccess} on. */
  private IntStream streamWrites(int transaction, int key, int firstAccess) {
    int rank = keyAccesses.findRank(key, firstAccess);
    return IntStream.range(rank < 0 ? ~rank : rank, keyAccesses.getEnd(key))
        .map(keyAccesses::getAccess)
        .takeWhile(access -> history.getTransaction(access) == transaction)
        .filter(access -> history.getVerb(access).isWrite());
  }

  /**
   * An append is superseded only by a lost update, which some models permit. A register write is
   * superseded by any source that neither {@code rules} nor a read of its transaction order before
   * it.
   */
  private boolean maySupersede(int source, int write, ModelRules rules) {
    if (isList) {
      return getStart(source) <= getEnd(write) && getEnd(write) < getEnd(source);
    }
    int first = history.getTransaction(source);
    int second = history.getTransaction(write);
    if (first == second || getStart(source) > getEnd(write)) {
      return true;
    }
    return !(rules.includesProcessOrder() && history.precedesInSession(first, second))
        && !(rules.includesRealTimeOrder() && history.precedesInRealTime(first, second))
        && !followsObservation(source, write)
        && !followsQuietPeriodInSession(source, write);
  }

  /**
   * A connection may have drawn its timestamp at its last use, which a pool can hide. So the
   * session's previous transaction must follow the quiet period too.
   */
  private boolean followsQuietPeriodInSession(int source, int write) {
    if (!hasQuietPeriodBetween(source, write)) {
      return false;
    }
    int writer = history.getTransaction(write);
    int quietIndex =
        requireNonNull(history.getFaults().getQuietPeriods().lowerKey(getStart(write)));
    return IntStream.range(~history.findTransaction(quietIndex), writer)
        .anyMatch(each -> history.getSession(each) == history.getSession(writer));
  }

  /**
   * Returns whether the transaction of {@code write} had read from that of {@code source}. A delete
   * does nothing if it does not see the row, so it needs a read of that row, or a quiet period
   * since {@code source}.
   */
  private boolean followsObservation(int source, int write) {
    boolean needsSameKey =
        history.getVerb(write) == Verb.DELETE && !hasQuietPeriodBetween(source, write);
    return IntStream.range(history.getAccessStart(history.getTransaction(write)), write)
        .filter(
            access ->
                history.getVerb(access).isRead()
                    && (!needsSameKey || history.getKey(access) == history.getKey(write)))
        .anyMatch(access -> observesTransaction(access, history.getTransaction(source)));
  }

  private boolean hasQuietPeriodBetween(int source, int write) {
    Integer index = history.getFaults().getQuietPeriods().lowerKey(getStart(write));
    return index != null
        && getEnd(source) < index
        && history.isCommitted(history.getTransaction(source))
        && !history.getFaults().hasFaultDuring(index, getEnd(write));
  }

  private boolean observesTransaction(int witness, int writer) {
    if (streamWrites(writer, history.getKey(witness), history.getAccessStart(writer))
        .findAny()
        .isEmpty()) {
      return false;
    }
    ReadSources result = new ReadSources(history, keyAccesses, witness, 0);
    return result
        .sources
        .intStream()
        .anyMatch(
            source -> history.getTransaction(source) == writer && result.isCertainSource(source));
  }

  private int getStart(int access) {
    return history.getStartPosition(history.getTransaction(access));
  }

  private int getEnd(int access) {
    return history.getEndPosition(history.getTransaction(access));
  }
}
