package isofarm.history.step;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One target-protocol request.
 *
 * @param first the key, range start, isolation level, savepoint or task name; empty if the verb
 *     takes none
 * @param second the value, suffix, range end or rest of a {@link TransactionMode}; empty if the
 *     verb takes none
 * @param condition the value that a PUTIF expects, or the {@link ScanOptions} of a SCAN; otherwise
 *     empty
 * @param form which equivalent statement form a SQL target uses, modulo the number that it has
 */
public record Request(Verb verb, String first, String second, String condition, int form)
    implements Action {
  public static final Request COMMIT = new Request(Verb.COMMIT, "", "");
  public static final Request ROLLBACK = new Request(Verb.ROLLBACK, "", "");
  public static final Request RESUME = new Request(Verb.RESUME, "", "");
  public static final Request YIELDS_ON = new Request(Verb.YIELDS, "ON", "");

  /** Ends each appended element, so that a list value can be split. */
  public static final char ELEMENT_TERMINATOR = ',';

  public Request(Verb verb, String first, String second) {
    this(verb, first, second, 0);
  }

  public Request(Verb verb, String first, String second, int form) {
    this(verb, first, second, "", form);
  }

  public static Request createConditionalPut(String key, String expectedValue, String value) {
    return new Request(Verb.PUTIF, key, value, expectedValue, 0);
  }

  /**
   * Parses a verb in any letter case and its arguments, or throws {@link InvalidInputException}.
   */
  public static Request parseWords(List<String> words, int form) {
    Verb verb = EnumNames.parseName(Verb.class, "command", words.isEmpty() ? "" : words.get(0));
    Request request =
        new Request(
            verb, words.size() > 1 ? words.get(1) : "", words.size() > 2 ? words.get(2) : "", form);
    if (verb == Verb.BEGIN && words.size() == 3) {
      if (!words.get(2).equalsIgnoreCase(TransactionMode.READ_ONLY)) {
        throw new InvalidInputException(
            "BEGIN takes a level and optionally read-only, got '" + words.get(2) + "'");
      }
      return new Request(verb, words.get(1), TransactionMode.READ_ONLY, form);
    }
    if (verb == Verb.SCAN && words.size() > 3) {
      return request.withScanOptions(ScanOptions.parseWords(words.subList(3, words.size())));
    } else if (verb == Verb.PUTIF && words.size() == 4) {
      return createConditionalPut(words.get(1), words.get(2), words.get(3)).withForm(form);
    }
    int expectedCount = request.listWords().size() - 1;
    if (words.size() - 1 != expectedCount) {
      throw new InvalidInputException(
          verb + " takes " + expectedCount + " arguments, got " + (words.size() - 1));
    }
    return request;
  }

  public Request withForm(int newForm) {
    return new Request(verb, first, second, condition, newForm);
  }

  public Request withScanOptions(ScanOptions options) {
    return new Request(verb, first, second, String.join(" ", options.listWords()), form);
  }

  public ScanOptions getScanOptions() {
    return verb == Verb.SCAN ? ScanOptions.parseText(condition) : ScanOptions.NONE;
  }

  /**
   * Returns this request with {@code mapping} applied to its key, or to both bounds of its range.
   */
  public Request mapKeys(UnaryOperator<String> mapping) {
    return verb.isRead() || verb.isWrite()
        ? new Request(
            verb,
            mapping.apply(first),
            verb.hasRange() ? mapping.apply(second) : second,
            condition,
            form)
        : this;
  }

  /** Returns this request with another value or suffix. Requires {@link Verb#carriesValue}. */
  public Request withValue(String value) {
    return new Request(verb, first, value, condition, form);
  }

  /** Returns this PUTIF with another expected value. */
  public Request withExpectedValue(String expectedValue) {
    return new Request(verb, first, second, expectedValue, form);
  }

  /** Returns the key, or both bounds of the range; nothing if the verb has neither. */
  public List<String> listKeys() {
    return verb.hasRange() ? List.of(first, second) : verb.hasOneKey() ? List.of(first) : List.of();
  }

  /** Returns whether this is an APPEND of exactly one list element. */
  public boolean appendsElement() {
    return verb == Verb.APPEND
        && !second.isEmpty()
        && second.indexOf(ELEMENT_TERMINATOR) == second.length() - 1;
  }

  /** Returns whether this operation may read or write {@code key}. */
  public boolean coversKey(String key) {
    return verb.hasRange()
        ? first.compareTo(key) <= 0 && key.compareTo(second) < 0
        : first.equals(key) && !verb.namesSavepoint();
  }

  /** Returns the verb and its arguments, as they are sent. */
  public List<String> listWords() {
    return switch (verb) {
      case COMMIT, ROLLBACK, RESUME -> List.of(verb.name());
      case BEGIN ->
          second.startsWith(TransactionMode.READ_ONLY)
              ? List.of(verb.name(), first, TransactionMode.READ_ONLY)
              : List.of(verb.name(), first);
      case GET, GETFORUPDATE, DELETE, MAINTAIN, YIELDS, SAVEPOINT, ROLLBACKTO ->
          List.of(verb.name(), first);
      case PUT, APPEND, DELETERANGE -> List.of(verb.name(), first, second);
      case PUTIF -> List.of(verb.name(), first, condition, second);
      case SCAN ->
          condition.isEmpty()
              ? List.of(verb.name(), first, second)
              : Stream.concat(
                      Stream.of(verb.name(), first, second), getScanOptions().listWords().stream())
                  .toList();
    };
  }
}
