package isofarm.history.jepsen;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.ListTrie;
import isofarm.history.table.Symbols;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parsed {@code :value} of one operation. The other fields may come later and decide whether it
 * is a transaction at all, so a value of another shape is a recorded defect and no error.
 */
final class TransactionValue {
  /** Strings that would be confused with an integer, a keyword or a symbol. */
  private static final Pattern AMBIGUOUS_STRING = Pattern.compile("-?[0-9.]+|:.*|true|false|nil");

  private static final Set<String> READ_FUNCTIONS = Set.of("r", ":r", "read");

  private static final Set<String> WRITE_FUNCTIONS =
      Set.of("w", ":w", "write", "append", ":append");

  private static final Pattern NUMBER =
      Pattern.compile("([+-]?[0-9]{1,400}(\\.[0-9]{0,400})?([eE][+-]?[0-9]{1,3})?)[NM]?");

  private static final int WRITE = 0;
  private static final int APPEND = 1;
  private static final int DELETE = 2;
  private static final int NIL_READ = 3;
  private static final int VALUE_READ = 4;
  private static final int LIST_READ = 5;
  private static final int FIELD_COUNT = 3;

  private final TokenPipeline tokens;
  private final History history;
  private final Symbols symbols;

  /** Per micro-operation: its kind, its key, and its token or list. */
  private int[] fields = new int[8 * FIELD_COUNT];

  private int operationCount;

  private @Nullable String defect = "the operation has no :value";
  private int depth;
  private boolean hasData;
  private boolean isComposite;
  private boolean isScalarMap;
  private boolean hasReadWithoutResult;
  private @Nullable IntList unparsedTokens;

  TransactionValue(TokenPipeline tokens, History history) {
    this.tokens = tokens;
    this.history = history;
    symbols = history.getSymbols();
  }

  /** Returns why the value is not a sequence of micro-operations, or null if it is one. */
  @Nullable String getDefect() {
    return defect;
  }

  /** Returns whether the value is present and not nil. */
  boolean hasData() {
    return hasData;
  }

  /** Returns whether a read has the form {@code [:r key]}. */
  boolean hasReadWithoutResult() {
    return hasReadWithoutResult;
  }

  /** Returns whether the value is a collection, which can be or contain a composite key. */
  boolean isComposite() {
    return isComposite;
  }

  /** Returns whether {@link #getUnparsedTokens} alternates all keys and values of a map. */
  boolean isScalarMap() {
    return isScalarMap && getUnparsedTokens().size() % 2 == 0;
  }

  /** Returns whether {@code other} has all these micro-operations in order, whatever they read. */
  boolean isSubsequenceOf(TransactionValue other) {
    int matchCount = 0;
    for (int index = 0; index < other.operationCount && matchCount < operationCount; index++) {
      int own = matchCount * FIELD_COUNT;
      int candidate = index * FIELD_COUNT;
      boolean hasSameRequest =
          fields[own] >= NIL_READ
              ? other.fields[candidate] >= NIL_READ
              : fields[own] == other.fields[candidate]
                  && fields[own + 2] == other.fields[candidate + 2];
      matchCount += hasSameRequest && fields[own + 1] == other.fields[candidate + 1] ? 1 : 0;
    }
    return matchCount == operationCount;
  }

  int getOperationCount() {
    return operationCount;
  }

  /** Consumes one form of any shape. */
  void readValue() throws IOException {
    operationCount = 0;
    defect = readMicroOperations();
    while (depth > 0) {
      long token = readToken();
      // A JSON object spells the key 4 as "4".
      isScalarMap &=
          token == Token.STRING
              ? getUnparsedTokens().size() % 2 == 1
                  || !AMBIGUOUS_STRING.matcher(tokens.getText()).matches()
              : token >= 0 || Token.hasText(token) || depth == 0;
      addUnparsedToken(token);
    }
    for (int operation = 0; defect != null && operation < operationCount; operation++) {
      getUnparsedTokens().add(symbols.getKeyToken(fields[operation * FIELD_COUNT + 1]));
    }
  }

  /** Returns the scalars and keys of a value with a defect, any of which may name a written key. */
  IntList getUnparsedTokens() {
    if (unparsedTokens == null) {
      unparsedTokens = new IntArrayList();
    }
    return unparsedTokens;
  }

  private void addUnparsedToken(long token) throws IOException {
    if (token >= 0 || Token.hasText(token)) {
      getUnparsedTokens().add(internForm(token, false));
    }
  }

  private long readToken() throws IOException {
    long token = tokens.readToken();
    if (Token.isStart(token)) {
      depth++;
    } else if (token == Token.END && depth-- == 0) {
      throw JepsenReader.createError(tokens.getLineNumber(), "the key :value has no value");
    }
    return token;
  }

  private @Nullable String readMicroOperations() throws IOException {
    long first = readToken();
    hasData = first != Token.NIL;
    isComposite = Token.isStart(first);
    isScalarMap = first == Token.MAP_START;
    if (first != Token.SEQUENCE_START) {
      addUnparsedToken(first);
      return "expected a vector of micro-operations as :value";
    }
    for (long token = readToken(); token != Token.END; token = readToken()) {
      if (token != Token.SEQUENCE_START || !readMicroOperation()) {
        addUnparsedToken(token);
        return "expected each micro-operation to be [:r key value], [:w key value] or"
            + " [:append key element], and no value to be a set";
      }
    }
    return null;
  }

  private boolean readMicroOperation() throws IOException {
    long token = readToken();
    String function = Token.hasText(token) ? tokens.getText() : "";
    if (!READ_FUNCTIONS.contains(function) && !WRITE_FUNCTIONS.contains(function)) {
      addUnparsedToken(token);
      return false;
    } else if ((token = readToken()) == Token.END) {
      return false;
    }
    int key = symbols.internKey(internForm(token, false));
    token = readToken();
    if (token == Token.END && READ_FUNCTIONS.contains(function)) {
      hasReadWithoutResult = true;
      addFields(NIL_READ, key, NONE);
      return true;
    } else if (token == Token.END || token == Token.SET_START) {
      getUnparsedTokens().add(symbols.getKeyToken(key));
      return false;
    }
    switch (function) {
      case "append", ":append" -> addFields(APPEND, key, internForm(token, true));
      case "w", ":w", "write" ->
          addFields(token == Token.NIL ? DELETE : WRITE, key, internForm(token, false));
      default -> readResult(key, token);
    }
    return readToken() == Token.END;
  }

  private void readResult(int key, long first) throws IOException {
    if (first == Token.NIL) {
      addFields(NIL_READ, key, NONE);
    } else if (first == Token.SEQUENCE_START) {
      ListTrie lists = history.getLists();
      int list = NONE;
      for (long token = readToken(); token != Token.END; token = readToken()) {
        list = lists.extendList(key, list, internForm(token, true));
      }
      addFields(LIST_READ, key, list);
    } else {
      addFields(VALUE_READ, key, internForm(first, false));
    }
  }

  private void addFields(int kind, int key, int value) {
    int offset = operationCount++ * FIELD_COUNT;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, 2 * offset);
    }
    fields[offset] = kind;
    fields[offset + 1] = key;
    fields[offset + 2] = value;
  }

  private int internForm(long first, boolean isElement) throws IOException {
    return first >= 0 && first <= Integer.MAX_VALUE ? (int) first : internText(first, isElement);
  }

  private int internText(long first, boolean isElement) throws IOException {
    String text = readForm(first);
    if (first == Token.OTHER
        && text.matches("[0-9]{1,10}")
        && Long.parseLong(text) <= Integer.MAX_VALUE) {
      return Integer.parseInt(text);
    }
    String terminator = String.valueOf(Request.ELEMENT_TERMINATOR);
    return symbols.internText(isElement ? text.replace(terminator, "\\x2c") + terminator : text);
  }

  /**
   * Returns a text that is equal for equal forms, whatever the order of map entries and set
   * members.
   */
  private String readForm(long first) throws IOException {
    if (!Token.isStart(first)) {
      return formatToken(first);
    }
    List<String> members = new ArrayList<>();
    boolean isMapValue = false;
    for (long token = readToken(); token != Token.END; token = readToken()) {
      String text = readForm(token);
      members.add(isMapValue ? members.remove(members.size() - 1) + " " + text : text);
      isMapValue = first == Token.MAP_START && !isMapValue;
    }
    if (first != Token.SEQUENCE_START) {
      members.sort(null);
    }
    members.add(0, formatToken(first));
    members.add(formatToken(Token.END));
    return String.join(" ", members);
  }

  /**
   * Returns one spelling for each integer and each decimal, and any other {@code text} unchanged.
   */
  private static String normalizeNumber(String text) {
    Matcher number = NUMBER.matcher(text);
    if (!number.matches()) {
      return text;
    }
    BigDecimal value = new BigDecimal(number.group(1)).stripTrailingZeros();
    boolean isInteger = number.group(2) == null && number.group(3) == null;
    return value.setScale(Math.max(value.scale(), isInteger ? 0 : 1)).toPlainString();
  }

  private String formatToken(long token) {
    if (token >= 0) {
      return Long.toString(token);
    }
    return switch ((int) token) {
      case Token.MAP_START -> "{";
      case Token.SEQUENCE_START -> "[";
      case Token.SET_START -> "#{";
      case Token.NIL -> "nil";
      case Token.KEYWORD -> ":" + tokens.getText();
      case Token.STRING ->
          AMBIGUOUS_STRING.matcher(tokens.getText()).matches()
              ? '"' + tokens.getText() + '"'
              : tokens.getText();
      case Token.OTHER -> normalizeNumber(tokens.getText());
      default -> "]";
    };
  }

  /** Adds the writes to the history, and the reads too if {@code includesReads}. */
  void addAccesses(boolean includesReads, InitialState initialState) {
    for (int operation = 0; operation < getOperationCount(); operation++) {
      int kind = fields[operation * FIELD_COUNT];
      int key = fields[operation * FIELD_COUNT + 1];
      int value = fields[operation * FIELD_COUNT + 2];
      if (kind >= NIL_READ && !includesReads) {
        continue;
      } else if (initialState.containsKey(key)) {
        if (kind == NIL_READ || kind == VALUE_READ) {
          initialState.addRead(operation, key, value);
          continue;
        } else if (kind != WRITE || initialState.isInitialValue(key, value)) {
          initialState.excludeKey(key);
        }
      }
      switch (kind) {
        case WRITE -> history.addValueAccess(operation, Verb.PUT, key, value);
        case APPEND -> history.addValueAccess(operation, Verb.APPEND, key, value);
        case DELETE -> history.addNilAccess(operation, Verb.DELETE, key);
        case NIL_READ -> history.addNilAccess(operation, Verb.GET, key);
        case VALUE_READ -> history.addValueAccess(operation, Verb.GET, key, value);
        default -> history.addListRead(operation, Verb.GET, key, value);
      }
    }
  }
}
