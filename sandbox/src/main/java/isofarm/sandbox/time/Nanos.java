package isofarm.sandbox.time;

/** Durations in nanoseconds. */
public final class Nanos {
  public static final long MICROSECOND = 1000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  private Nanos() {}
}
