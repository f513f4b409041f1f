package isofarm.history.jepsen;

import static isofarm.history.table.History.NONE;

import isofarm.base.InvalidInputException;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pairs Jepsen invocations with their completions. A transaction's identifier is the {@code :index}
 * of its completion. Real-time order is the order of operations in the file.
 */
public final class JepsenReader {
  private static final Pattern COMPOSITE_KEY = Pattern.compile("#?[\\[{] ");

  /** The functions that may remove every key if they have no value. */
  private static final Pattern REMOVAL_FUNCTION =
      Pattern.compile(
          "(?i)truncate|clear|reset|drop|wipe|purge|erase|(delete|remove|flush).?(all|db)");

  /** The fields of a committed operation that say nothing about versions or their order. */
  private static final Set<String> IRRELEVANT_FIELDS = Set.of("time", "node", "error");

  private static final int MAXIMUM_NAMED_FIELD_COUNT = 10;

  private static final long NO_PROCESS = -1;
  private static final long NEMESIS_PROCESS = -2;

  private final TokenPipeline tokens;
  private final History history = new History();
  private final InitialState initialState = new InitialState(history);
  private final SortedSet<String> ignoredFields = new TreeSet<>();

  /** The invocation of {@code :init}, until its completion. */
  private @Nullable Operation initialization;

  /** The first line of a committed transaction with a {@code :version}, or 0. */
  private int versionLineNumber;

  /** Numbers the processes that are not integers, downward from {@code NEMESIS_PROCESS}. */
  private final Map<String, Long> processOfName = new HashMap<>(Map.of("nemesis", NEMESIS_PROCESS));

  private final Long2ObjectOpenHashMap<Session> sessionOfProcess = new Long2ObjectOpenHashMap<>();
  private int operationCount;
  private long lastIndex = -1;
  private int ignoredCount;
  private boolean hasIgnoredData;

  /** The first line whose {@code :index} does not ascend, or 0. */
  private int unorderedLineNumber;

  /** The line of the last completion without an invocation, or 0. */
  private int unpairedLineNumber;

  private boolean hasInvocation;
  private boolean hasUnpairedCommit;
  private boolean hasIgnoredComposite;
  private boolean hasRemovalAfterTransaction;
  private boolean hasRemovalBetweenTransactions;

  /** The scalars in the values of the ignored operations that may have written. */
  private final IntSet ignoredTokens = new IntOpenHashSet();

  private static final class Session {
    final int number;

    /** The invocation without a completion. */
    @Nullable Operation invocation;

    /** The line of the latest invocation that another one followed before any completion, or 0. */
    int abandonedLineNumber;

    Session(int number) {
      this.number = number;
    }
  }

  private final class Operation {
    final int lineNumber = tokens.getLineNumber();
    final int position = operationCount++;
    final TransactionValue value = new TransactionValue(tokens, history);
    long index = lastIndex + 1;
    long process = NO_PROCESS;
    int session = NONE;
    @Nullable String type;
    String function = "txn";
    boolean isRepeatableRead;
    List<String> unknownFields = List.of();
  }

  private JepsenReader(TokenPipeline tokens) {
    this.tokens = tokens;
  }

  public static History readEdn(InputStream input) throws IOException {
    return readTokens(new EdnTokenizer(input));
  }

  /** Reads the columns of {@code history.txt}. */
  public static History readText(InputStream input) throws IOException {
    return readEdn(new TextColumns(input));
  }

  public static History readJson(InputStream input) throws IOException {
    return readTokens(new JsonTokenizer(input));
  }

  private static History readTokens(Tokenizer tokenizer) throws IOException {
    try (TokenPipeline tokens = new TokenPipeline(tokenizer)) {
      return new JepsenReader(tokens).readHistory();
    }
  }

  static InvalidInputException createError(int lineNumber, String cause) {
    return new InvalidInputException("line " + lineNumber + ": " + cause);
  }

  private History readHistory() throws IOException {
    for (long token = tokens.readToken(); token != Token.END_OF_INPUT; token = tokens.readToken()) {
      if (token != Token.SEQUENCE_START) {
        acceptOperation(readOperation(token));
        continue;
      }
      for (long inner = tokens.readToken(); inner != Token.END; inner = tokens.readToken()) {
        acceptOperation(readOperation(inner));
      }
    }
    sessionOfProcess.values().stream()
        .map(session -> session.invocation)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingInt(invocation -> invocation.position))
        .forEach(invocation -> addTransaction(invocation, invocation, Outcome.UNKNOWN));
    if (initialization != null) {
      ignoreOperation(initialization);
    }
    initialState.recordOmissions();
    reportIgnoredFields();
    String ignored = ignoredCount + " client operations are not transactions and are ignored";
    if (hasIgnoredData || hasRemovalBetweenTransactions) {
      history.addOmission(ignored);
    } else if (ignoredCount > 0) {
      history.addWarning(ignored);
    }
    if (!ignoredTokens.isEmpty() || hasRemovalBetweenTransactions) {
      BitSet keys = new BitSet();
      keys.set(0, history.getSymbols().getKeyCount(), hasRemovalBetweenTransactions);
      ignoredTokens
          .intStream()
          .map(history.getSymbols()::findKey)
          .filter(key -> key != NONE)
          .forEach(keys::set);
      for (int key = 0; hasIgnoredComposite && key < history.getSymbols().getKeyCount(); key++) {
        if (COMPOSITE_KEY.matcher(history.getSymbols().formatKey(key)).lookingAt()) {
          keys.set(key);
        }
      }
      history.markSkippedWrites(keys);
    }
    if (hasUnpairedCommit) {
      history.markRealTimeOrderIncomplete();
    }
    if (hasInvocation && unpairedLineNumber > 0) {
      history.addWarning(
          "line "
              + unpairedLineNumber
              + ": no invocation has this :process, so the transaction's start is unknown");
    }
    if (unorderedLineNumber > 0) {
      history.renumberTransactions();
      history.addWarning(
          "line "
              + unorderedLineNumber
              + ": :index does not ascend, so operations are numbered in file order, and real-time order is unknown");
      history.discardRealTimeOrder();
    }
    history.finishAdding();
    return history;
  }

  private void reportIgnoredFields() {
    if (versionLineNumber > 0) {
      history.addOmission(
          "line "
              + versionLineNumber
              + ": the order that :version declares is not checked; remove that field to accept any order that explains the reads");
    }
    if (!ignoredFields.isEmpty()) {
      history.addWarning(
          "these fields of committed transactions are ignored: "
              + String.join(", ", ignoredFields));
    }
  }

  private void recordIgnoredFields(Operation commit) {
    for (String field : commit.unknownFields) {
      if (field.equals("version")) {
        versionLineNumber = versionLineNumber == 0 ? commit.lineNumber : versionLineNumber;
      } else if (ignoredFields.size() < MAXIMUM_NAMED_FIELD_COUNT) {
        ignoredFields.add(String.format(":%.40s", field.replaceAll("\\p{Cntrl}", "?")));
      }
    }
  }

  private Operation readOperation(long first) throws IOException {
    if (first != Token.MAP_START) {
      String text = Token.hasText(first) ? tokens.getText().replaceAll("\\p{Cntrl}", "?") : "";
      throw createError(
          tokens.getLineNumber(),
          "expected an operation map such as {:type :ok ...}"
              + (text.isEmpty() ? "" : String.format(", found '%.40s'", text)));
    }
    Operation operation = new Operation();
    for (long token = tokens.readToken(); token != Token.END; token = tokens.readToken()) {
      String field = readName(token);
      if (field.equals("value")) {
        operation.value.readValue();
        continue;
      }
      long value = tokens.readToken();
      if (value == Token.END) {
        throw createError(tokens.getLineNumber(), "the key :" + field + " has no value");
      }
      switch (field) {
        case "type" -> operation.type = readName(value);
        case "f" -> operation.function = value == Token.NIL ? "txn" : readName(value);
        case "process" -> operation.process = value >= 0 ? value : readProcessName(value);
        case "isofarm/level" ->
            operation.isRepeatableRead = readName(value).equals("repeatable-read");
        case "index" -> readIndex(operation, value);
        default -> {
          if (value != Token.NIL
              && !IRRELEVANT_FIELDS.contains(field)
              && (operation.unknownFields.size() < MAXIMUM_NAMED_FIELD_COUNT
                  || field.equals("version"))) {
            operation.unknownFields = new ArrayList<>(operation.unknownFields);
            operation.unknownFields.add(field);
          }
          skipForm(value);
        }
      }
    }
    lastIndex = operation.index;
    return operation;
  }

  private long readProcessName(long first) throws IOException {
    String name = readName(first);
    if (name.isEmpty()) {
      return NO_PROCESS;
    }
    long unusedProcess = NEMESIS_PROCESS - processOfName.size();
    return processOfName.computeIfAbsent(name, unused -> unusedProcess);
  }

  private void readIndex(Operation operation, long token) throws IOException {
    if (token < 0) {
      skipForm(token); // Jepsen writes -1 or nil before it assigns indexes.
      return;
    }
    operation.index = token;
    if (operation.index <= lastIndex && unorderedLineNumber == 0) {
      unorderedLineNumber = operation.lineNumber;
    }
  }

  /** Consumes a form. Returns its text if it is a name, and otherwise the empty string. */
  private String readName(long first) throws IOException {
    if (Token.hasText(first)) {
      String text = tokens.getText();
      return first == Token.STRING && text.startsWith(":") ? text.substring(1) : text;
    }
    skipForm(first);
    return "";
  }

  private void skipForm(long first) throws IOException {
    for (int depth = Token.isStart(first) ? 1 : 0; depth > 0; ) {
      long token = tokens.readToken();
      depth += Token.isStart(token) ? 1 : token == Token.END ? -1 : 0;
    }
  }

  private void acceptOperation(Operation operation) {
    if (operation.process == NEMESIS_PROCESS) {
      return;
    }
    Outcome outcome = parseOutcome(operation);
    String defect = operation.value.getDefect();
    if (defect != null && !operation.function.equals("txn")) {
      if (!acceptInitialization(operation, outcome)) {
        ignoreOperation(operation);
      }
      return;
    }
    Session session = findSession(operation.process);
    operation.session = operation.process == NO_PROCESS ? NONE : session.number;
    Operation invocation = session.invocation;
    boolean mayOmitValue = outcome != null && outcome != Outcome.COMMITTED && invocation != null;
    if (defect != null && !mayOmitValue) {
      throw createError(operation.lineNumber, defect);
    }
    if (outcome == Outcome.COMMITTED && operation.value.hasReadWithoutResult()) {
      throw createError(operation.lineNumber, "a read of an :ok operation has no result");
    }
    if (outcome != null
        && invocation != null
        && defect == null
        && !matchesInvocation(invocation, operation, outcome)) {
      throw createError(
          operation.lineNumber,
          session.abandonedLineNumber > 0
              ? describeConcurrency(session)
              : "the functions, keys or written values in :value differ from those of the invocation on line "
                  + invocation.lineNumber);
    }
    session.invocation = outcome == null ? operation : null;
    hasInvocation |= outcome == null;
    if (outcome == null && invocation != null) {
      session.abandonedLineNumber = invocation.lineNumber;
      addTransaction(invocation, invocation, Outcome.UNKNOWN);
    } else if (outcome != null && invocation == null && session.abandonedLineNumber > 0) {
      throw createError(operation.lineNumber, describeConcurrency(session));
    } else if (outcome != null) {
      unpairedLineNumber = invocation == null ? operation.lineNumber : unpairedLineNumber;
      hasUnpairedCommit |= invocation == null && outcome == Outcome.COMMITTED;
      addTransaction(invocation, operation, outcome);
    }
  }

  /** Accepts an {@code :init} operation that succeeds before any transaction begins. */
  private boolean acceptInitialization(Operation operation, @Nullable Outcome outcome) {
    if (!operation.function.equals("init")
        || !operation.value.isScalarMap()
        || !sessionOfProcess.isEmpty()) {
      return false;
    } else if (outcome == null && initialization == null) {
      initialization = operation;
      return true;
    } else if (outcome == Outcome.COMMITTED
        && (initialization == null || initialization.process == operation.process)) {
      initialization = null;
      initialState.setEntries(operation.value.getUnparsedTokens());
      return true;
    }
    return false;
  }

  private void ignoreOperation(Operation operation) {
    ignoredCount++;
    hasRemovalAfterTransaction |=
        !sessionOfProcess.isEmpty()
            && !operation.value.hasData()
            && REMOVAL_FUNCTION.matcher(operation.function).find();
    hasIgnoredData |= operation.value.hasData() || operation.function.equals("read");
    if (!operation.function.equals("read")) {
      ignoredTokens.addAll(operation.value.getUnparsedTokens());
      hasIgnoredComposite |= operation.value.isComposite();
    }
  }

  /**
   * An empty invocation leaves its micro-operations open, and a completion that did not succeed may
   * omit some. Any other difference means that one of the two is not what the database received.
   */
  private static boolean matchesInvocation(
      Operation invocation, Operation completion, Outcome outcome) {
    int invokedCount = invocation.value.getOperationCount();
    return invokedCount == 0
        || (completion.value.isSubsequenceOf(invocation.value)
            && (outcome != Outcome.COMMITTED
                || completion.value.getOperationCount() == invokedCount));
  }

  private static String describeConcurrency(Session session) {
    return "concurrent operations need distinct :process values; see the invocation on line "
        + session.abandonedLineNumber;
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

  private Session findSession(long process) {
    Session session = sessionOfProcess.get(process);
    if (session == null) {
      session = new Session(sessionOfProcess.size());
      sessionOfProcess.put(process, session);
    }
    return session;
  }

  private void addTransaction(
      @Nullable Operation invocation, Operation completion, Outcome outcome) {
    hasRemovalBetweenTransactions |= hasRemovalAfterTransaction;
    boolean isCommitted = outcome == Outcome.COMMITTED;
    // A completion that did not succeed may list only some of the writes, or none.
    TransactionValue value =
        !isCommitted
                && invocation != null
                && (completion.value.getDefect() != null
                    || completion.value.getOperationCount() < invocation.value.getOperationCount())
            ? invocation.value
            : completion.value;
    value.addAccesses(isCommitted, initialState);
    if (isCommitted) {
      recordIgnoredFields(completion);
    }
    if (completion.isRepeatableRead) {
      history.markRepeatableRead();
    }
    history.addTransaction(
        completion.index,
        completion.session,
        invocation == null ? NONE : invocation.position,
        completion.position,
        outcome,
        value.getOperationCount());
  }
}
