package isofarm.standin.engine;

import isofarm.shim.Command;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One statement of a transaction, with the pause points that it has already passed. */
public final class Statement {
  /** The requests that execute inside a transaction. */
  public enum Kind {
    GET,
    GET_FOR_UPDATE,
    SCAN,
    PUT,
    APPEND,
    DELETE,
    DELETE_RANGE,
    PUT_IF,
    SAVEPOINT,
    ROLLBACK_TO,
    COMMIT,
    ROLLBACK
  }

  private final Kind kind;
  private final String key;
  private final String argument;
  private final boolean yieldsEnabled;
  private int passedPointMask;
  private String expectedValue = "";
  private boolean isReverse;
  private int limit = Command.NO_LIMIT;

  /** {@code argument} is the value, the suffix or the scan's end; unused strings are empty. */
  public Statement(Kind kind, String key, String argument, boolean yieldsEnabled) {
    this.kind = kind;
    this.key = key;
    this.argument = argument;
    this.yieldsEnabled = yieldsEnabled;
  }

  /** Returns the statement of a valid {@code request}. */
  public static Statement fromRequest(Kind kind, List<String> request, boolean yieldsEnabled) {
    int argumentIndex = kind == Kind.PUT_IF ? 3 : 2;
    Statement statement =
        new Statement(
            kind,
            request.size() > 1 ? request.get(1) : "",
            request.size() > argumentIndex ? request.get(argumentIndex) : "",
            yieldsEnabled);
    if (kind == Kind.PUT_IF) {
      statement.expectedValue = request.get(2);
    } else if (kind == Kind.SCAN) {
      statement.isReverse = Command.isReverseScan(request);
      statement.limit = Command.parseScanLimit(request);
    }
    return statement;
  }

  /** Returns whether this conditional put expects {@code value}; null means absent. */
  public boolean expectsValue(@Nullable String value) {
    return expectedValue.equals(value);
  }

  public KeyRange getRange() {
    return new KeyRange(key, argument);
  }

  public boolean isReverse() {
    return isReverse;
  }

  public int getLimit() {
    return limit;
  }

  /** Returns {@code rows} in the order of this scan. */
  public <V extends @Nullable Object> SortedMap<String, V> orderRows(SortedMap<String, V> rows) {
    return isReverse ? new TreeMap<>(rows).descendingMap() : rows;
  }

  /** Returns the rows that this scan returns of all {@code rows} in its range, in its order. */
  public Map<String, String> selectRows(SortedMap<String, String> rows) {
    Map<String, String> selected = new LinkedHashMap<>();
    for (Map.Entry<String, String> row : orderRows(rows).entrySet()) {
      if (selected.size() == limit) {
        break;
      }
      selected.put(row.getKey(), row.getValue());
    }
    return selected;
  }

  /** Returns the part of its range that this scan has read if it ends at {@code lastKey}. */
  public KeyRange getRangeUpTo(String lastKey) {
    return isReverse ? new KeyRange(lastKey, argument) : new KeyRange(key, lastKey + '\0');
  }

  public Kind getKind() {
    return kind;
  }

  public String getKey() {
    return key;
  }

  public String getArgument() {
    return argument;
  }

  /** Returns the result of this write on {@code oldValue}; null means absent. */
  public @Nullable String computeNewValue(@Nullable String oldValue) {
    if (kind == Kind.DELETE || kind == Kind.DELETE_RANGE) {
      return null;
    }
    return kind == Kind.APPEND && oldValue != null ? oldValue.concat(argument) : argument;
  }

  /** Returns true if the statement must pause at {@code point}, which happens at most once. */
  public boolean reachPoint(PausePoint point) {
    if (!yieldsEnabled) {
      return false;
    }
    int pointBit = 1 << point.ordinal();
    boolean isFirstVisit = (passedPointMask & pointBit) == 0;
    passedPointMask |= pointBit;
    return isFirstVisit;
  }
}
