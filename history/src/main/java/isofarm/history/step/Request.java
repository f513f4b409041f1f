package isofarm.history.step;

import java.util.List;

/**
 * One target-protocol request.
 *
 * @param first the key, scan start, isolation level or task name; empty if the verb takes none
 * @param second the value, suffix or scan end; empty if the verb takes none
 * @param form which equivalent statement form a SQL target uses, modulo the number that it has
 */
public record Request(Verb verb, String first, String second, int form) {
  public static final Request COMMIT = new Request(Verb.COMMIT, "", "");
  public static final Request ROLLBACK = new Request(Verb.ROLLBACK, "", "");
  public static final Request RESUME = new Request(Verb.RESUME, "", "");
  public static final Request YIELDS_ON = new Request(Verb.YIELDS, "ON", "");

  /** Ends each appended element, so that a list value can be split. */
  public static final char ELEMENT_TERMINATOR = ',';

  public Request(Verb verb, String first, String second) {
    this(verb, first, second, 0);
  }

  /** Returns the verb and its arguments, as they are sent. */
  public List<String> listWords() {
    return switch (verb) {
      case COMMIT, ROLLBACK, RESUME -> List.of(verb.name());
      case BEGIN, GET, GETFORUPDATE, DELETE, MAINTAIN, YIELDS -> List.of(verb.name(), first);
      case PUT, APPEND, SCAN -> List.of(verb.name(), first, second);
    };
  }
}
