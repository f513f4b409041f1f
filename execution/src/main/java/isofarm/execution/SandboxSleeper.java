package isofarm.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import isofarm.base.TimeSource;
import isofarm.target.TargetClock;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Executes the sleeps of a sandboxed run. One that {@link StatementSource#isSleepOptional} ends
 * with its run, or when the run's sleeps cost too much. A replay of the returned duration repeats
 * the execution exactly. See journal/sleep-cost.md.
 */
final class SandboxSleeper {
  /** Every replay of a case repeats its sleep. This many events take about ten seconds. */
  private static final long MAX_EVENTS_PER_SLEEP = 1_000_000;

  // The sleeps may have this many events, and a multiple of those of all other steps.
  private static final long INITIAL_EVENT_COUNT = 500_000;
  private static final int SLEEP_TO_STATEMENT_EVENT_RATIO = 4;

  // Events miss the cost of a target that computes between its system calls. Others stay far below
  // this much CPU time in their sleeps, so that a seed fixes their runs.
  private static final Duration INITIAL_CPU_TIME = Duration.ofSeconds(3);
  private static final long CPU_NANOS_PER_EVENT = 20_000;

  /** In host time. The CPU time of a sleep's first interval is not measured. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final TargetClock clock;
  private final StatementSource source;
  private final long firstEventCount;
  private long spentEventCount;
  private long spentCpuNanos;

  SandboxSleeper(TargetClock clock, StatementSource source) {
    this.clock = clock;
    this.source = source;
    firstEventCount = clock.getEventCount();
  }

  /**
   * Sleeps for {@code millis} or until {@code condition} holds, and returns the duration to record.
   *
   * @param exemptTime how much of the sleep the limits of its cost do not shorten
   */
  int executeSleep(int millis, Duration exemptTime, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = clock.getNanos();
    long startEventCount = clock.getEventCount();
    long endNanos = startNanos + MILLISECONDS.toNanos(millis);
    long endEventCount = startEventCount + countAvailableEvents();
    boolean isOptional = source.isSleepOptional();
    BooleanSupplier isTooCostly =
        () ->
            isOptional
                && clock.getNanos() - startNanos >= exemptTime.toNanos()
                && (clock.getEventCount() > endEventCount || exceedsCpuLimit());

    if (sleepWithPolls(endNanos, condition, isTooCostly) && !condition.getAsBoolean()) {
      // A replay sleeps for whole milliseconds.
      millis = Math.min(millis, countStartedMillis(startNanos));
      var unused =
          clock.sleepUntil(condition, startNanos + MILLISECONDS.toNanos(millis) - clock.getNanos());
    }
    spentEventCount += isOptional ? clock.getEventCount() - startEventCount : 0;
    return condition.getAsBoolean() ? countStartedMillis(startNanos) : millis;
  }

  /** Returns whether the sleep has ended before {@code endNanos}. */
  private boolean sleepWithPolls(
      long endNanos, BooleanSupplier condition, BooleanSupplier isTooCostly)
      throws InterruptedException {
    BooleanSupplier isEnded = () -> condition.getAsBoolean() || isTooCostly.getAsBoolean();
    long cpuNanos = -1;
    while (true) {
      long pollNanos = TimeSource.SYSTEM.getNanos();
      var unused =
          clock.sleepUntil(
              () ->
                  isEnded.getAsBoolean() || TimeSource.SYSTEM.hasElapsed(pollNanos, POLL_INTERVAL),
              endNanos - clock.getNanos());
      if (clock.getNanos() >= endNanos) {
        return false;
      } else if (isEnded.getAsBoolean()
          || (!source.acceptSleepProgress() && source.isSleepOptional())) {
        return true;
      } else if (source.isSleepOptional()) {
        long earlierCpuNanos = cpuNanos;
        cpuNanos = clock.measureCpuNanos();
        // The sum decreases when a process exits.
        spentCpuNanos += earlierCpuNanos < 0 ? 0 : Math.max(0, cpuNanos - earlierCpuNanos);
      }
    }
  }

  private long countRunEvents() {
    return clock.getEventCount() - firstEventCount;
  }

  private long countAvailableEvents() {
    return Math.min(
        MAX_EVENTS_PER_SLEEP,
        INITIAL_EVENT_COUNT
            + SLEEP_TO_STATEMENT_EVENT_RATIO * (countRunEvents() - spentEventCount)
            - spentEventCount);
  }

  private boolean exceedsCpuLimit() {
    return spentCpuNanos > INITIAL_CPU_TIME.toNanos() + CPU_NANOS_PER_EVENT * countRunEvents();
  }

  private int countStartedMillis(long startNanos) {
    return 1 + (int) NANOSECONDS.toMillis(clock.getNanos() - startNanos);
  }
}
