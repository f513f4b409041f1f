package isofarm.standin.engine;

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
    COMMIT,
    ROLLBACK
  }

  private final Kind kind;
  private final String key;
  private final String argument;
  private final boolean yieldsEnabled;
  private int passedPointMask;

  /** {@code argument} is the value, the suffix or the scan's end; unused strings are empty. */
  public Statement(Kind kind, String key, String argument, boolean yieldsEnabled) {
    this.kind = kind;
    this.key = key;
    this.argument = argument;
    this.yieldsEnabled = yieldsEnabled;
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
    if (kind == Kind.DELETE) {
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
