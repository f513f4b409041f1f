package isofarm.execution;

import isofarm.execution.OffsetSearch.State;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.TargetClock;
import isofarm.target.ThreadScheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Times the statements of the race of a {@link isofarm.history.step.RaceBlock}, differently in each
 * repetition. It waits for a random part of the outer statement's latency, suspends the thread that
 * executes it, and lets the inner statements complete. Every instruction of the outer statement is
 * thereby a pause point, also on one core (journal/races.md).
 *
 * <p>While a thread is suspended, nothing may wait for the target without a short timeout, because
 * that thread can hold any mutex.
 */
public final class RaceTimer {
  private static final int LATENCY_MEASUREMENT_PERIOD = 30;
  private static final int INITIAL_THREAD_MEASUREMENT_COUNT = 2;

  /** Reading the activity of all threads takes as long as several repetitions. */
  private static final int THREAD_MEASUREMENT_PERIOD = 200;

  /** A statement that takes this many times its usual latency counts as blocked. */
  private static final int TIMEOUT_FACTOR = 10;

  private static final int LOCK_WAIT_TIMEOUT_FACTOR = 3;

  private static final long DEFAULT_LATENCY_NANOS = 500_000;

  /** Without a suspension, offsets are spread over this many powers of two. */
  private static final int OFFSET_SCALE_COUNT = 6;

  /** One race in this many keeps the target's priority, without which a busy core never runs it. */
  private static final int NORMAL_PRIORITY_PERIOD = 5;

  private final Instance instance;
  private final Sessions sessions;
  private final TargetClock clock;
  private final ThreadScheduler scheduler;
  private final RandomGenerator random;
  private final boolean hasSeveralCores;
  private final Map<Verb, RecentSamples<Long>> latenciesByVerb = new EnumMap<>(Verb.class);
  private final Map<Executable, RecentSamples<List<Integer>>> activeThreads = new HashMap<>();

  private RecentSamples<Long> outerLatencies = new RecentSamples<>();

  private OffsetSearch offsets;

  private long offsetNanos;

  /** Null unless the current repetition has suspended a thread, at {@code offsetNanos}. */
  private @Nullable State suspensionState;

  private @Nullable Session outer;
  private @Nullable Supplier<List<Integer>> activity;
  private ThreadScheduler.@Nullable Suspension suspended;

  /** Whether a statement of the current block has waited for a lock. */
  private boolean hasLockWaits;

  /** Whether the outer statement of this repetition runs alone. */
  private boolean isMeasuring;

  /** The thread that this repetition suspends, or 0. */
  private int threadId;

  private int raceCount;
  private int suspensionCount;
  private int refusalCount;

  private int overlapCount;

  /** Statements that the same threads execute: those of one session, or one maintenance task. */
  private record Executable(int session, String task) {}

  RaceTimer(Instance instance, ThreadScheduler scheduler, Sessions sessions) {
    this.scheduler = scheduler;
    clock = instance.getClock();
    random = scheduler.getRandom();
    hasSeveralCores = scheduler.getCoreCount() > 1;
    offsets = new OffsetSearch(random);
    this.instance = instance;
    this.sessions = sessions;
  }

  /** Forgets the latency of the outer statement, because later races have another. */
  public void startBlock() {
    outerLatencies = new RecentSamples<>();
    offsets = new OffsetSearch(random);
    hasLockWaits = false;
  }

  /** Ends a repetition whose replies have the hash {@code replyHash}. */
  public void endRepetition(long replyHash) {
    if (suspensionState != null) {
      offsets.addSample(new OffsetSearch.Sample(offsetNanos, suspensionState, replyHash));
      suspensionState = null;
    }
  }

  public RaceCounts getCounts() {
    return new RaceCounts(raceCount, suspensionCount, refusalCount, overlapCount);
  }

  /** Must precede the sending of each request. */
  void prepareRelease(Release release) throws InterruptedException {
    hasLockWaits |= outer == null && !sessions.getOutstanding().isEmpty();
    if (outer != null || !release.raced()) {
      return;
    }
    RecentSamples<List<Integer>> threads = getActiveThreads(release.session(), release.request());
    boolean findsThreads =
        isMeasurementDue(threads, INITIAL_THREAD_MEASUREMENT_COUNT, THREAD_MEASUREMENT_PERIOD);
    isMeasuring = findsThreads || isMeasurementDue(outerLatencies, 1, LATENCY_MEASUREMENT_PERIOD);

    threadId = isMeasuring || (hasSeveralCores && random.nextBoolean()) ? 0 : drawThreadId(threads);
    if (threadId != 0 && random.nextInt(NORMAL_PRIORITY_PERIOD) > 0) {
      scheduler.lowerPriority(threadId);
    }
    // The threads of earlier statements may not have returned to their waits yet.
    clock.sleepNanos(getLatencyNanos(Verb.BEGIN));
    activity = findsThreads ? scheduler.observeThreads() : null;
  }

  private boolean isMeasurementDue(RecentSamples<?> samples, int initialCount, int period) {
    return samples.countSamples() < initialCount || random.nextInt(period) == 0;
  }

  private RecentSamples<List<Integer>> getActiveThreads(int session, Request request) {
    return activeThreads.computeIfAbsent(
        new Executable(session, request.verb() == Verb.MAINTAIN ? request.first() : ""),
        unused -> new RecentSamples<>());
  }

  /** Returns when the step after the request that {@code released} has just sent is due. */
  void awaitNextRelease(Session released) throws InterruptedException {
    if (outer != null) {
      awaitInnerStatements(outer, released);
    } else if (released.isRaced) {
      outer = released;
      if (isMeasuring) {
        measureStatement(released);
      } else {
        startRace(released);
        scheduler.restorePriorities();
      }
    } else if (!hasLockWaits) {
      // This saves the probes that other blocks' lock waits have made eager.
      sessions.pollReplies(TIMEOUT_FACTOR * getLatencyNanos(released.request.verb()));
    }
  }

  private void measureStatement(Session released) throws InterruptedException {
    long timeoutNanos = TIMEOUT_FACTOR * getLatencyNanos(released.request.verb());
    while (released.isOutstanding && sessions.pollReplies(timeoutNanos)) {
      // The reply was that of a statement that this one woke.
    }
    outerLatencies.addSample(
        released.isOutstanding
            ? getLatencyNanos(released.request.verb())
            : clock.getNanos() - released.releaseNanos);
    if (activity != null) {
      getActiveThreads(released.number, released.request).addSample(activity.get());
      activity = null;
    }
  }

  private void startRace(Session released) throws InterruptedException {
    raceCount++;

    long latencyNanos = outerLatencies.findMedian().orElseThrow();
    if (threadId != 0) {
      suspendStatement(released, latencyNanos);
    } else if (hasSeveralCores) {
      // Both statements need about the same time to reach the engine, so small offsets matter most.
      scheduler.spinNanos(random.nextLong(latencyNanos + 1) >> random.nextInt(OFFSET_SCALE_COUNT));
    } else {
      clock.sleepNanos(random.nextLong(latencyNanos + 1));
    }
  }

  private void suspendStatement(Session released, long latencyNanos) throws InterruptedException {
    offsetNanos = offsets.drawOffsetNanos(latencyNanos);
    clock.sleepNanos(offsetNanos);
    ThreadScheduler.Suspension thread = scheduler.suspendThread(threadId);
    suspended = thread;
    if (thread == null) {
      refusalCount++;
      return;
    }
    suspensionCount++;
    sessions.pollReplies(0);
    if (released.isOutstanding) {
      suspensionState = thread.isInUserCode() ? State.IN_USER_CODE : State.IN_SYSTEM_CALL;
    } else {
      suspensionState = State.COMPLETED;
    }
  }

  /** A background thread is seldom active in two measurements. A pool may have no such thread. */
  private int drawThreadId(RecentSamples<List<Integer>> samples) {
    List<Integer> first = samples.drawSample(random);
    List<Integer> common = new ArrayList<>(first);
    common.retainAll(samples.drawSample(random));
    common.retainAll(samples.drawSample(random));
    List<Integer> candidates = common.isEmpty() ? first : common;
    return candidates.isEmpty() ? 0 : candidates.get(random.nextInt(candidates.size()));
  }

  private void awaitInnerStatements(Session outerSession, Session released)
      throws InterruptedException {
    awaitReply(released);
    overlapCount +=
        suspended != null && outerSession.isOutstanding && !released.isOutstanding ? 1 : 0;
    // A lost connection is followed by a health check and a new connection.
    if (!released.isRaced
        || sessions.getAnswered().stream().anyMatch(session -> session.state.isClosed())) {
      endRace();
    }
  }

  /** Resumes the outer statement, if a race is in progress, and gives it time to complete. */
  void endRace() throws InterruptedException {
    Session resumed = outer;
    resumeThread();
    if (resumed != null) {
      awaitReply(resumed);
    }
  }

  void resumeThread() {
    outer = null;
    if (suspended != null) {
      suspended.resumeThread();
      suspended = null;
    }
  }

  boolean hasSuspendedThread() {
    return suspended != null;
  }

  private void awaitReply(Session session) throws InterruptedException {
    long latencyNanos = getRaceLatencyNanos(session);

    long resolutionNanos = instance.getDriver().getPollResolution().toNanos();
    long remainingNanos = (hasLockWaits ? LOCK_WAIT_TIMEOUT_FACTOR : TIMEOUT_FACTOR) * latencyNanos;
    long deadlineNanos = clock.getNanos() + remainingNanos;
    while (session.isOutstanding && remainingNanos > 0) {
      if (remainingNanos >= resolutionNanos) {
        sessions.pollReplies(remainingNanos);
      } else if (!sessions.pollReplies(0)) {
        clock.sleepNanos(latencyNanos);
        sessions.pollReplies(0);
      }
      remainingNanos = deadlineNanos - clock.getNanos();
    }
  }

  /** Records that the target is quiescent after a request of {@code released} that did not race. */
  void recordQuiescence(Session released) {

    latenciesByVerb
        .computeIfAbsent(released.request.verb(), unused -> new RecentSamples<>())
        .addSample(clock.getNanos() - released.releaseNanos);
  }

  /** The median of a verb can be that of another kind of statement, such as a read-only commit. */
  private long getRaceLatencyNanos(Session session) {
    return Math.max(
        getLatencyNanos(session.request.verb()), outerLatencies.findMedian().orElse(0L));
  }

  /** A verb that has only ever raced is assumed to take a few times as long as BEGIN. */
  private long getLatencyNanos(Verb verb) {
    return Optional.ofNullable(latenciesByVerb.get(verb))
        .flatMap(RecentSamples::findMedian)
        .orElseGet(
            () -> verb == Verb.BEGIN ? DEFAULT_LATENCY_NANOS : 3 * getLatencyNanos(Verb.BEGIN));
  }
}
