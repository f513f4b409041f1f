package isofarm.execution;

import static java.util.Objects.requireNonNull;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.BatchStep;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.SandboxErrors;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import isofarm.target.ThreadScheduler;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases the statements of a {@link StatementSource} on an {@link Instance}, one at a time, and
 * records them. Fuzzing, replay, shrinking and the proxy all run through it.
 */
public final class Executor {
  /**
   * Lets a racing task begin before the next statement arrives. It is above a thread's wake-up
   * time, and below a sync's.
   */
  private static final long TASK_START_NANOS = 500_000;

  /** Without any reply for this long, free-running sessions may all be waiting for locks. */
  private static final long FREE_RUNNING_TIMEOUT_NANOS = 5_000_000;

  private static final Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);

  /** How many stalls without a reply in between are resolved before they count as a hang. */
  private static final int MAX_CONSECUTIVE_STALLS = 2;

  /** A batch that times out is followed by a probe, which times out too. */
  private static final int MAX_TIMEOUTS_PER_HANG = 2;

  private final Instance instance;
  private final Driver driver;
  private final StatementSource source;
  private final Sessions sessions;
  private final StallTimer stallTimer;
  private final BatchSender batches;
  private final QuiescenceDetector detector;

  /** Null if the target has one node and no faults. */
  private final @Nullable FaultInjector faults;

  /** Null unless the source suspends threads, or replays a run that could. */
  private final @Nullable Preemptions preemptions;

  private final ReplyInterner interner = new ReplyInterner();

  private final TargetClock clock;
  private final SandboxSleeper sleeper;
  private final ReplySizeCheck replySizes = new ReplySizeCheck();
  private final ReturnedDataMask dataMask;
  private final StepLog steps = new StepLog();
  private final ErrorReplyLog errorReplies;

  /** The latest release, if it raced and quiescence is still to be awaited. */
  private @Nullable Session racing;

  private @Nullable RaceTimer raceTimer;

  private int consecutiveStallCount;
  private int sanitizerReportCount;

  /** The index of the latest step that paused a node or suspended a thread. */
  private int latestDelayIndex;

  private boolean isFinished;
  private boolean hasExceededTolerance;

  /** The crash that ended the run after a long suspension, and so may be a watchdog's exit. */
  private @Nullable DelayedFailure delayedCrash;

  private @Nullable TargetFailure terminalFailure;

  public Executor(Instance instance, StatementSource source) {
    this(instance, source, AdaptiveTimeout.forSingleRun());
  }

  /** Creates an executor that uses and trains {@code timeout} if the target has no wait probe. */
  public Executor(Instance instance, StatementSource source, AdaptiveTimeout timeout) {
    this.instance = instance;
    driver = instance.getDriver();
    clock = driver.getClock();
    this.source = source;
    sleeper = new SandboxSleeper(clock, source);
    sessions = new Sessions(driver);
    stallTimer = new StallTimer(sessions);
    batches = new BatchSender(driver, source);
    LimitCheck limits = new LimitCheck(instance.getLimits(), sessions, this::getSteps);
    dataMask = new ReturnedDataMask(instance.getReplyMask(), this::getSteps);
    preemptions =
        source.hasPreemptions() || (source.awaitsIdle() && instance.getSeed().isPresent())
            ? Preemptions.forInstance(instance)
            : null;
    errorReplies = new ErrorReplyLog(instance, limits, preemptions);
    // A probe could wait for a suspended thread.
    QuiescenceDetector lockDetector =
        preemptions == null && driver.getInfo().features().contains(Feature.WAITS)
            ? new ProbingDetector(driver, sessions, source, instance::isSandboxIdle)
            : driver instanceof RoutingDriver routing && instance.getSeed().isPresent()
                ? new IdleDetector(routing, sessions, source, this::hasSuspendedThread)
                : new TimeoutDetector(driver, sessions, source, timeout);
    if (driver instanceof RoutingDriver routing) {
      faults = new FaultInjector(routing, sessions, limits);
      QuiescenceDetector faultDetector = new FaultDetector(routing, sessions, source, lockDetector);
      detector =
          preemptions == null
              ? faultDetector
              : new PreemptionDetector(routing, sessions, faultDetector);
      source.acceptFaultState(faults);
    } else {
      faults = null;
      detector = lockDetector;
    }
  }

  private boolean hasSuspendedThread() {
    return preemptions != null && preemptions.hasSuspendedThread();
  }

  /** Returns whether a thread was suspended. */
  private boolean resumeAllThreads() {
    return preemptions != null && preemptions.resumeAllThreads();
  }

  private void armPreemptions(Release release) {
    if (preemptions != null) {
      source.armPreemptions(release, preemptions);
    }
  }

  private void disarmPreemptions() {
    if (preemptions != null) {
      preemptions.disarmPreemptions();
    }
  }

  /** Connects {@code sessionNumbers} in order, without recording a step. A failure ends the run. */
  public void openSessions(Collection<Integer> sessionNumbers) throws InterruptedException {
    try {
      for (int session : sessionNumbers) {
        driver.openSession(sessions.getSession(session).number);
      }
    } catch (TargetFailureException e) {
      recordTerminalFailure(e);
    }
  }

  private void recordTerminalFailure(TargetFailureException exception) {
    if (exception.getFailure() instanceof TargetFailure.Hang) {
      if (raceTimer != null && raceTimer.hasSuspendedThread()) {
        throw new IllegalStateException(
            "the driver waited for a target with a suspended thread", exception);
      } else if (clock.explainsTimeout(
          driver.getStatementTimeout(),
          sessions.computeTimeout().multipliedBy(MAX_TIMEOUTS_PER_HANG))) {
        instance.getExcuses().countExcuse(Excuse.HOST_SUSPENSION);
        throw new InconclusiveException("statement_timeout expired while isofarm was suspended");
      } else if (faults != null) {
        faults.checkSuspensions();
      }
    }
    if (!(exception.getFailure() instanceof TargetFailure.Crash crash
        && crash.isIndependentOfDiskSpace())) {
      instance.checkDiskSpace();
    }
    instance.checkInterruptions();
    terminalFailure = exception.getFailure();
    if (terminalFailure instanceof TargetFailure.Crash crash) {
      boolean mayBeWatchdog = !crash.hasMemoryFault() && !instance.hasMemoryFault();
      if (mayBeWatchdog && faults != null && faults.isExitAfterPause()) {
        terminalFailure = crash.markAfterPause();
      } else if (mayBeWatchdog && preemptions != null && preemptions.followsLongSuspension()) {
        delayedCrash = new DelayedFailure(crash, Excuse.EXIT_AFTER_SUSPENSION, 0, steps.getSize());
        terminalFailure = null;
      }
      // What a watchdog's exit excuses began with the pause or suspension.
      errorReplies.removeClosedConnections(crash.equals(terminalFailure) ? 0 : latestDelayIndex);
    }
    isFinished = true;
  }

  /** Returns what is no failure until {@link #confirmFailure}. */
  public List<DelayedFailure> listDelayedFailures() {
    return Stream.concat(errorReplies.listDelayedErrors().stream(), Stream.ofNullable(delayedCrash))
        .toList();
  }

  public void confirmFailure(DelayedFailure delayed) {
    if (delayed.equals(delayedCrash)) {
      terminalFailure = delayed.failure();
    } else {
      errorReplies.addFailure(delayed.failure(), delayed.stepCount());
    }
  }

  /** Applies to the suspensions of later steps. */
  public void setSuspensionTiming(SuspensionTiming timing) {
    if (preemptions != null) {
      preemptions.setTiming(timing);
    }
  }

  /** Times later races with the returned timer. Without it, their requests are sent at once. */
  public RaceTimer enableRaceTimer(ThreadScheduler scheduler) {
    raceTimer = new RaceTimer(instance, scheduler, sessions);
    return raceTimer;
  }

  /**
   * Runs until the source is exhausted or the target fails. A source may be refilled afterwards.
   */
  public void executeAllSteps() throws InterruptedException {
    reopenRun();
    executeSteps(Integer.MAX_VALUE, UNLIMITED);
  }

  /** Lets {@link #executeSteps} continue after an exhausted source has been refilled. */
  public void reopenRun() {
    isFinished = hasTerminalFailure();
  }

  /** Records the steps that the target has already executed, so that the source can be replaced. */
  public void finishBatch() throws InterruptedException {
    while (!isFinished && batches.hasReplies()) {
      executeSteps(steps.getSize() + 1, UNLIMITED);
    }
  }

  /**
   * Records a hang if a key whose commit was refused after a fault cannot be overwritten. The
   * history lacks these writes, so the run cannot continue afterwards.
   */
  public void checkRefusedCommits() throws InterruptedException {
    resumeAllThreads();
    try {
      if (faults != null && !hasTerminalFailure()) {
        faults.requireRefusedCommits(getSteps());
      }
    } catch (TargetFailureException e) {
      recordTerminalFailure(e);
    }
  }

  /** Returns whether {@link #checkRefusedCommits} has a key to check. */
  public boolean hasRefusedCommit() {
    return faults != null && !RefusedKey.findRefusedKeys(getSteps()).isEmpty();
  }

  /** Returns the sessions with an open transaction, or an outstanding or paused statement. */
  public List<Integer> listActiveSessions() {
    return sessions.listActive().stream().map(session -> session.number).toList();
  }

  /**
   * Continues the run, and pauses it at the first quiescence at which the run has {@code
   * totalStepCount} steps or this call has taken {@code timeLimit} of host time.
   *
   * @return false if the run has ended, because the source is exhausted or the target failed
   * @throws InvalidInputException if the target does not support an action
   */
  public boolean executeSteps(int totalStepCount, Duration timeLimit) throws InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    long limitNanos = timeLimit.toNanos();
    boolean wasFinished = isFinished;
    try {
      while (!isFinished
          && ((racing != null && !source.isFreeRunning())
              || (steps.getSize() < totalStepCount
                  && TimeSource.SYSTEM.getNanos() - startNanos < limitNanos))) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        executeNextStep();
      }
    } catch (TargetFailureException e) {
      recordTerminalFailure(e);
    } catch (InvalidInputException e) {
      endWithSanitizerReport(e);
    } finally {
      if (raceTimer != null) {
        raceTimer.resumeThread();
      }
    }
    if (batches.isUnanswered() && !wasFinished) {
      addSteps(batches.listUnansweredSteps());
    }
    instance.awaitOutput();
    recordSanitizerReports();
    return !isFinished;
  }

  /** Ends the run without a failure, after an {@link ExceededToleranceException}. */
  public void endBeyondTolerance() throws InterruptedException {
    instance.getExcuses().countExcuse(Excuse.EXCEEDED_TOLERANCE);
    hasExceededTolerance = true;
    isFinished = true;
    instance.awaitOutput();
    recordSanitizerReports();
  }

  /** Throws {@code error} unless it is an unsupported call that followed a new report. */
  private void endWithSanitizerReport(InvalidInputException error) throws InterruptedException {
    if (!SandboxErrors.isUnsupported(error)) {
      throw error;
    }
    instance.awaitOutput();
    List<TargetFailure.Crash> reports = instance.listSanitizerReports();
    if (reports.size() == sanitizerReportCount) {
      throw error;
    }
    sanitizerReportCount = reports.size();
    reports.forEach(report -> errorReplies.addFailure(report, steps.getSize()));
    terminalFailure = reports.get(reports.size() - 1);
    isFinished = true;
  }

  /** The run continues after a report, so that a frequent one hides no other bug. */
  private void recordSanitizerReports() {
    List<TargetFailure.Crash> reports = instance.listSanitizerReports();
    // The steps of a batch are recorded one by one, and any of them may have caused the report.
    if (reports.size() > sanitizerReportCount && (isFinished || !batches.hasReplies())) {
      sanitizerReportCount = reports.size();
      instance.checkInterruptions();
      reports.forEach(report -> errorReplies.addFailure(report, steps.getSize()));
    }
  }

  public int getStepCount() {
    return steps.getSize();
  }

  /**
   * Returns an immutable list of the steps so far. A step with no reply yet has {@link
   * Reply#CLOSED}.
   */
  public List<Step> getSteps() {
    NavigableMap<Integer, Step> unsetSteps = new TreeMap<>();
    for (Session session : sessions.getOutstanding()) {
      unsetSteps.put(session.stepIndex, createStep(session, Reply.CLOSED));
    }
    for (Session session : sessions.getAnswered()) {
      if (session.reply != null) {
        unsetSteps.put(session.stepIndex, createStep(session, session.reply));
      }
    }
    if (faults != null) {
      unsetSteps.putAll(faults.getStepsWithEffects());
    }
    return steps.createSnapshot(unsetSteps);
  }

  /**
   * Returns each distinct error reply and sanitizer report so far, and then the crash, hang or
   * malformed reply that ended the run, if any. The run continues after a well-formed error reply,
   * so that a frequent one hides no other bug.
   */
  public List<TargetFailure> listFailures() {
    return List.copyOf(getStepCountsByFailure().keySet());
  }

  /**
   * Returns {@link #listFailures}, each with the number of steps released when it first occurred.
   */
  public Map<TargetFailure, Integer> getStepCountsByFailure() {
    Map<TargetFailure, Integer> stepCounts = errorReplies.copyStepCountsByFailure();
    if (terminalFailure != null) {
      stepCounts.remove(terminalFailure);
      stepCounts.put(terminalFailure, steps.getSize());
    }
    return stepCounts;
  }

  /** Returns the failure that ended the run, or else the first error reply, or else null. */
  public @Nullable TargetFailure getFailure() {
    return terminalFailure != null
        ? terminalFailure
        : listFailures().stream().findFirst().orElse(null);
  }

  /** Returns the first unknown outcome of each text outside a fault. */
  public List<UnknownOutcome> listUnknownOutcomes() {
    return errorReplies.listUnknownOutcomes();
  }

  /** Adds {@code failure}, which the first {@code stepCount} steps show, to the run's failures. */
  public void addFailure(TargetFailure failure, int stepCount) {
    errorReplies.addFailure(failure, stepCount);
  }

  private void addSteps(List<Step> executedSteps) {
    for (Step step : executedSteps) {
      steps.reserveStep();
      steps.setStep(steps.getSize() - 1, step);
    }
    // closeSessions must cover the sessions that these steps have connected.
    executedSteps.forEach(step -> sessions.getSession(step.session()));
  }

  /** Returns how often valid statements got each error, other than an abort, outside a fault. */
  public Map<String, Long> getErrorCounts() {
    return errorReplies.copyCountsByText();
  }

  /** Returns the first error that names a limit although {@code target.limits} declares no size. */
  public @Nullable String getUndeclaredLimit() {
    return errorReplies.getUndeclaredLimit();
  }

  /** Returns whether a fault is active, or a node has yet to recover from one. */
  public boolean isDisrupted() {
    return faults != null && faults.isDisrupted();
  }

  /** Closes every connection after the run, and returns the highest session number that it used. */
  public int closeSessions() throws InterruptedException {
    for (int number = 1; number <= sessions.getHighestNumber(); number++) {
      driver.closeSession(number);
    }
    return sessions.getHighestNumber();
  }

  /** Returns whether a failure or a watchdog ended the run, so that the instance is unusable. */
  public boolean hasTerminalFailure() {
    return hasExceededTolerance || terminalFailure != null || delayedCrash != null;
  }

  /** Returns whether {@link #endBeyondTolerance} has ended the run. */
  public boolean hasExceededTolerance() {
    return hasExceededTolerance;
  }

  /** Returns whether the run ended with an exit that no control has confirmed as a failure. */
  public boolean hasExcusedExit() {
    return delayedCrash != null && terminalFailure == null;
  }

  /** Returns whether the run ended in a batch, of whose steps any prefix may have executed. */
  public boolean hasUnansweredBatch() {
    return batches.isUnanswered();
  }

  private void executeNextStep() throws InterruptedException {
    disarmPreemptions();
    Release release = source.chooseRelease();
    batches.checkRelease(release);
    if (release != null
        && raceTimer == null
        && racing != null
        && racing.request.verb() == Verb.MAINTAIN) {
      clock.sleepNanos(TASK_START_NANOS);
    }
    if (raceTimer != null && (release == null || !release.isRequest())) {
      raceTimer.endRace();
    }
    if (release != null && !release.isRequest()) {
      executeAction(release);
    } else if (release != null) {
      executeRequest(release);
    } else if (racing != null
        && source.isFreeRunning()
        && sessions.pollReplies(FREE_RUNNING_TIMEOUT_NANOS)) {
      Session latest = racing;
      recordReplies();
      racing =
          latest.isOutstanding
              ? latest
              : sessions.getOutstanding().stream().findFirst().orElse(null);
    } else if (racing != null) {
      // No step followed, so this one did not race after all.
      racing.isRaced = false;
      settleTarget(racing);
    } else if (resumeAllThreads()) {
      settleTarget(null);
    } else if (source.isAwaitingInput()) {
      boolean isStalled = stallTimer.hasExpired();
      if (sessions.pollReplies(0)) {
        consecutiveStallCount = 0;
        settleTarget(null);
      } else if (isStalled) {
        resolveStall();
        settleTarget(null);
      }
    } else if (sessions.getOutstanding().isEmpty()) {
      if (faults != null) {
        faults.finishRun();
      }
      // The target may have crashed after its last reply.
      checkHealth();
      isFinished = true;
    } else {
      awaitBlockedStatements();
      settleTarget(null);
    }
  }

  private void executeRequest(Release release) throws InterruptedException {
    if (faults != null) {
      faults.acceptRelease(steps.getSize(), release);
    }
    Reply batchedReply = racing != null || release.raced() ? null : batches.takeReply(release);
    if (batches.isUnanswered()) {
      isFinished = true;
      return;
    }
    if (raceTimer != null) {
      raceTimer.prepareRelease(release);
    }
    sessions.startRelease(release, steps.getSize(), batchedReply != null);
    armPreemptions(release);
    steps.reserveStep();
    interner.rememberRequest(release.request());
    Session released = sessions.getSession(release.session());
    if (batchedReply != null && !BatchStep.PENDING.equals(batchedReply)) {
      sessions.acceptReply(released.number, batchedReply);
    }
    if (raceTimer != null) {
      timeRequest(raceTimer, released);
    } else if (release.raced()) {
      racing = released;

    } else if (batches.hasReplies()
        || (batchedReply != null && sessions.getOutstanding().isEmpty())) {
      recordReplies();
    } else {
      settleTarget(released);
    }
  }

  private void timeRequest(RaceTimer timer, Session released) throws InterruptedException {
    timer.awaitNextRelease(released);
    if (released.isRaced) {
      recordReplies();
      racing = released;
    } else if (racing != null) {
      settleTarget(released);
    } else {
      settleTarget(released);
      timer.recordQuiescence(released);
    }
  }

  private void executeAction(Release release) throws InterruptedException {
    int session = release.session();
    Action action = release.action();
    int stepIndex = steps.getSize();
    steps.reserveStep();
    steps.setStep(stepIndex, new Step(session, action, Reply.OK, 0));
    if (action instanceof Action.Pause || action instanceof Action.Preempt) {
      latestDelayIndex = stepIndex;
    }
    if (action instanceof Action.Preempt) {
      return; // The source has armed it for the preceding step.
    }
    armPreemptions(release);
    if (action instanceof Action.Quiesce
        || action instanceof Action.Clear
        || action instanceof Action.AwaitRecovery) {
      resumeAllThreads(); // What these steps prove assumes that every thread can run.
    }
    if (action instanceof Action.Batch || action instanceof Action.Seed) {
      return; // The source plans the batches, and the instance has got its seed at its start.
    } else if (action instanceof Action.ProbeLeader probe) {
      if (faults != null && !release.raced()) {
        var unused = faults.findLeader(probe.timeoutMillis());
      }
      return;
    } else if (action instanceof Action.AwaitReplies) {
      // The holder's next step may follow this one, so a missing reply is no hang.
      if (!sessions.getOutstanding().isEmpty()) {
        var unused = awaitAnyReply();
        settleTarget(null);
      }
      return;
    } else if (action instanceof Action.ResumeThread resume) {
      if (preemptions != null) {
        preemptions.resumeThread(resume.id());
        settleTarget(null);
      }
      return;
    } else if (action instanceof Action.Sleep sleep
        && faults != null
        && faults.isSandboxed()
        && !release.raced()) {
      steps.setStep(stepIndex, new Step(0, executeSleep(faults, sleep), Reply.OK, 0));
    } else if (action instanceof Action.Delay delay) {
      long startEventCount = clock.getEventCount();
      clock.sleepRunningMillis(release.raced() ? 0 : delay.millis());
      if (faults != null) {
        faults.recordSleep(delay.millis(), startEventCount);
      }
    } else if (action instanceof Action.Clear) {
      if (driver.getInfo().features().contains(Feature.RESET) && !sessions.hasActiveSession()) {
        var unused = instance.resetData();
        if (faults != null) {
          faults.recordClear();
        }
      }
    } else if (action instanceof Action.Disconnect) {
      sessions.closeSession(sessions.getSession(session));
    } else if (faults != null) {
      faults.executeAction(stepIndex, session, action);
    } else if (action instanceof Action.Connect connect && connect.node() == 1) {
      driver.openSession(session);
    } else {
      throw FaultInjector.createUnsupportedError(action);
    }
    disarmPreemptions();
    // The round trip lets the target notice a closed connection, and shows a crash that a timer
    // caused. It could wait for a suspended thread.
    if (hasSuspendedThread() && driver instanceof RoutingDriver routing) {
      routing.getDeployment().checkProcesses();
    } else {
      checkHealth();
    }
    detector.awaitWakeUps(stepIndex);
    recordReplies();
  }

  /** Returns the time that has passed, which later steps keep if a preemption is removed. */
  private Action.Sleep executeSleep(FaultInjector injector, Action.Sleep sleep)
      throws InterruptedException {
    long startEventCount = clock.getEventCount();
    // An outage must last until the target's timeouts have expired, whatever that costs.
    Duration exemptTime = injector.isDisrupted() ? driver.getStatementTimeout() : Duration.ZERO;
    int frozenMillis = preemptions == null ? 0 : preemptions.freezeSleep(sleep.millis());
    int millis =
        preemptions == null
            ? sleeper.executeSleep(sleep.millis(), exemptTime, () -> false)
            : frozenMillis
                + sleeper.executeSleep(
                    preemptions.getSleepMillis(sleep) - frozenMillis,
                    exemptTime,
                    preemptions::hasNewHit);
    injector.recordSleep(millis, startEventCount);
    return new Action.Sleep(millis);
  }

  private void checkHealth() throws InterruptedException {
    resumeAllThreads();
    if (raceTimer != null) {
      raceTimer.resumeThread(); // The suspended thread may be the one that answers.
    }
    if (faults != null) {
      faults.checkHealth();
    } else {
      driver.checkHealth();
    }
  }

  /** With nothing to release, only the target can end a wait, as it does on a lock timeout. */
  private void awaitBlockedStatements() throws InterruptedException {
    if (!awaitAnyReply()) {
      resolveStall();
    }
  }

  /** Returns false if no statement has replied or timed out behind a fault. */
  private boolean awaitAnyReply() throws InterruptedException {
    if (detector.awaitFaultedStatements()) {
      return true;
    }
    if (sessions.getOutstanding().size() > 1) {
      source.acceptSlowDeadlock();
    }
    boolean hasReply = sessions.pollReplies(sessions.computeTimeout().toNanos());
    if (hasReply) {
      consecutiveStallCount = 0;
    }
    return hasReply;
  }

  /** Cancels waiters that may be deadlocked, or reports a hang. */
  private void resolveStall() throws InterruptedException {
    checkHealth();
    List<Session> waiters = sessions.getOutstanding();
    Session latest = waiters.get(waiters.size() - 1);
    if (!sessions.hasPossibleHolder(latest) || ++consecutiveStallCount > MAX_CONSECUTIVE_STALLS) {
      throw TargetFailureException.forTimeout(
          latest.request.verb().name(), driver.getStatementTimeout());
    }
    for (Session victim : StallVictims.chooseVictims(waiters, getSteps())) {
      if (victim.isOutstanding) {
        instance.getExcuses().countExcuse(Excuse.CANCELLED_WAIT);
        sessions.closeSession(victim);
      }
    }
  }

  private void settleTarget(@Nullable Session released) throws InterruptedException {
    detector.awaitQuiescence(released);
    recordReplies();
  }

  /** Records the replies of a quiescence, and passes them on in session order. */
  private void recordReplies() throws InterruptedException {
    racing = null;
    stallTimer.recordProgress();
    List<Session> answered = sessions.getAnswered();
    boolean hasLostConnection = false;
    for (int index = 0; index < answered.size(); index++) {
      Session session = answered.get(index);
      Reply reply = dataMask.maskReply(session.statement, requireNonNull(session.reply));
      recordReply(session, interner.internReply(reply));
      hasLostConnection |= session.state.isClosed();
    }
    answered.clear();
    // A server can survive the memory fault of a child without any sign.
    if (hasLostConnection || instance.hasMemoryFault()) {
      checkHealth();
    }
    errorReplies.confirmUnknownOutcomes();
    recordSanitizerReports();
  }

  private void recordReply(Session session, Reply reply) {
    if (replySizes.isOversized(session.statement, reply, this::getSteps)) {
      session.reply = Reply.CLOSED;
      throw new TargetFailureException(ReplySizeCheck.FAILURE);
    }
    session.reply = null;
    steps.setStep(session.stepIndex, createStep(session, reply));
    if (session.request.verb() == Verb.COMMIT && !session.state.isClosed()) {
      consecutiveStallCount = 0;
    }
    if (faults != null) {
      faults.acceptReply(session, reply);
    }
    if (preemptions != null && session.request.verb() == Verb.COMMIT && reply.equals(Reply.OK)) {
      preemptions.recordSurvival(session.releaseNanos);
    }
    if (faults != null && faults.explainsLateError(session, reply)) {
      instance.getExcuses().countExcuse(Excuse.STALE_CONNECTION);
    } else {
      errorReplies.recordReply(session, reply, steps.getSize());
    }
    source.acceptReply(session.number, reply);
  }

  private Step createStep(Session session, Reply reply) {
    return new Step(
        session.number,
        session.request,
        reply,
        steps.getSize() - 1 - session.stepIndex,
        session.isRaced,
        null);
  }
}
