package isofarm.history.table;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts steps to a {@link History}. */
public final class StepTabulator {
  /**
   * A scan has a nil access for each absent key that a committed transaction writes. Of the keys
   * that are first written after the scanning transaction ended, it has at most this many.
   */
  private static final int MAXIMUM_FUTURE_KEYS_PER_SCAN = 64;

  private final History history = new History();
  private final Symbols symbols = history.getSymbols();
  private final Map<String, KeyState> keys = new HashMap<>();
  private @Nullable NavigableMap<String, KeyState> sortedWrittenKeys;

  private static final class KeyState {
    final int key;
    boolean isList;
    int firstCommittedWriteStep = Integer.MAX_VALUE;
    int lastScanStep = NONE;

    /** The latest list read; most reads extend it, so only their new elements are parsed. */
    String lastListText = "";

    int lastList = NONE;

    KeyState(int key) {
      this.key = key;
    }
  }

  private StepTabulator() {}

  public static History tabulateSteps(List<Step> steps) {
    List<Transaction> transactions = Transactions.splitSteps(steps).listTransactions();
    StepTabulator tabulator = new StepTabulator();
    transactions.forEach(tabulator::classifyKeys);
    transactions.forEach(tabulator::addTransaction);
    tabulator.history.finishAdding();
    return tabulator.history;
  }

  private KeyState getKeyState(String name) {
    KeyState state = keys.get(name);
    if (state == null) {
      state = new KeyState(symbols.internKey(symbols.internText(name)));
      keys.put(name, state);
    }
    return state;
  }

  private void classifyKeys(Transaction transaction) {
    for (Statement operation : transaction.operations()) {
      Request request = operation.request();
      if (request.verb().isWrite()) {
        KeyState state = getKeyState(request.first());
        state.isList |= request.verb() == Verb.APPEND;
        if (transaction.isCommitted()) {
          state.firstCommittedWriteStep =
              Math.min(state.firstCommittedWriteStep, operation.stepIndex());
        }
      }
    }
  }

  private void addTransaction(Transaction transaction) {
    List<Statement> operations = transaction.operations();
    for (int index = 0; index < operations.size(); index++) {
      Statement operation = operations.get(index);
      Request request = operation.request();
      if (request.verb().isWrite()) {
        addWrite(index, operation);
      } else if (transaction.isCommitted() && operation.reply() instanceof Reply.Rows rows) {
        addScan(index, operation, rows.keysAndValues(), transaction.endIndex());
      } else if (transaction.isCommitted()) {
        String text = operation.reply() instanceof Reply.Value value ? value.text() : null;
        addRead(index, request.verb(), getKeyState(request.first()), text);
      }
    }
    history.addTransaction(
        transaction.id(),
        transaction.session(),
        transaction.id(),
        transaction.endIndex(),
        transaction.outcome(),
        operations.size());
  }

  private void addWrite(int index, Statement operation) {
    Request request = operation.request();
    int key = getKeyState(request.first()).key;
    String text = request.second();
    if (operation.reply() instanceof Reply.Failure) {
      history.markPartial();
    }
    if (request.verb() == Verb.DELETE) {
      history.addNilAccess(index, Verb.DELETE, key);
      return;
    }
    if (request.verb() == Verb.APPEND
        && (text.isEmpty() || text.indexOf(Request.ELEMENT_TERMINATOR) != text.length() - 1)) {
      history.markDefect(key, "the APPEND suffix '" + text + "' is not one element ending in ','");
    }
    history.addValueAccess(index, request.verb(), key, symbols.internText(text));
  }

  private void addRead(int index, Verb verb, KeyState state, @Nullable String text) {
    if (text == null) {
      history.addNilAccess(index, verb, state.key);
    } else if (state.isList) {
      history.addListRead(index, verb, state.key, parseList(state, text));
    } else {
      history.addValueAccess(index, verb, state.key, symbols.internText(text));
    }
  }

  private int parseList(KeyState state, String text) {
    ListTrie lists = history.getLists();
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
      list = lists.extendList(state.key, list, symbols.internText(text.substring(offset, end)));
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

  private void addScan(int index, Statement scan, List<String> rows, int transactionEnd) {
    for (int row = 0; row < rows.size(); row += 2) {
      KeyState state = getKeyState(rows.get(row));
      if (state.lastScanStep != scan.stepIndex()) {
        state.lastScanStep = scan.stepIndex();
        addRead(index, Verb.SCAN, state, rows.get(row + 1));
      }
    }
    Request request = scan.request();
    if (request.first().compareTo(request.second()) >= 0) {
      return;
    }
    int futureKeyCount = 0;
    for (KeyState state :
        getSortedWrittenKeys().subMap(request.first(), request.second()).values()) {
      if (state.lastScanStep != scan.stepIndex()
          && (state.firstCommittedWriteStep <= transactionEnd
              || futureKeyCount++ < MAXIMUM_FUTURE_KEYS_PER_SCAN)) {
        addRead(index, Verb.SCAN, state, null);
      }
    }
  }

  private NavigableMap<String, KeyState> getSortedWrittenKeys() {
    if (sortedWrittenKeys == null) {
      sortedWrittenKeys = new TreeMap<>(keys);
      sortedWrittenKeys.values().removeIf(key -> key.firstCommittedWriteStep == Integer.MAX_VALUE);
    }
    return sortedWrittenKeys;
  }
}
