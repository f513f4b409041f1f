package isofarm.history.step;

import java.util.List;

/** The reply to one request. */
public sealed interface Reply {
  Reply OK = new Status("OK");
  Reply NIL = new Nil();

  /** A PUT or DELETE that affected no row, because the key had the requested state already. */
  Reply UNCHANGED = new Status("OK 0 rows");

  /** A DELETE that removed a row. A later write of the key inserts an unrelated row. */
  Reply ROW_DELETED = new Status("OK 1 row");

  /** A PUTIF that found its expected value and wrote, as the integer 1 is recorded. */
  Reply MATCHED = new Value("1");

  /** A PUTIF that wrote nothing. */
  Reply MISMATCHED = new Value("0");

  /** The connection was lost or closed before the reply. The session number is not used again. */
  Reply CLOSED = new Failure("CLOSED");

  /** A status reply, without its {@code +}. */
  record Status(String text) implements Reply {}

  /** An error reply, without its {@code -}. */
  record Failure(String text) implements Reply {}

  /** An absent key. */
  record Nil() implements Reply {}

  /** A bulk string. */
  record Value(String text) implements Reply {}

  /** A scan result: key, value, key, value. */
  record Rows(List<String> keysAndValues) implements Reply {}

  /** Returns whether {@code reply} is a success that states the affected rows. */
  static boolean isRowCount(Reply reply) {
    return reply.equals(UNCHANGED) || reply.equals(ROW_DELETED);
  }

  /** Returns whether the statement is paused; its result is the reply to a later RESUME. */
  static boolean isYield(Reply reply) {
    return reply instanceof Status status && status.text().startsWith("YIELD");
  }

  /** Returns whether the target has already rolled the transaction back. */
  static boolean isAborted(Reply reply) {
    return reply instanceof Failure failure && failure.text().startsWith("ABORTED");
  }

  /** Returns whether the target cannot tell if a commit took effect. */
  static boolean isUnknown(Reply reply) {
    return reply instanceof Failure failure && failure.text().startsWith("UNKNOWN");
  }
}
