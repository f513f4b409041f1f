package isofarm.history.table;

import static isofarm.history.table.History.NONE;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.Effect;
import isofarm.history.step.Effects;
import isofarm.history.step.Outcome;
import isofarm.history.step.OwnModels;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts steps to a {@link History}. */
public final class StepTabulator {
  /**
   * Of the absent keys that are first written after the scanning transaction ended, a scan has a
   * nil access for at most this many.
   */
  private static final int MAXIMUM_FUTURE_KEYS_PER_SCAN = 64;

  /**
   * A range with more deleted keys is not the scan of a small round, which the exact check decides.
   * It has nil accesses only for those that its transaction accesses, and for the {@link LiveKeys}.
   */
  private static final int MAXIMUM_DELETED_KEYS_PER_SCAN = 4;

  /** The same bound for a scan that returned a row which had been deleted before it began. */
  private static final int MAXIMUM_DELETED_KEYS_PER_STALE_SCAN = 64;

  private static final Comparator<KeyState> BY_NAME =
      (first, second) -> first.name.compareTo(second.name);

  private final History history = new History();
  private final Symbols symbols = history.getSymbols();
  private final Map<String, KeyState> keys;

  /** The key of each write and item read, so that the second pass repeats no lookup. */
  private final KeyState[] keyOfStep;

  private final List<KeyState> keysInOrderOfUse = new ArrayList<>();

  /** The keys that a transaction may have written and none may have deleted, sorted on demand. */
  private KeyState @Nullable [] sortedPermanentKeys;

  /** The keys that a transaction may have deleted. */
  private final NavigableMap<String, KeyState> deletableKeys = new TreeMap<>();

  private final List<Transaction> transactions;
  private final Effects effects;
  private @Nullable LiveKeys liveKeys;

  /**
   * The ranks of the permanent keys that are written by the end of a truncated scan's transaction.
   */
  private final NavigableSet<Integer> writtenRanks = new TreeSet<>();

  /** The other ranks, by their first write. */
  private @Nullable Queue<Integer> unwrittenRanks;

  private static final class KeyState {
    final String name;
    final int key;
    boolean hasElementAppend;
    boolean hasOtherWrite;
    boolean mayBeDeleted;
    int firstWriteStep = Integer.MAX_VALUE;
    int lastScanStep = NONE;

    /** The latest list read; most reads extend it, so only their new elements are parsed. */
    String lastListText = "";

    int lastList = NONE;

    KeyState(String name, int key) {
      this.name = name;
      this.key = key;
    }

    boolean isList() {
      return hasElementAppend && !hasOtherWrite;
    }
  }

  private StepTabulator(List<Step> steps, List<Transaction> transactions) {
    this.transactions = transactions;
    effects = new Effects(steps, transactions);
    keys = new HashMap<>(steps.size() / 4);
    keyOfStep = new KeyState[steps.size()];
  }

  public static History tabulateSteps(List<Step> steps) {
    Transactions split = Transactions.splitSteps(steps);
    List<Transaction> transactions = split.listTransactions();
    StepTabulator tabulator = new StepTabulator(steps, transactions);
    tabulator.history.setFaults(split.getFaults());
    transactions.forEach(tabulator::classifyKeys);
    OwnModels ownModels = new OwnModels(steps, transactions, tabulator.effects);
    tabulator.history.setReinsertedKeys(ownModels.getReinsertedKeys());
    for (Transaction transaction : transactions) {
      ConsistencyModel ownModel = ownModels.findModel(transaction);
      if (ownModel != null) {
        tabulator.history.setOwnModel(ownModel);
        Optional.ofNullable(TransactionMode.findOwnModel(steps.get(transaction.id())))
            .ifPresent(tabulator.history::setDeclaredModel);
        Optional.ofNullable(ownModels.findModelUnderSerializable(transaction))
            .ifPresent(tabulator.history::setModelUnderSerializable);
      }
      if (ownModels.reinsertsKey(transaction)) {
        tabulator.history.markReinserting();
      }
      if (TransactionMode.requestsRepeatableRead(steps.get(transaction.id()))) {
        tabulator.history.markRepeatableRead();
      }
      tabulator.addTransaction(transaction);
      HiddenReads.findHiddenReads(transaction, tabulator.effects)
          .forEach(tabulator.history::addHiddenRead);
    }
    for (String name : tabulator.effects.listKeysWithOmittedDeletes()) {
      tabulator.history.markOmittedDeletes(tabulator.getKeyState(name).key);
    }
    tabulator.history.finishAdding();
    return tabulator.history;
  }

  private KeyState getKeyState(String name) {
    KeyState state = keys.get(name);
    if (state == null) {
      state = new KeyState(name, symbols.addKey(name));
      keys.put(name, state);
      keysInOrderOfUse.add(state);
    }
    return state;
  }

  /** Requires that {@link #classifyKeys} has seen {@code effect}. */
  private KeyState findKeyState(Effect effect) {
    return effect.source().request().verb().hasRange()
        ? getKeyState(effect.request().first())
        : keyOfStep[effect.getStepIndex()];
  }

  private void classifyKeys(Transaction transaction) {
    for (Effect operation : effects.listEffects(transaction)) {
      Verb verb = operation.request().verb();
      if (verb == Verb.SCAN || (verb.isRead() && !transaction.isCommitted())) {
        continue;
      }
      KeyState state = getKeyState(operation.request().first());
      keyOfStep[operation.getStepIndex()] = state;
      boolean appendsElement = operation.request().appendsElement();
      state.hasElementAppend |= appendsElement;
      state.hasOtherWrite |= verb.isWrite() && !appendsElement;
      if (verb == Verb.DELETE && transaction.outcome() != Outcome.ABORTED && !state.mayBeDeleted) {
        state.mayBeDeleted = true;
        deletableKeys.put(state.name, state);
      }
      if (verb.isWrite() && transaction.outcome() != Outcome.ABORTED) {
        state.firstWriteStep = Math.min(state.firstWriteStep, operation.getStepIndex());
      }
    }
  }

  private static boolean isWellFormed(Request scan, List<String> rows) {
    ScanOptions options = scan.getScanOptions();
    if (options.hasLimit() && rows.size() / 2 > options.limit()) {
      return false;
    }
    for (int row = 2; row < rows.size(); row += 2) {
      if (!options.isInOrder(rows.get(row - 2), rows.get(row))) {
        return false;
      }
    }
    return rows.isEmpty()
        || (scan.coversKey(rows.get(0)) && scan.coversKey(rows.get(rows.size() - 2)));
  }

  private void addMalformedScan(long id, int index, Request scan, List<String> rows) {
    List<Observation> observations = new ArrayList<>();
    for (int row = 0; row < rows.size(); row += 2) {
      observations.add(new Observation(id, index, Verb.SCAN, rows.get(row), rows.get(row + 1)));
    }
    history.addMalformedScan(new MalformedScan(scan, observations));
  }

  private void addTransaction(Transaction transaction) {
    List<Effect> operations = effects.listEffects(transaction);
    Set<KeyState> deletedKeys = null;
    for (Effect operation : operations) {
      int index = operation.operation();
      Statement statement = operation.source();
      if (statement.isUnchangedWrite()) {
        history.markUnchangedWrite(index);
      }
      Request request = operation.request();
      if (request.verb().isWrite()) {
        addWrite(index, operation);
      } else if (transaction.isCommitted() && operation.reply() instanceof Reply.Rows rows) {
        deletedKeys = deletedKeys == null ? listDeletedKeys(operations) : deletedKeys;
        if (!isWellFormed(statement.request(), rows.keysAndValues())) {
          addMalformedScan(transaction.id(), index, statement.request(), rows.keysAndValues());
        }
        addReturnedRows(index, operation, rows.keysAndValues());
        for (KeyState state :
            selectDeletedKeys(transaction, request, rows.keysAndValues(), deletedKeys)) {
          if (state.lastScanStep != operation.getStepIndex() && request.coversKey(state.name)) {
            addRead(index, Verb.SCAN, state, null);
          }
        }
        addAbsentRows(index, operation, transaction.endIndex());
      } else if (transaction.isCommitted()) {
        String text = operation.reply() instanceof Reply.Value value ? value.text() : null;
        addRead(index, request.verb(), findKeyState(operation), text);
      }
    }
    history.addTransaction(
        transaction.id(),
        transaction.session(),
        transaction.id(),
        transaction.endIndex(),
        transaction.outcome(),
        transaction.operations().size());
  }

  /**
   * Returns the keys that {@code operations} access and that any transaction may have deleted. The
   * absence of another deleted key from a scan gives no edge, and there may be very many.
   */
  private Set<KeyState> listDeletedKeys(List<Effect> operations) {
    Set<KeyState> accessedKeys = new LinkedHashSet<>();
    for (Effect operation : operations) {
      if (operation.request().verb() != Verb.SCAN) {
        addIfDeleted(findKeyState(operation), accessedKeys);
      } else if (operation.reply() instanceof Reply.Rows rows) {
        for (int row = 0; row < rows.keysAndValues().size(); row += 2) {
          addIfDeleted(getKeyState(rows.keysAndValues().get(row)), accessedKeys);
        }
      }
    }
    return accessedKeys;
  }

  private static void addIfDeleted(KeyState state, Set<KeyState> deletedKeys) {
    if (state.mayBeDeleted) {
      deletedKeys.add(state);
    }
  }

  private void addWrite(int index, Effect operation) {
    Request request = operation.request();
    KeyState state = findKeyState(operation);
    int key = state.key;
    String text = request.second();
    if (operation.reply() instanceof Reply.Failure) {
      history.markPartial();
    }
    if (request.verb() == Verb.DELETE) {
      if (operation.reply().equals(Reply.ROW_DELETED)) {
        history.markRowDelete();
      }
      history.addNilAccess(index, Verb.DELETE, key);
      return;
    }
    if (request.verb() == Verb.APPEND && !state.isList()) {
      history.markText(key);
    }
    int token =
        state.isList()
            ? symbols.internElementText(text, 0, text.length())
            : symbols.internRegisterText(text);
    history.addValueAccess(index, request.verb(), key, token);
  }

  private void addRead(int index, Verb verb, KeyState state, @Nullable String text) {
    if (text == null) {
      history.addNilAccess(index, verb, state.key);
    } else if (state.isList()) {
      history.addListRead(index, verb, state.key, parseList(state, text));
    } else {
      history.addValueAccess(index, verb, state.key, symbols.internRegisterText(text));
    }
  }

  private int parseList(KeyState state, String text) {
    ListTrie lists = history.getLists();
    if (text.isEmpty()) {
      // Only nil is the empty list, so this is an element that no transaction appends.
      return lists.extendList(state.key, NONE, symbols.internText(text));
    }
    String lastText = state.lastListText;
    int list = state.lastList;
    int offset = lastText.length();
    while (list != NONE && !isCommonListPrefix(text, lastText, offset)) {
      list = lists.getPrefix(list);
      offset = lastText.lastIndexOf(Request.ELEMENT_TERMINATOR, offset - 2) + 1;
    }
    while (offset < text.length()) {
      int terminator = text.indexOf(Request.ELEMENT_TERMINATOR, offset);
      int end = terminator < 0 ? text.length() : terminator + 1;
      list = lists.extendList(state.key, list, symbols.internElementText(text, offset, end));
      offset = end;
    }
    state.lastListText = text;
    state.lastList = list;
    return list;
  }

  private static boolean isCommonListPrefix(String text, String lastText, int length) {
    return lastText.charAt(length - 1) == Request.ELEMENT_TERMINATOR
        && text.regionMatches(0, lastText, 0, length);
  }

  private void addReturnedRows(int index, Effect scan, List<String> rows) {
    for (int row = 0; row < rows.size(); row += 2) {
      KeyState state = getKeyState(rows.get(row));
      if (state.lastScanStep != scan.getStepIndex()) {
        state.lastScanStep = scan.getStepIndex();
        addRead(index, Verb.SCAN, state, rows.get(row + 1));
      }
    }
  }

  /** Returns the deleted keys whose absence from {@code rows} is recorded, and possibly others. */
  private Collection<KeyState> selectDeletedKeys(
      Transaction transaction, Request scan, List<String> rows, Set<KeyState> accessedKeys) {
    List<KeyState> rangeKeys = listDeletedKeysInRange(scan, MAXIMUM_DELETED_KEYS_PER_SCAN + 1);
    if (rangeKeys.size() <= MAXIMUM_DELETED_KEYS_PER_SCAN) {
      return rangeKeys;
    }
    if (liveKeys == null) {
      liveKeys = new LiveKeys(transactions, effects, deletableKeys.keySet());
    }
    SortedSet<String> liveNames = liveKeys.findKeys(transaction, scan);
    Set<KeyState> selected = new LinkedHashSet<>(accessedKeys);
    liveNames.forEach(name -> selected.add(getKeyState(name)));
    if (IntStream.range(0, rows.size() / 2)
        .mapToObj(row -> getKeyState(rows.get(2 * row)))
        .anyMatch(state -> state.mayBeDeleted && !liveNames.contains(state.name))) {
      selected.addAll(listDeletedKeysInRange(scan, MAXIMUM_DELETED_KEYS_PER_STALE_SCAN));
    }
    return selected;
  }

  private List<KeyState> listDeletedKeysInRange(Request scan, int limit) {
    List<KeyState> rangeKeys = new ArrayList<>();
    for (KeyState state : deletableKeys.tailMap(scan.first()).values()) {
      if (rangeKeys.size() == limit || !scan.coversKey(state.name)) {
        break;
      }
      rangeKeys.add(state);
    }
    return rangeKeys;
  }

  private void addAbsentRows(int index, Effect scan, int transactionEnd) {
    Request request = scan.request();
    KeyState[] sorted = getSortedPermanentKeys();
    int startRank = findRank(sorted, 0, sorted.length, request.first());
    // A range has few of the keys, so a galloping search for its end stays in the cache.
    int width = 1;
    while (startRank + width < sorted.length
        && sorted[startRank + width].name.compareTo(request.second()) < 0) {
      width *= 2;
    }
    int endRank =
        findRank(
            sorted,
            startRank + width / 2,
            Math.min(sorted.length, startRank + width),
            request.second());
    int futureKeyCount = 0;
    for (int rank = startRank; rank < endRank; rank++) {
      KeyState state = sorted[rank];
      if (state.lastScanStep == scan.getStepIndex()) {
        continue;
      }
      if (state.firstWriteStep > transactionEnd
          && futureKeyCount++ == MAXIMUM_FUTURE_KEYS_PER_SCAN) {
        history.addTruncatedScan(
            new TruncatedScan(history.getTransactionCount(), state.name, request.second()));
        for (int written : findWrittenRanks(transactionEnd).subSet(rank, endRank)) {
          if (sorted[written].lastScanStep != scan.getStepIndex()
              && sorted[written].firstWriteStep <= transactionEnd) {
            addRead(index, Verb.SCAN, sorted[written], null);
          }
        }
        return;
      }
      addRead(index, Verb.SCAN, state, null);
    }
  }

  /** Returns at least the ranks of the permanent keys that are first written up to {@code step}. */
  private NavigableSet<Integer> findWrittenRanks(int step) {
    KeyState[] sorted = getSortedPermanentKeys();
    if (unwrittenRanks == null) {
      unwrittenRanks =
          new PriorityQueue<>(Comparator.comparingInt(rank -> sorted[rank].firstWriteStep));
      IntStream.range(0, sorted.length).forEach(unwrittenRanks::add);
    }
    while (!unwrittenRanks.isEmpty() && sorted[unwrittenRanks.element()].firstWriteStep <= step) {
      writtenRanks.add(unwrittenRanks.remove());
    }
    return writtenRanks;
  }

  /** Returns the first rank in the range whose key is not below {@code name}, or its end. */
  private static int findRank(KeyState[] sorted, int startRank, int endRank, String name) {
    int found = Arrays.binarySearch(sorted, startRank, endRank, new KeyState(name, NONE), BY_NAME);
    return found >= 0 ? found : ~found;
  }

  private KeyState[] getSortedPermanentKeys() {
    if (sortedPermanentKeys == null) {
      // Keys that are used together share a prefix, so the merge sort compares cached neighbors.
      sortedPermanentKeys =
          keysInOrderOfUse.stream()
              .filter(key -> key.firstWriteStep != Integer.MAX_VALUE && !key.mayBeDeleted)
              .sorted(BY_NAME)
              .toArray(KeyState[]::new);
    }
    return sortedPermanentKeys;
  }
}
