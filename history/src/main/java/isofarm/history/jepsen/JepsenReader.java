package isofarm.history.jepsen;

import static isofarm.history.table.History.NONE;

import isofarm.config.InvalidInputException;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs Jepsen invocations with their completions. A transaction's identifier is the {@code :index}
 * of its completion. Real-time order is the order of operations in the file.
 */
public final class JepsenReader {
  private static final String NO_PROCESS = "";

  private final Tokenizer tokens;
  private final History history = new History();
  private final Map<Object, Integer> sessionOfProcess = new HashMap<>();

  /** Per session, the invocations without a completion. Only {@code NO_PROCESS} has several. */
  private final List<List<Operation>> invocations = new ArrayList<>();

  private int operationCount;
  private long lastIndex = -1;
  private int ignoredCount;

  private final class Operation {
    final int lineNumber = tokens.getLineNumber();
    final int position = operationCount++;
    final TransactionValue value = new TransactionValue(tokens, history);
    long index = lastIndex + 1;
    Object process = NO_PROCESS;
    int session = NONE;
    @Nullable String type;
    String function = "txn";
  }

  private JepsenReader(Tokenizer tokens) {
    this.tokens = tokens;
  }

  public static History readEdn(InputStream input) throws IOException {
    return new JepsenReader(new EdnTokenizer(input)).readHistory();
  }

  public static History readJson(InputStream input) throws IOException {
    return new JepsenReader(new JsonTokenizer(input)).readHistory();
  }

  static InvalidInputException createError(int lineNumber, String cause) {
    return new InvalidInputException("line " + lineNumber + ": " + cause);
  }

  private History readHistory() throws IOException {
    try {
      for (Token token = tokens.readToken();
          token != Token.END_OF_INPUT;
          token = tokens.readToken()) {
        if (token != Token.SEQUENCE_START) {
          acceptOperation(readOperation(token));
          continue;
        }
        for (Token inner = tokens.readToken(); inner != Token.END; inner = tokens.readToken()) {
          acceptOperation(readOperation(inner));
        }
      }
    } catch (EOFException e) {
      throw createError(tokens.getLineNumber(), "the compressed file is truncated");
    }
    invocations.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(invocation -> invocation.position))
        .forEach(invocation -> addTransaction(invocation, invocation, Outcome.UNKNOWN));
    if (ignoredCount > 0) {
      history.addWarning(ignoredCount + " client operations are not transactions and are ignored");
    }
    history.finishAdding();
    return history;
  }

  private Operation readOperation(Token first) throws IOException {
    if (first != Token.MAP_START) {
      throw createError(
          tokens.getLineNumber(), "expected an operation map such as {:type :ok ...}");
    }
    Operation operation = new Operation();
    for (Token token = tokens.readToken(); token != Token.END; token = tokens.readToken()) {
      String field = readName(token);
      if (field.equals("value")) {
        operation.value.readValue();
        continue;
      }
      Token value = tokens.readToken();
      if (value == Token.END) {
        throw createError(tokens.getLineNumber(), "the key :" + field + " has no value");
      }
      switch (field) {
        case "type" -> operation.type = readName(value);
        case "f" -> operation.function = value == Token.NIL ? "txn" : readName(value);
        case "process" ->
            operation.process = value == Token.INTEGER ? tokens.getInteger() : readName(value);
        case "index" -> readIndex(operation, value);
        default -> skipForm(value);
      }
    }
    lastIndex = operation.index;
    return operation;
  }

  private void readIndex(Operation operation, Token token) throws IOException {
    if (token != Token.INTEGER) {
      skipForm(token); // Jepsen writes -1 or nil before it assigns indexes.
      return;
    }
    operation.index = tokens.getInteger();
    if (operation.index <= lastIndex) {
      throw createError(
          operation.lineNumber,
          "expected an :index above " + lastIndex + ", got " + operation.index);
    }
  }

  /** Consumes a form. Returns its text if it is a name, and otherwise the empty string. */
  private String readName(Token first) throws IOException {
    if (first == Token.KEYWORD || first == Token.STRING || first == Token.OTHER) {
      String text = tokens.getText();
      return text.startsWith(":") ? text.substring(1) : text;
    }
    skipForm(first);
    return "";
  }

  private void skipForm(Token first) throws IOException {
    for (int depth = first.isStart() ? 1 : 0; depth > 0; ) {
      Token token = tokens.readToken();
      depth += token.isStart() ? 1 : token == Token.END ? -1 : 0;
    }
  }

  private void acceptOperation(Operation operation) {
    if (operation.process.equals("nemesis")) {
      return;
    }
    Outcome outcome = parseOutcome(operation);
    String defect = operation.value.getDefect();
    if (defect != null && !operation.function.equals("txn")) {
      ignoredCount++;
      return;
    }
    List<Operation> pending = findPendingInvocations(operation);
    boolean mayOmitValue = outcome != null && outcome != Outcome.COMMITTED && !pending.isEmpty();
    if (defect != null && !mayOmitValue) {
      throw createError(operation.lineNumber, defect);
    }
    if (outcome == null) {
      if (operation.session != NONE && !pending.isEmpty()) {
        Operation abandoned = pending.remove(0);
        addTransaction(abandoned, abandoned, Outcome.UNKNOWN);
      }
      pending.add(operation);
      return;
    }
    Operation invocation = pending.isEmpty() ? null : pending.remove(pending.size() - 1);
    if (operation.session == NONE && !pending.isEmpty()) {
      throw createError(operation.lineNumber, "concurrent operations need a :process");
    }
    addTransaction(invocation, operation, outcome);
  }

  /** Returns the outcome of a completion, or null for an invocation. */
  private static @Nullable Outcome parseOutcome(Operation operation) {
    if (operation.type == null) {
      throw createError(operation.lineNumber, "the operation has no :type");
    }
    return switch (operation.type) {
      case "invoke" -> null;
      case "ok" -> Outcome.COMMITTED;
      case "fail" -> Outcome.ABORTED;
      case "info" -> Outcome.UNKNOWN;
      default ->
          throw createError(
              operation.lineNumber,
              "expected invoke, ok, fail or info as :type, got '" + operation.type + "'");
    };
  }

  private List<Operation> findPendingInvocations(Operation operation) {
    Integer session = sessionOfProcess.get(operation.process);
    if (session == null) {
      session = invocations.size();
      sessionOfProcess.put(operation.process, session);
      invocations.add(new ArrayList<>(1));
    }
    operation.session = operation.process.equals(NO_PROCESS) ? NONE : session;
    return invocations.get(session);
  }

  private void addTransaction(
      @Nullable Operation invocation, Operation completion, Outcome outcome) {
    boolean isCommitted = outcome == Outcome.COMMITTED;
    // A completion that did not succeed may list only some of the writes, or none.
    TransactionValue value =
        !isCommitted
                && invocation != null
                && (completion.value.getDefect() != null
                    || completion.value.getOperationCount() < invocation.value.getOperationCount())
            ? invocation.value
            : completion.value;
    value.addAccesses(isCommitted);
    history.addTransaction(
        completion.index,
        completion.session,
        invocation == null ? NONE : invocation.position,
        completion.position,
        outcome,
        value.getOperationCount());
  }
}
