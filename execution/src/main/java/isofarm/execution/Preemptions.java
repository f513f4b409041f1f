package isofarm.execution;

import isofarm.base.InvalidInputException;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.Preemption.State;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Deployment;
import isofarm.target.Instance;
import isofarm.target.NodeState;
import isofarm.target.Preemptor;
import isofarm.target.TargetClock;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The preemptions of one run, and the delays that they cause. */
final class Preemptions implements ThreadControl {
  private static final int ANY_NODE = 0;

  /** Spans a timer of one second. */
  private static final Duration MAX_DURATION = Duration.ofMillis(1250);

  /** Leases and election timeouts must hold, unless the campaign lists the fault "pause". */
  private static final Duration MAX_CLUSTER_DURATION = Duration.ofMillis(50);

  /** Even a statement that waits behind several suspensions stays within its timeout. */
  private static final int TIMEOUT_TO_DURATION_RATIO = 8;

  /** After this delay behind a suspended thread, a target may fail a statement, or exit. */
  private static final long LONG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A control's suspension outlasts every sleep that it adds. */
  private static final Duration EXTENDED_DURATION = Duration.ofMinutes(1);

  /** The end of a frozen sleep, in which the timers that have expired meanwhile run. */
  private static final int UNFROZEN_MILLIS = 80;

  private final Preemptor preemptor;
  private final Deployment deployment;
  private final TargetClock clock;
  private Duration maxDuration;
  private final Map<Integer, Preemption> preemptionsById = new TreeMap<>();

  /** Those that were armed for the current step. */
  private final List<Preemption> armed = new ArrayList<>();

  /** Those of {@link #preemptionsById} that have had a hit, and whose end is recorded. */
  private final Set<Preemption> ended = new HashSet<>();

  private boolean freezesSleeps;
  private boolean awaitsLocation;

  /** The latest time at which a thread may have been suspended. */
  private long suspendedNanos = Long.MIN_VALUE;

  /** The end of the latest long suspension. */
  private long longSuspendedNanos = Long.MIN_VALUE;

  /** The time until which the target can exit because of that suspension. */
  private long reactionEndNanos = Long.MIN_VALUE;

  /** The latest time at which the target is known to have worked. */
  private long survivalNanos;

  private Preemptions(Preemptor preemptor, RoutingDriver driver) {
    this.preemptor = preemptor;
    deployment = driver.getDeployment();
    clock = driver.getClock();
    maxDuration =
        Collections.min(
            List.of(
                driver.getDeployment().getNodeCount() > 1 ? MAX_CLUSTER_DURATION : MAX_DURATION,
                driver.getStatementTimeout().dividedBy(TIMEOUT_TO_DURATION_RATIO)));
  }

  /** Throws {@link InvalidInputException} unless {@code instance} is sandboxed. */
  static Preemptions forInstance(Instance instance) {
    Preemptor preemptor = instance.getPreemptor();
    if (preemptor == null || !(instance.getDriver() instanceof RoutingDriver driver)) {
      throw new InvalidInputException(
          "the step 'preempt' needs a target that isofarm starts in the sandbox");
    }
    return new Preemptions(preemptor, driver);
  }

  @Override
  public void armLocation(Action.Preempt preempt) {
    awaitsLocation = true;
    resumeThread(preempt.id());
    addPreemption(
        preempt.id(),
        preemptor.armLocation(ANY_NODE, preempt.location(), preempt.hitCount(), maxDuration));
  }

  @Override
  public void armSelector(int id, Set<SiteKind> kinds, Predicate<Hit> selector) {
    resumeThread(id);
    addPreemption(id, preemptor.armSelector(ANY_NODE, kinds, selector, maxDuration));
  }

  @Override
  public void armDrawnAccesses(int id, long seed, Predicate<Hit> selector) {
    resumeThread(id);
    addPreemption(id, preemptor.armDrawnAccesses(ANY_NODE, seed, selector, maxDuration));
  }

  private void addPreemption(int id, Preemption preemption) {
    preemptionsById.put(id, preemption);
    armed.add(preemption);
  }

  @Override
  public @Nullable Hit findHit(int id) {
    Preemption preemption = preemptionsById.get(id);
    return preemption == null ? null : preemption.getHit();
  }

  @Override
  public boolean isSuspended(int id) {
    Preemption preemption = preemptionsById.get(id);
    return preemption != null && preemption.getState() == State.SUSPENDED;
  }

  @Override
  public boolean hasSuspendedThread() {
    return preemptionsById.values().stream().anyMatch(each -> each.getState() == State.SUSPENDED);
  }

  /** Returns how long {@code sleep} lasts unless {@link #hasNewHit} ends it. */
  int getSleepMillis(Action.Sleep sleep) {
    return sleep.millis() + (awaitsLocation ? PreemptionSteps.SLEEP_EXTENSION_MILLIS : 0);
  }

  /** Returns whether the current step has suspended a thread, which can stay so only briefly. */
  boolean hasNewHit() {
    for (Preemption preemption : armed) {
      if (preemption.getHit() != null) {
        return true;
      }
    }
    return false;
  }

  /** Ends the current step: its preemptions that have no hit yet never get one. */
  void disarmPreemptions() {
    for (Preemption preemption : armed) {
      if (preemption.getState() == State.ARMED) {
        preemption.endPreemption();
      }
    }
    armed.clear();
    awaitsLocation = false;
  }

  void resumeThread(int id) {
    Preemption preemption = preemptionsById.remove(id);
    if (preemption != null) {
      endPreemption(preemption);
      ended.remove(preemption);
    }
  }

  /** Returns whether a thread was suspended. {@link #findHit} keeps its results. */
  boolean resumeAllThreads() {
    boolean hasSuspendedThread = hasSuspendedThread();
    preemptionsById.values().forEach(this::endPreemption);
    return hasSuspendedThread;
  }

  private void endPreemption(Preemption preemption) {
    if (preemption.getHit() != null && ended.add(preemption)) {
      suspendedNanos = clock.getNanos();
      if (isLong(preemption)) {
        longSuspendedNanos = suspendedNanos;
        reactionEndNanos = suspendedNanos + PauseLog.computeReactionNanos(preemption.getDuration());
      }
    }
    preemption.endPreemption();
  }

  private static boolean isLong(Preemption preemption) {
    return preemption.getDuration() > LONG_DELAY_NANOS;
  }

  private Stream<Preemption> streamOpenHits() {
    return preemptionsById.values().stream()
        .filter(each -> each.getHit() != null && !ended.contains(each));
  }

  /** Applies to the preemptions that are armed from now on. */
  void setTiming(SuspensionTiming timing) {
    freezesSleeps = timing == SuspensionTiming.FROZEN;
    maxDuration =
        timing == SuspensionTiming.SHORT
            ? Collections.min(List.of(maxDuration, Duration.ofNanos(LONG_DELAY_NANOS)))
            : EXTENDED_DURATION;
  }

  /**
   * Lets the first part of a sleep pass as {@link SuspensionTiming#FROZEN} says, and returns it.
   */
  int freezeSleep(int millis) throws InterruptedException {
    if (!freezesSleeps || !hasSuspendedThread() || millis <= UNFROZEN_MILLIS) {
      return 0;
    }
    int[] nodes =
        IntStream.rangeClosed(1, deployment.getNodeCount())
            .filter(node -> deployment.getNodeState(node) == NodeState.RUNNING)
            .toArray();
    for (int node : nodes) {
      deployment.changeNodeState(node, NodeState.PAUSED);
    }
    clock.sleepNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    for (int node : nodes) {
      deployment.changeNodeState(node, NodeState.RUNNING);
    }
    return millis - UNFROZEN_MILLIS;
  }

  /** Returns whether a watchdog can fire now, because a thread was recently suspended for long. */
  boolean followsLongSuspension() {
    return survivalNanos <= reactionEndNanos || streamOpenHits().anyMatch(Preemptions::isLong);
  }

  /** Called when the target has answered a statement that was sent at {@code releaseNanos}. */
  void recordSurvival(long releaseNanos) {
    survivalNanos = Math.max(survivalNanos, releaseNanos);
  }

  /** Returns whether any thread was suspended during the transaction of {@code session}. */
  boolean overlapsSuspension(Session session) {
    return getSuspendedNanos() >= session.beginNanos;
  }

  /** Returns whether suspensions can have delayed the statement of {@code session} for long. */
  boolean delaysStatement(Session session) {
    return getSuspendedNanos() >= session.releaseNanos + LONG_DELAY_NANOS;
  }

  /**
   * Returns whether a timeout can have expired in the transaction of {@code session}. Even a short
   * one can if its statement was blocked, and has ended before the suspension.
   */
  boolean delaysTransaction(Session session, int stepCount) {
    return delaysStatement(session)
        || (session.stepIndex < stepCount - 1 && hasSuspendedThread())
        || longSuspendedNanos >= session.beginNanos
        || streamOpenHits().anyMatch(Preemptions::isLong);
  }

  private long getSuspendedNanos() {
    return streamOpenHits().findAny().isPresent() ? clock.getNanos() : suspendedNanos;
  }
}
