package isofarm.history.step;

/**
 * Writes of long values that nothing reads. They start the background work of a target, such as a
 * flush, at a known statement.
 */
public final class VolumeFiller {
  /** Follows every other generated key, so that no scan covers it. */
  private static final String KEY_PREFIX = "~volume";

  private static final String VALUE = "v".repeat(33_000);

  /** Later writes replace earlier ones, which bounds the store and gives compactions work. */
  private static final int KEY_COUNT = 32;

  private VolumeFiller() {}

  public static Request createWrite(int number) {
    return new Request(Verb.PUT, KEY_PREFIX + number % KEY_COUNT, VALUE);
  }

  /** Returns whether {@code step} is the write of a filler, a task or a sleep. */
  public static boolean startsBackgroundWork(Step step) {
    return step.hasVerb(Verb.MAINTAIN)
        || step.action() instanceof Action.Sleep
        || (step.isRequest() && isFiller(step.request()));
  }

  public static boolean isFiller(Request request) {
    return request.verb() == Verb.PUT && request.second().equals(VALUE);
  }
}
