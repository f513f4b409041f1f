package isofarm.history.step;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Moves a schedule to a key range of its own, so that it finds no keys on a used instance. Key
 * order and scan results are preserved; key lengths and hashes are not.
 */
public record KeyPrefix(String text) {
  public static final KeyPrefix NONE = new KeyPrefix("");

  /** Bounds the data that accumulates in an instance without RESET. */
  public static final int MAX_RESET_COUNT = 1000;

  /**
   * Returns the prefix that replaces reset number {@code resetCount} on a target without RESET. It
   * is disjoint from the prefixes {@code _N_}, which a stored schedule may use before the first
   * reset.
   */
  public static KeyPrefix forReset(int resetCount) {
    return new KeyPrefix("__" + Integer.toString(resetCount, Character.MAX_RADIX) + "_");
  }

  /** Returns the prefix of repetition {@code index} of a {@link RaceBlock}; the first has none. */
  public static KeyPrefix forRepetition(int index) {
    return index == 0 ? NONE : new KeyPrefix("_" + index + "_");
  }

  /** Returns {@code step} with this prefix in its request and reply, and without its SQL text. */
  Step addToStep(Step step) {
    Reply reply = mapKeys(step.reply(), key -> text + key);
    return new Step(
        step.session(), addToAction(step.action()), reply, step.delay(), step.raced(), null);
  }

  /** Reverses {@link #addToStep}. */
  Step removeFromStep(Step step) {
    if (!step.isOperation()) {
      return new Step(
          step.session(),
          step.action(),
          removeFromReply(step.reply()),
          step.delay(),
          step.raced(),
          null);
    }

    return new Step(
        step.session(),
        step.request().mapKeys(key -> key.substring(text.length())),
        removeFromReply(step.reply()),
        step.delay(),
        step.raced(),
        null);
  }

  public Action addToAction(Action action) {
    return action instanceof Request request ? addToRequest(request) : action;
  }

  public Request addToRequest(Request request) {
    return text.isEmpty() ? request : request.mapKeys(key -> text + key);
  }

  /** A scanned key without the prefix is outside the scanned range, and is left as it is. */
  public Reply removeFromReply(Reply reply) {
    return mapKeys(reply, key -> key.startsWith(text) ? key.substring(text.length()) : key);
  }

  private Reply mapKeys(Reply reply, UnaryOperator<String> mapping) {
    if (text.isEmpty() || !(reply instanceof Reply.Rows rows)) {
      return reply;
    }
    List<String> keysAndValues = new ArrayList<>(rows.keysAndValues());
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      keysAndValues.set(index, mapping.apply(keysAndValues.get(index)));
    }
    return new Reply.Rows(keysAndValues);
  }
}
