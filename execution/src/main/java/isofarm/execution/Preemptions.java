package isofarm.execution;

import isofarm.base.InvalidInputException;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.Preemption.State;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.target.Instance;
import isofarm.target.Preemptor;
import isofarm.target.TargetClock;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The preemptions of one run, and the errors that their delays explain. */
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

  private static final Pattern TIMEOUT_TEXT =
      Pattern.compile("(?i)timed? ?-?out|deadline|expired|busy|try again|too (long|slow|old)");

  /** No delay explains these errors. */
  private static final Pattern DEFECT_TEXT =
      Pattern.compile("(?i)corrupt|checksum|no such file|bad file|assert|null ?pointer|panic");

  /** SIGBUS, SIGFPE and SIGSEGV, with which no watchdog ends a process. */
  private static final Pattern FAULT_SIGNAL_TEXT = Pattern.compile("\\(signal (7|8|11)\\)");

  private final Preemptor preemptor;
  private final TargetClock clock;
  private Duration maxDuration;
  private final Map<Integer, Preemption> preemptionsById = new TreeMap<>();

  /** Those that were armed for the current step. */
  private final List<Preemption> armed = new ArrayList<>();

  private boolean hasLongSuspension;
  private boolean awaitsLocation;

  /** The latest time at which a thread may have been suspended. */
  private long suspendedNanos = Long.MIN_VALUE;

  private Preemptions(Preemptor preemptor, RoutingDriver driver) {
    this.preemptor = preemptor;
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
    }
  }

  /** Returns whether a thread was suspended. {@link #findHit} keeps its results. */
  boolean resumeAllThreads() {
    boolean hasSuspendedThread = hasSuspendedThread();
    preemptionsById.values().forEach(this::endPreemption);
    return hasSuspendedThread;
  }

  private void endPreemption(Preemption preemption) {
    if (preemption.getHit() != null) {
      suspendedNanos = clock.getNanos();
    }
    preemption.endPreemption();
    hasLongSuspension |= isLong(preemption);
  }

  private static boolean isLong(Preemption preemption) {
    return preemption.getDuration() > LONG_DELAY_NANOS;
  }

  /** Ends each later suspension before a watchdog can notice it. */
  void shortenSuspensions() {
    maxDuration = Collections.min(List.of(maxDuration, Duration.ofNanos(LONG_DELAY_NANOS)));
  }

  /**
   * Returns whether a watchdog can have ended the target, because a thread was suspended for long.
   */
  boolean mayExplainCrash(TargetFailure.Crash crash) {
    return (hasLongSuspension || preemptionsById.values().stream().anyMatch(Preemptions::isLong))
        && !crash.hasSanitizerReport()
        && !FAULT_SIGNAL_TEXT.matcher(crash.cause()).find();
  }

  /** Returns whether {@code reply} is an error that the delay of a suspension can have caused. */
  boolean explainsError(Session session, Reply reply) {
    if (!(reply instanceof Reply.Failure error) || Reply.isAborted(error)) {
      return false;
    }
    long endNanos =
        preemptionsById.values().stream().anyMatch(each -> each.getHit() != null)
            ? clock.getNanos()
            : suspendedNanos;
    if (Reply.isUnknown(error) || TIMEOUT_TEXT.matcher(error.text()).find()) {
      return endNanos >= session.beginNanos;
    }
    return endNanos >= session.releaseNanos + LONG_DELAY_NANOS
        && !DEFECT_TEXT.matcher(error.text()).find();
  }
}
