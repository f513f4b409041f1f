package isofarm.history.step;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import java.util.List;

/**
 * One target-protocol request.
 *
 * @param first the key, scan start, isolation level or task name; empty if the verb takes none
 * @param second the value, suffix, scan end or rest of a {@link TransactionMode}; empty if the verb
 *     takes none
 * @param form which equivalent statement form a SQL target uses, modulo the number that it has
 */
public record Request(Verb verb, String first, String second, int form) implements Action {
  public static final Request COMMIT = new Request(Verb.COMMIT, "", "");
  public static final Request ROLLBACK = new Request(Verb.ROLLBACK, "", "");
  public static final Request RESUME = new Request(Verb.RESUME, "", "");
  public static final Request YIELDS_ON = new Request(Verb.YIELDS, "ON", "");

  /** Ends each appended element, so that a list value can be split. */
  public static final char ELEMENT_TERMINATOR = ',';

  public Request(Verb verb, String first, String second) {
    this(verb, first, second, 0);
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
    int expectedCount = request.listWords().size() - 1;
    if (words.size() - 1 != expectedCount) {
      throw new InvalidInputException(
          verb + " takes " + expectedCount + " arguments, got " + (words.size() - 1));
    }
    return request;
  }

  public Request withForm(int newForm) {
    return new Request(verb, first, second, newForm);
  }

  /** Returns whether this is an APPEND of exactly one list element. */
  public boolean appendsElement() {
    return verb == Verb.APPEND
        && !second.isEmpty()
        && second.indexOf(ELEMENT_TERMINATOR) == second.length() - 1;
  }

  /** Returns whether this operation reads or writes {@code key}. */
  public boolean coversKey(String key) {
    return verb == Verb.SCAN
        ? first.compareTo(key) <= 0 && key.compareTo(second) < 0
        : first.equals(key);
  }

  /** Returns the verb and its arguments, as they are sent. */
  public List<String> listWords() {
    return switch (verb) {
      case COMMIT, ROLLBACK, RESUME -> List.of(verb.name());
      case BEGIN ->
          second.startsWith(TransactionMode.READ_ONLY)
              ? List.of(verb.name(), first, TransactionMode.READ_ONLY)
              : List.of(verb.name(), first);
      case GET, GETFORUPDATE, DELETE, MAINTAIN, YIELDS -> List.of(verb.name(), first);
      case PUT, APPEND, SCAN -> List.of(verb.name(), first, second);
    };
  }
}
