package isofarm.coordinator.leader;

import isofarm.base.TimeSource;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The time against which a leader checks deadlines: the median of its own wall clock and those of
 * the workers and administrators that call it.
 *
 * <p>A new leader whose clock is far ahead of the last log entry cannot tell an outage from a wrong
 * clock. Other machines' clocks can. See journal/deadline-clock.md.
 */
public final class ClockConsensus {
  /** Workers reach a new leader within this time; see docs/performance.md. */
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(3);

  /** A clock's step counts once it has lasted this long, so that a brief one has no effect. */
  private static final Duration STEP_DELAY = Duration.ofSeconds(15);

  /** A smaller change between two readings is drift or the latency of a request. */
  private static final long MIN_STEP_MILLIS = 2_000;

  /** The default lease timeout, after which a silent worker counts as lost. */
  private static final Duration READING_TIMEOUT = Duration.ofSeconds(60);

  private static final String OWN_CLOCK_ID = "leader";

  private final TimeSource clock;
  private final Map<String, Reading> readingsByClockId = new ConcurrentHashMap<>();
  private long termStartNanos;
  private long agreedOffsetMillis;

  /**
   * What is known of one clock.
   *
   * @param offsetMillis its epoch milliseconds minus the local monotonic clock
   * @param confirmedNanos when it last showed that offset
   */
  private record Reading(long offsetMillis, long confirmedNanos) {}

  ClockConsensus(TimeSource clock) {
    this.clock = clock;
  }

  /** Records that the clock {@code clockId} shows {@code time} now. Any thread may call this. */
  public void recordReading(String clockId, Instant time) {
    readingsByClockId.merge(
        clockId,
        new Reading(computeOffsetMillis(time), clock.getNanos()),
        (previous, current) ->
            Math.abs(current.offsetMillis - previous.offsetMillis) < MIN_STEP_MILLIS
                    || clock.hasElapsed(previous.confirmedNanos, STEP_DELAY)
                ? current
                : previous);
  }

  /** Starts to collect readings. {@code loggedTime} is that of the last applied entry. */
  void startTerm(Instant loggedTime) {
    termStartNanos = clock.getNanos();
    agreedOffsetMillis =
        computeOffsetMillis(loggedTime.equals(Instant.EPOCH) ? clock.getWallTime() : loggedTime);
  }

  /** Returns the median time, or nothing at the start of a term. */
  Optional<Instant> computeTime() {
    recordReading(OWN_CLOCK_ID, clock.getWallTime());
    readingsByClockId
        .values()
        .removeIf(reading -> clock.hasElapsed(reading.confirmedNanos, READING_TIMEOUT));
    if (!clock.hasElapsed(termStartNanos, COLLECTION_TIME)) {
      return Optional.empty();
    }
    long[] offsets =
        readingsByClockId.values().stream().mapToLong(Reading::offsetMillis).sorted().toArray();
    long lower = offsets[(offsets.length - 1) / 2];
    long upper = offsets[offsets.length / 2];
    // Without a second clock to confirm its own, the leader continues the earlier time.
    if (offsets.length > 1) {
      // Of two middle values, the one that continues the earlier time wins.
      agreedOffsetMillis =
          Math.abs(lower - agreedOffsetMillis) <= Math.abs(upper - agreedOffsetMillis)
              ? lower
              : upper;
    }
    return Optional.of(
        Instant.ofEpochMilli(agreedOffsetMillis + TimeUnit.NANOSECONDS.toMillis(clock.getNanos())));
  }

  private long computeOffsetMillis(Instant time) {
    return time.toEpochMilli() - TimeUnit.NANOSECONDS.toMillis(clock.getNanos());
  }
}
