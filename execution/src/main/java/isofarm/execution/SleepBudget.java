package isofarm.execution;

/**
 * Limits the optional sleeps of a sandboxed run. Virtual time costs only the target's own wake-ups,
 * which range from none to thousands a second. They are counted in the sandbox's events, and not in
 * host time, so that a seed fixes its sleeps.
 */
final class SleepBudget {
  /** About half a second of host time, so that a short run can sleep too. */
  private static final long INITIAL_EVENT_COUNT = 50_000;

  /** Every replay of a case repeats its sleep, so one takes at most a few seconds of host time. */
  private static final long MAX_EVENTS_PER_SLEEP = 500_000;

  /** Until a sleep has been measured: three nodes that exchange heartbeats every 20 ms. */
  private static final double DEFAULT_EVENTS_PER_MILLI = 5;

  /** A shorter sleep mostly measures the end of the preceding statements. */
  private static final int MIN_MEASURED_MILLIS = 500;

  private final double share;
  private double eventsPerMilli = DEFAULT_EVENTS_PER_MILLI;
  private int measuredMillis = MIN_MEASURED_MILLIS;
  private long spentEventCount;
  private boolean hasReservation;

  /** The sleeps may cause {@code share} of the run's events. */
  SleepBudget(double share) {
    this.share = share;
  }

  void recordSleep(int millis, long eventCount) {
    spentEventCount += hasReservation ? eventCount : 0;
    hasReservation = false;
    if (millis >= measuredMillis) {
      measuredMillis = millis;
      eventsPerMilli = (eventCount + 1.0) / millis;
    }
  }

  /**
   * Returns how much of {@code millis} a run with {@code runEventCount} events so far may sleep.
   * The next sleep is charged.
   */
  int reserveMillis(int millis, long runEventCount) {
    double availableCount =
        Math.min(
            MAX_EVENTS_PER_SLEEP, INITIAL_EVENT_COUNT + share * runEventCount - spentEventCount);
    hasReservation = true;
    return (int) Math.min(millis, Math.max(0, availableCount) / eventsPerMilli);
  }
}
