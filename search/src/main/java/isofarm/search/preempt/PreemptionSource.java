package isofarm.search.preempt;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.execution.ThreadControl;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import isofarm.search.dispatch.Dispatcher;
import isofarm.search.preempt.LocationSelector.StepKind;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Conflict;
import isofarm.search.workload.ConflictGenerator.ConflictProgram;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds preemptions, and sleeps in which timers fire, to the steps of another source. */
public final class PreemptionSource implements StatementSource {
  private static final int MAX_SUSPENDED_COUNT = 3;
  private static final int NOT_ARMED = 0;
  private static final int NO_SLEEP = Integer.MAX_VALUE;

  /** By the number of suspended threads, the percentage of steps that can suspend another. */
  private static final List<Integer> ARMED_PERCENTS = List.of(100, 15, 5);

  /** Nested preemptions make a history hard to reduce, so only these runs nest those of clients. */
  private static final int NESTING_RUN_PERCENT = 30;

  /** The resumptions after which the same statement or job can be suspended again. */
  private static final int CHAIN_PERCENT = 50;

  /** The other stimuli of a suspension run their background work to its end. */
  private static final int NESTED_STIMULUS_PERCENT = 40;

  /** The most steps of the rounds that run during one suspension, without a conflict's own. */
  private static final int MAX_ROUND_STEPS = 48;

  private static final int MAX_BACKGROUND_STEPS = 300;
  private static final int MAX_BLOCKED_COUNT = 4;

  private static final int MAX_DELAY_STEPS = 8;

  /** The range of a run's mean number of steps between fillers. */
  private static final int MIN_STEPS_PER_FILLER = 50;

  private static final int MAX_STEPS_PER_FILLER = 2_000;

  /** A suspended thread. Steps count the releases of {@code source}. */
  private static final class Suspension {
    final int id;
    final boolean isBackground;
    int sleepStep = NO_SLEEP;
    int endStep;

    /** A thread that holds a lock blocks all others, so it resumes after this many have blocked. */
    int remainingBlockedCount;

    Suspension(int id, boolean isBackground) {
      this.id = id;
      this.isBackground = isBackground;
    }
  }

  private final StatementSource source;
  private final Dispatcher dispatcher;
  private final SeededRandom random;
  private final LocationSelector selector;
  private final SleepBudget sleeps;
  private final List<Conflict> conflicts = new ArrayList<>(Conflict.ALL);
  private final int conflictSalt;
  private final boolean nestsPreemptions;
  private final Set<SiteKind> kinds;
  private final int stepsPerFiller;
  private final List<Suspension> suspensions = new ArrayList<>();
  private @Nullable ThreadControl control;

  /** The latest release, if it may suspend a thread. */
  private @Nullable Release candidate;

  private int armedId = NOT_ARMED;

  /** The session whose open transaction is a filler, or 0. */
  private int fillerSession;

  /** The session of the latest release until it replies; otherwise 0. */
  private int awaitedSession;

  private boolean isRacing;
  private boolean isStopped;
  private int stepCount;
  private int nextFillerStep;
  private LongSupplier clock = () -> 0;
  private int addedCount;

  /** {@code dispatcher} generates the rounds of {@code source}, and takes the conflicts. */
  public PreemptionSource(
      StatementSource source, Dispatcher dispatcher, long seed, List<Integer> triedFilter) {
    this.source = source;
    this.dispatcher = dispatcher;
    random = new SeededRandom(Long.reverseBytes(seed));
    selector =
        new LocationSelector(
            random,
            () -> clock.getAsLong(),
            location -> TriedLocations.containsLocation(triedFilter, location, seed));
    sleeps = new SleepBudget(random);
    kinds = LocationSelector.drawSiteKinds(random);
    nestsPreemptions = random.drawChance(NESTING_RUN_PERCENT);
    random.shuffleElements(conflicts);
    conflictSalt = random.drawIndex(Integer.MAX_VALUE);
    stepsPerFiller = random.drawLogUniform(MIN_STEPS_PER_FILLER, MAX_STEPS_PER_FILLER);
    nextFillerStep = stepsPerFiller;
  }

  /** Returns the feedback for {@link TriedLocations#addCounts}. */
  public List<Integer> encodeCounts() {
    return TriedLocations.encodeCounts(selector.countPreemptions());
  }

  public int getAddedCount() {
    return addedCount;
  }

  public boolean isTargetSerial() {
    return selector.isTargetSerial(stepCount);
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

    if (!release.equals(candidate) || isStopped || suspensions.size() >= MAX_SUSPENDED_COUNT) {
      return;
    }
    StepKind kind = classifyStep(release);
    if (!random.drawChance(chooseArmedPercent(kind))) {
      return;
    }
    armedId = 1;
    while (isIdInUse(armedId, release)) {
      armedId++;
    }
    selector.startStep(kind);
    threads.armSelector(armedId, kinds, selector::selectHit);
  }

  private int chooseArmedPercent(StepKind kind) {
    int count = suspensions.size();
    if (count == 0) {
      return kind == StepKind.RESUMPTION ? CHAIN_PERCENT : 100;
    } else if (count == 1 && suspensions.get(0).isBackground) {
      // The rest of the job can then run inside a statement, whatever its timer.
      return kind == StepKind.STATEMENT ? ARMED_PERCENTS.get(nestsPreemptions ? 0 : 1) : 0;
    } else if (!nestsPreemptions) {
      return 0;
    }
    return count == 1 && (kind == StepKind.FILLER || kind == StepKind.SLEEP)
        ? NESTED_STIMULUS_PERCENT
        : ARMED_PERCENTS.get(count);
  }

  private StepKind classifyStep(Release release) {
    if (!release.isRequest()) {
      return StepKind.forAction(release.action());
    }
    return release.request().verb() == Verb.COMMIT && release.session() == fillerSession
        ? StepKind.FILLER
        : StepKind.STATEMENT;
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
    if (release != null && release.isRequest() && VolumeFiller.isFiller(release.request())) {
      fillerSession = release.session();
    } else if (release != null
        && release.isRequest()
        && release.request().verb() == Verb.BEGIN
        && release.session() == fillerSession) {
      fillerSession = 0;
    }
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
    if (id != NOT_ARMED && candidate != null) {
      sleeps.recordStep(candidate.action(), hit != null, selector.getStepHitCount());
    }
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
    if (isStopped || !suspensions.isEmpty() || candidate == null) {
      return null;
    }
    if (stepCount >= nextFillerStep) {
      nextFillerStep = stepCount + random.drawInteger(1, 2 * stepsPerFiller);
      dispatcher.injectFiller();
    }
    int sleepMillis = sleeps.drawSleepMillis(stepCount);
    return sleepMillis == 0 ? null : new Action.Sleep(sleepMillis);
  }

  /** Returns the planned sleep of {@code suspension}, or else its end. */
  private Action continueSuspension(Suspension suspension) {
    if (suspension.sleepStep == NO_SLEEP) {
      return endSuspension(suspension);
    }
    suspension.sleepStep = NO_SLEEP;
    return new Action.Sleep(Stimuli.SLEEP_MILLIS);
  }

  private Action endSuspension(Suspension suspension) {
    suspensions.remove(suspension);
    return new Action.ResumeThread(suspension.id);
  }

  private Suspension planSuspension(int id, Hit hit) {
    // Each location takes the conflicts in an order of its own, and so meets them all early.
    int position = hit.location().hashCode() ^ conflictSalt;
    Conflict conflict =
        conflicts.get(Math.floorMod(position + selector.recordPreemption(hit), conflicts.size()));
    int delaySteps = random.drawChance(70) ? 0 : random.drawLogUniform(1, MAX_DELAY_STEPS);
    ConflictProgram program = dispatcher.injectConflict(conflict, delaySteps);
    Suspension suspension = new Suspension(id, !hit.isClientThread());
    int startStep = stepCount + delaySteps;
    suspension.endStep = startStep + (program == null ? 0 : program.resumeIndex());
    if (suspension.endStep == startStep) {
      suspension.endStep +=
          random.drawLogUniform(
              1, suspension.isBackground ? MAX_BACKGROUND_STEPS : MAX_ROUND_STEPS);
    }
    if (program != null && program.sleepIndex() >= 0) {
      suspension.sleepStep = startStep + program.sleepIndex();
    }
    suspension.remainingBlockedCount = random.drawInteger(1, MAX_BLOCKED_COUNT);
    for (Suspension outer : suspensions) {
      // The rest of the outer thread's work, such as a collection, then falls into this window.
      if (random.drawChance(outer.isBackground ? 70 : 40)) {
        outer.endStep =
            random.drawInteger(
                Math.min(
                    startStep + (program == null ? 0 : program.writeCount()), suspension.endStep),
                suspension.endStep);
        outer.sleepStep = NO_SLEEP;
        outer.remainingBlockedCount++;
      }
    }
    return suspension;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    awaitedSession = session == awaitedSession ? 0 : awaitedSession;
    source.acceptReply(session, reply);
  }

  @Override
  public void acceptFaultState(FaultState state) {
    clock = state::getClockMillis;
    source.acceptFaultState(state);
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }
}
