package isofarm.search.preempt;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.execution.ThreadControl;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.search.dispatch.Dispatcher;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Conflict;
import isofarm.search.workload.ConflictProgram;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds preemptions, and sleeps in which timers fire, to the steps of another source. */
public final class PreemptionSource implements StatementSource {
  private static final int MAX_SUSPENDED_COUNT = 3;
  private static final int SERIAL_TARGET_STEPS = 1_000;
  private static final int NOT_ARMED = 0;
  private static final int NO_SLEEP = Integer.MAX_VALUE;

  /** By the number of suspended threads, the percentage of steps that can suspend another. */
  private static final List<Integer> ARMED_PERCENTS = List.of(100, 15, 5);

  /** Plain accesses are many times more frequent than the other sites. */
  private static final int PLAIN_ACCESS_PERCENT = 10;

  private static final Set<SiteKind> SYNCHRONIZATION_KINDS =
      EnumSet.complementOf(EnumSet.of(SiteKind.SHARED_ACCESS));

  /** The most steps of the rounds that run during one suspension, without a conflict's own. */
  private static final int MAX_ROUND_STEPS = 48;

  private static final int MAX_BACKGROUND_STEPS = 300;
  private static final int MAX_BLOCKED_COUNT = 4;
  private static final int MAX_INNER_SLEEP_MILLIS = 1_100;
  private static final int STEPS_PER_SLEEP = 40;
  private static final int MIN_SLEEP_MILLIS = 30;
  private static final int MAX_SLEEP_MILLIS = 70_000;

  /** A suspended thread. Steps count the releases of {@code source}. */
  private static final class Suspension {
    final int id;
    int sleepStep = NO_SLEEP;
    int endStep;

    /** A thread that holds a lock blocks all others, so it resumes after this many have blocked. */
    int remainingBlockedCount;

    Suspension(int id) {
      this.id = id;
    }
  }

  private final StatementSource source;
  private final Dispatcher dispatcher;
  private final SeededRandom random;
  private final LocationSelector selector;
  private final List<Suspension> suspensions = new ArrayList<>();
  private @Nullable ThreadControl control;

  /** The latest release, if it may suspend a thread. */
  private @Nullable Release candidate;

  private int armedId = NOT_ARMED;

  /** The session of the latest release until it replies; otherwise 0. */
  private int awaitedSession;

  private boolean isRacing;
  private boolean isStopped;
  private int stepCount;
  private int addedCount;

  /** {@code dispatcher} generates the rounds of {@code source}, and takes the conflicts. */
  public PreemptionSource(StatementSource source, Dispatcher dispatcher, long seed) {
    this.source = source;
    this.dispatcher = dispatcher;
    random = new SeededRandom(Long.reverseBytes(seed));
    selector = new LocationSelector(random);
  }

  public int getAddedCount() {
    return addedCount;
  }

  /** Returns whether the run has had many steps, and no node has run a second thread in them. */
  public boolean isTargetSerial() {
    return stepCount >= SERIAL_TARGET_STEPS && !selector.hasSeenSecondThread();
  }

  /** Resumes the suspended threads with the next steps, and adds no others. */
  public void stopPreemptions() {
    isStopped = true;
  }

  @Override
  public boolean hasPreemptions() {
    return true;
  }

  @Override
  public void armPreemptions(Release release, ThreadControl threads) {
    control = threads;
    int count = suspensions.size();
    if (!release.equals(candidate)
        || isStopped
        || count >= MAX_SUSPENDED_COUNT
        || !random.drawChance(ARMED_PERCENTS.get(count))) {
      return;
    }
    armedId = 1;
    while (isIdInUse(armedId, release)) {
      armedId++;
    }
    selector.startStep();
    threads.armSelector(
        armedId,
        random.drawChance(PLAIN_ACCESS_PERCENT)
            ? EnumSet.allOf(SiteKind.class)
            : SYNCHRONIZATION_KINDS,
        selector::selectHit);
  }

  private boolean isIdInUse(int id, Release release) {
    return release.action().equals(new Action.ResumeThread(id))
        || suspensions.stream().anyMatch(suspension -> suspension.id == id);
  }

  @Override
  public @Nullable Release chooseRelease() {
    Action added = isRacing || control == null ? null : chooseAction(control);
    awaitedSession = 0;
    if (added == null) {
      Release release = source.chooseRelease();
      if (release != null || isRacing || suspensions.isEmpty()) {
        return passRelease(release);
      }
      added = continueSuspension(random.drawElement(suspensions));
    }
    addedCount++;
    Release release = new Release(0, added);
    candidate = added instanceof Action.Preempt ? null : release;
    return release;
  }

  private @Nullable Release passRelease(@Nullable Release release) {
    stepCount++;
    isRacing = release != null && release.isRequest() && release.raced();
    candidate = release != null && release.isRequest() && !isRacing ? release : null;
    awaitedSession = candidate == null ? 0 : candidate.session();
    return release;
  }

  /** Returns the step that precedes the next one of {@code source}, or null. */
  private @Nullable Action chooseAction(ThreadControl threads) {
    Hit hit = armedId == NOT_ARMED ? null : threads.findHit(armedId);
    int id = armedId;
    armedId = NOT_ARMED;
    if (hit != null) {
      suspensions.add(planSuspension(id, hit));
      return new Action.Preempt(
          id, hit.location(), hit.hitCount(), !hit.isClientThread(), List.of());
    } else if (id != NOT_ARMED) {
      selector.recordMiss();
    }
    for (Suspension suspension : suspensions) {
      suspension.remainingBlockedCount -= awaitedSession == 0 ? 0 : 1;
      if (isStopped
          || !threads.isSuspended(suspension.id)
          || suspension.remainingBlockedCount <= 0) {
        return endSuspension(suspension);
      } else if (stepCount >= Math.min(suspension.sleepStep, suspension.endStep)) {
        return continueSuspension(suspension);
      }
    }
    return !isStopped
            && suspensions.isEmpty()
            && candidate != null
            && random.drawIndex(STEPS_PER_SLEEP) == 0
        ? new Action.Sleep(random.drawPareto(MIN_SLEEP_MILLIS, MAX_SLEEP_MILLIS))
        : null;
  }

  /** Returns the planned sleep of {@code suspension}, or else its end. */
  private Action continueSuspension(Suspension suspension) {
    if (suspension.sleepStep == NO_SLEEP) {
      return endSuspension(suspension);
    }
    suspension.sleepStep = NO_SLEEP;
    return new Action.Sleep(
        random.drawChance(30)
            ? MAX_INNER_SLEEP_MILLIS
            : random.drawLogUniform(MIN_SLEEP_MILLIS, MAX_INNER_SLEEP_MILLIS));
  }

  private Action endSuspension(Suspension suspension) {
    suspensions.remove(suspension);
    return new Action.ResumeThread(suspension.id);
  }

  private Suspension planSuspension(int id, Hit hit) {
    selector.recordPreemption(hit);
    Conflict conflict = random.drawElement(Conflict.ALL);
    int delaySteps = random.drawChance(70) ? 0 : random.drawLogUniform(1, 8);
    ConflictProgram program = dispatcher.injectConflict(conflict, delaySteps);
    Suspension suspension = new Suspension(id);
    int startStep = stepCount + delaySteps;
    suspension.endStep = startStep + (program == null ? 0 : program.resumeIndex());
    if (conflict.observer() == Conflict.Observer.NONE || program == null) {
      suspension.endStep +=
          random.drawLogUniform(1, hit.isClientThread() ? MAX_ROUND_STEPS : MAX_BACKGROUND_STEPS)
              - (suspension.endStep > stepCount ? 1 : 0);
    }
    if (conflict.sleeps()) {
      suspension.sleepStep = startStep + (program == null ? 0 : program.observerIndex());
    }
    suspension.remainingBlockedCount = random.drawInteger(1, MAX_BLOCKED_COUNT);
    return suspension;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    awaitedSession = session == awaitedSession ? 0 : awaitedSession;
    source.acceptReply(session, reply);
  }

  @Override
  public void acceptFaultState(FaultState state) {
    source.acceptFaultState(state);
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }
}
