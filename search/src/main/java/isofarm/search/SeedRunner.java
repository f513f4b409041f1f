package isofarm.search;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.checker.Checker;
import isofarm.checker.recovery.LostWrites;
import isofarm.checker.recovery.MissingWrite;
import isofarm.checker.recovery.SuspectedWrite;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.TargetSpec;
import isofarm.execution.ExceededToleranceException;
import isofarm.execution.Executor;
import isofarm.execution.replay.DelayControl;
import isofarm.execution.replay.SandboxControl;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.execution.replay.UnknownOutcomeCheck;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import isofarm.search.audit.WriteAudit;
import isofarm.search.feedback.Fingerprinter;
import isofarm.search.proxy.ProxySource;
import isofarm.target.Instance;
import isofarm.target.Preemptor;
import isofarm.target.TargetClock;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes one run and checks it at growing prefixes, so that a slow target reports early. The
 * prefix lengths are fixed, which makes the sightings as deterministic as the schedule.
 */
public final class SeedRunner {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(200);
  private static final int FIRST_CHECK_STEP_COUNT = 128;

  /** Below this length checks are denser, because their cost is negligible. */
  private static final int DOUBLING_STEP_COUNT = 8_192;

  /** Only a fast target has longer runs, and a check then costs a fifth of the statements' time. */
  private static final int SPARSE_STEP_COUNT = 32_768;

  private static final int SPARSE_GROWTH_FACTOR = 8;

  /**
   * Outages and preemptions make the average step many times slower, so such a run is checked
   * whenever it has grown by an eighth.
   */
  private static final int OUTAGE_GROWTH_DIVISOR = 8;

  private static final int PREEMPTION_GROWTH_DIVISOR = 3;

  /** A long prefix is not checked if it has more than this share of the planned operations. */
  private static final double LAST_PREFIX_SHARE = 0.3;

  /**
   * One in this many runs that already have a sighting also waits for a proof of a lost write, so
   * that the waits do not slow the search for a build's other bugs.
   */
  private static final int FAILED_RUNS_PER_AUDIT = 8;

  /** Identifies a sighting across prefixes, whose proofs may cite different witnesses. */
  private record SightingKey(String anomaly, List<Long> transactions) {}

  private record CheckedPrefix(int stepCount, History history, List<Anomaly> anomalies) {}

  private final ConsistencyModel model;
  private final RunGenerator generator;
  private final Instance instance;
  private final Executor executor;

  /** Null unless the run is sandboxed. */
  private final @Nullable ExactSource exactSource;

  private final RunListener listener;
  private final ClearedSegments segments;
  private final WriteAudit audit;
  private final Set<ConsistencyModel> violatedModels = EnumSet.noneOf(ConsistencyModel.class);
  private final DamagedKeys damagedKeys = new DamagedKeys();
  private final Set<SightingKey> reportedSightings = new HashSet<>();
  private final Map<String, List<SourceFrame>> stacksByLocation = new HashMap<>();

  /** Null unless the workload comes from external clients. */
  private @Nullable ProxySource proxy;

  private SeedRunner(
      ConsistencyModel model, RunGenerator generator, Instance instance, RunListener listener) {
    this.model = model;
    this.generator = generator;
    this.listener = listener;
    this.instance = instance;
    segments = new ClearedSegments(model);
    Action.Seed seed = instance.createSeedAction();
    ExactSource exactSource = seed == null ? null : generator.createExactSource(seed);
    this.exactSource = exactSource;
    executor = new Executor(instance, exactSource != null ? exactSource : generator.getSource());
    LongConsumer sleeper =
        exactSource != null
            ? millis -> exactSource.addStep(new Action.Sleep((int) millis))
            : this::pauseRun;
    generator.setHistory(executor::getSteps, sleeper);
    audit =
        new WriteAudit(
            model,
            instance.getDriver().getStatementTimeout(),
            instance.getLimits(),
            executor::getSteps,
            sleeper);
  }

  /** Returns early if the thread is interrupted, for which the executor's next step throws. */
  private void pauseRun(long millis) {
    TargetClock clock = instance.getClock();
    long endNanos = clock.getRunningNanos() + Duration.ofMillis(millis).toNanos();
    try {
      while (endNanos - clock.getRunningNanos() > 0) {
        clock.sleepNanos(Math.min(PROGRESS_INTERVAL.toNanos(), endNanos - clock.getRunningNanos()));
        var unused = listener.acceptProgress(generator.summarizeCounts());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Runs {@code seed} on {@code instance}, which must be fresh. The caller closes the instance.
   *
   * @param startTime how long an instance takes to start, which later run lengths amortize
   */
  public static RunResult runSeed(
      Instance instance,
      Duration startTime,
      Campaign campaign,
      long seed,
      RunParameters parameters,
      RunListener listener)
      throws InterruptedException {
    instance.adoptStartCrashes();
    if (!campaign.search().clientCommand().isEmpty()) {
      return ClientSeedRunner.runSeed(instance, startTime, campaign, seed, parameters, listener);
    }
    if (parameters.races().racesStatements()) {
      return RaceRunner.runSeed(instance, campaign, seed, parameters, listener);
    }
    RunGenerator generator =
        new RunGenerator(selectFaults(campaign, parameters), instance.getInfo(), seed, parameters);
    return new SeedRunner(campaign.model(), generator, instance, listener)
        .completeRun(startTime, parameters.timeLimit(), parameters.operationCount());
  }

  private static Campaign selectFaults(Campaign campaign, RunParameters parameters) {
    TargetSpec target = campaign.target();
    return parameters.mode() == RunMode.PLAIN
        ? campaign.withTarget(target.withNodesAndFaults(target.nodes(), List.of()))
        : campaign;
  }

  /**
   * Runs the statements of the clients of {@code proxy} on {@code instance}, which must be fresh.
   */
  public static RunResult runClients(
      Instance instance,
      Duration startTime,
      ConsistencyModel model,
      ProxySource proxy,
      Duration timeLimit,
      RunListener listener)
      throws InterruptedException {
    SeedRunner runner = new SeedRunner(model, new RunGenerator(proxy), instance, listener);
    runner.proxy = proxy;
    return runner.completeRun(startTime, timeLimit, Integer.MAX_VALUE);
  }

  private RunResult completeRun(Duration startTime, Duration timeLimit, int plannedOperationCount)
      throws InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    CheckedPrefix checked = null;
    Duration runTime = null;
    try {
      try {
        executeRun(timeLimit, plannedOperationCount);
      } catch (ExceededToleranceException e) {
        executor.endBeyondTolerance();
      }
      executor.finishBatch();
      checked = checkPrefix(executor.getSteps());
      // An audit's waits do not grow with the run, so they must not shorten later runs.
      runTime = Duration.ofNanos(TimeSource.SYSTEM.getNanos() - startNanos);
      auditWrites(checked);
      executor.checkRefusedCommits();
      DelayControl.checkRun(instance, executor, this::reportProgress);
      auditBeforeExit(checked);
      UnknownOutcomeCheck.checkRun(instance, executor, this::reportProgress);
      reportTargetFailures(executor.getSteps());
    } catch (InconclusiveException | InvalidInputException e) {
      // The steps since the latest check precede the cause, so their failures count.
      checkPrefix(executor.getSteps());
      throw e;
    } catch (InterruptedException e) {
      if (!listener.keepsInterruptedRun()) {
        throw e;
      }
    }
    List<Step> steps = executor.getSteps();
    if (checked == null || checked.stepCount() < steps.size()) {
      checked = checkPrefix(steps);
    }
    List<Anomaly> anomalies = checked.anomalies();
    return new RunResult(
        steps,
        anomalies,
        reportedSightings.size(),
        generator
            .summarizeCounts(HistorySurvey.surveySteps(steps, violatedModels))
            .withErrors(executor.getErrorCounts(), executor.getUndeclaredLimit())
            .addExcuses(instance.getExcuses().takeCounts()),
        generator.createFeedback(
            startTime,
            runTime != null
                ? runTime
                : Duration.ofNanos(TimeSource.SYSTEM.getNanos() - startNanos)),
        executor.getFailure(),
        instance.readLog());
  }

  private void executeRun(Duration timeLimit, int plannedOperationCount)
      throws InterruptedException {
    long startNanos = TimeSource.SYSTEM.getNanos();
    BooleanSupplier mayContinue =
        () ->
            listener.acceptProgress(generator.summarizeCounts())
                && !TimeSource.SYSTEM.hasElapsed(startNanos, timeLimit);
    if (exactSource != null) {
      exactSource.setProgressListener(mayContinue);
    }
    int checkStepCount = FIRST_CHECK_STEP_COUNT;
    while (executor.executeSteps(checkStepCount, PROGRESS_INTERVAL)) {
      int stepCount = executor.getStepCount();
      if (stepCount >= checkStepCount) {
        if (stepCount < (generator.hasSlowSteps() ? SPARSE_STEP_COUNT : DOUBLING_STEP_COUNT)
            || generator.summarizeCounts().operationCount()
                < LAST_PREFIX_SHARE * plannedOperationCount) {
          checkPrefix(executor.getSteps());
        }
        checkStepCount =
            generator.hasSlowSteps() && stepCount < SPARSE_STEP_COUNT
                ? stepCount
                    + stepCount
                        / (generator.hasOutages()
                            ? OUTAGE_GROWTH_DIVISOR
                            : PREEMPTION_GROWTH_DIVISOR)
                : computeNextCheckStepCount(stepCount);
      }
      if (!mayContinue.getAsBoolean()) {
        if (proxy != null) {
          proxy.stopClients();
        } else if (!generator.requestStop()) {
          return;
        }
      }
    }
  }

  /** Decides whether the writes that the run's last reads lack, without an anomaly, are lost. */
  private void auditWrites(CheckedPrefix run) throws InterruptedException {
    // With real-time order, a read that misses a write is a sighting already.
    boolean isFurtherProofDue =
        !model.implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)
            && run.stepCount() % FAILED_RUNS_PER_AUDIT == 0
            && listener.hasTimeFor(instance.getDriver().getStatementTimeout());
    if (executor.hasTerminalFailure() || (!reportedSightings.isEmpty() && !isFurtherProofDue)) {
      return;
    }
    List<MissingWrite> missingWrites = listMissingWrites(run);
    List<SuspectedWrite> suspectedWrites = listSuspectedWrites(run);
    if (missingWrites.isEmpty() && suspectedWrites.isEmpty()) {
      return;
    }
    AtomicInteger lastSession =
        new AtomicInteger(executor.getSteps().stream().mapToInt(Step::session).max().orElse(0));
    generator.replaceSource(
        audit.auditRun(
            missingWrites,
            suspectedWrites,
            executor.listActiveSessions(),
            lastSession::incrementAndGet));
    executor.reopenRun();
    executeProof();
  }

  /** To stop at the end of the campaign could turn a lost write into exit code 0. */
  private void executeProof() throws InterruptedException {
    try {
      while (executor.executeSteps(Integer.MAX_VALUE, PROGRESS_INTERVAL)) {
        reportProgress();
      }
    } catch (ExceededToleranceException e) {
      executor.endBeyondTolerance();
    }
  }

  /**
   * A watchdog's exit, which is excused or muted, can end every run of a build. So can a recovery
   * beyond {@code max_faulty_nodes}. The writes that either leaves in doubt are therefore audited
   * on another instance, which repeats the steps before it.
   */
  private void auditBeforeExit(CheckedPrefix run) throws InterruptedException {
    boolean isAfterPause =
        executor.getFailure() instanceof TargetFailure.Crash crash && crash.isAfterPause();
    if (!(isAfterPause || executor.hasExcusedExit() || executor.hasExceededTolerance())
        || !run.anomalies().isEmpty()
        || (listMissingWrites(run).isEmpty()
            && listSuspectedWrites(run).isEmpty()
            && !executor.hasRefusedCommit())) {
      return;
    }
    try (Instance repeated = instance.startEqualInstance()) {
      RunGenerator prefix =
          new RunGenerator(
              executor.hasExceededTolerance()
                  ? ScheduleReplay.createSourceBeforeOutage(executor.getSteps())
                  : ScheduleReplay.createSourceBeforeDelay(executor.getSteps(), isAfterPause));
      SeedRunner runner = new SeedRunner(model, prefix, repeated, listener);
      runner.executeProof();
      runner.auditWrites(runner.checkPrefix(runner.executor.getSteps()));
      runner.executor.checkRefusedCommits();
      runner.checkPrefix(runner.executor.getSteps());
      reportedSightings.addAll(runner.reportedSightings);
      violatedModels.addAll(runner.violatedModels);
    }
  }

  private List<MissingWrite> listMissingWrites(CheckedPrefix run) {
    return LostWrites.findMissingWrites(run.history(), selectAuditedKeys(run));
  }

  private List<SuspectedWrite> listSuspectedWrites(CheckedPrefix run) {
    return SuspectedWrite.findSuspectedWrites(run.history(), selectAuditedKeys(run));
  }

  private Predicate<String> selectAuditedKeys(CheckedPrefix run) {
    Set<String> citedKeys = new HashSet<>(ClearedSegments.listResetKeys(executor.getSteps()));
    for (Anomaly anomaly : run.anomalies()) {
      anomaly.proof().listEvidence().forEach(cited -> citedKeys.add(cited.key()));
    }
    return key -> !citedKeys.contains(key);
  }

  private static int computeNextCheckStepCount(int stepCount) {
    if (stepCount < DOUBLING_STEP_COUNT) {
      return stepCount + stepCount / 2;
    }
    return stepCount * (stepCount < SPARSE_STEP_COUNT ? 2 : SPARSE_GROWTH_FACTOR);
  }

  private CheckedPrefix checkPrefix(List<Step> steps) throws InterruptedException {
    Map<Failure, Integer> prefixLengths =
        new LinkedHashMap<>(segments.checkSegments(steps, generator.takeClearingSteps()));
    History history = StepTabulator.tabulateSteps(steps);
    List<Anomaly> anomalies = Checker.checkRun(history, model).anomalies();
    anomalies.forEach(anomaly -> prefixLengths.putIfAbsent(anomaly, steps.size()));
    prefixLengths
        .keySet()
        .removeIf(
            failure ->
                !reportedSightings.add(
                    new SightingKey(failure.anomaly(), failure.proof().listCoreTransactions())));
    // A sandbox that fails records no further reply, so it explains no anomaly.
    if (!prefixLengths.isEmpty() && instance.getSeed().isEmpty()) {
      instance.checkInterruptions();
    }
    reportFailures(steps, prefixLengths);
    reportTargetFailures(steps);
    return new CheckedPrefix(steps.size(), history, anomalies);
  }

  private void reportTargetFailures(List<Step> steps) throws InterruptedException {
    for (Map.Entry<TargetFailure, Integer> entry : executor.getStepCountsByFailure().entrySet()) {
      TargetFailure failure = entry.getKey();
      if (reportedSightings.add(new SightingKey(failure.signature(), List.of()))) {
        List<Step> prefix = steps.subList(0, entry.getValue());
        SandboxControl.checkFailure(instance, prefix, failure, this::reportProgress);
        reportFailures(prefix, Map.of(failure, prefix.size()));
      }
    }
  }

  /** For work that must finish even if the campaign ends. */
  private void reportProgress() {
    var unused = listener.acceptProgress(generator.summarizeCounts());
  }

  /** Adds the source frames of each preemption, which only a failure is worth. */
  private List<Step> describePreemptions(List<Step> steps) {
    Preemptor preemptor = instance.getPreemptor();
    return preemptor == null || !PreemptionSteps.hasPreemption(steps)
        ? steps
        : PreemptionSteps.mapPreemptions(
            steps,
            preempt ->
                preempt.withStack(
                    stacksByLocation.computeIfAbsent(
                        preempt.location(), preemptor::describeLocation)));
  }

  /** Reports the keys of {@code failures}. Each maps to the length of a prefix that shows it. */
  private void reportFailures(List<Step> steps, Map<Failure, Integer> failures) {
    if (failures.isEmpty()) {
      return;
    }
    failures
        .keySet()
        .forEach(failure -> violatedModels.addAll(HistorySurvey.listViolatedModels(failure)));
    Transactions transactions = Transactions.splitSteps(steps);
    List<Step> described = describePreemptions(steps);
    Fingerprinter fingerprinter =
        new Fingerprinter(
            described, transactions, generator.getRounds(), instance.getErrorTemplates());
    List<Sighting> sightings =
        failures.keySet().stream()
            .map(
                failure ->
                    new Sighting(
                        failure,
                        fingerprinter.createFingerprint(failure),
                        failure instanceof Anomaly anomaly
                            ? Checker.countProvingSteps(
                                transactions, anomaly, failures.getOrDefault(failure, 0))
                            : steps.size()))
            .toList();
    // A native sighting may not replay, so a later one of the same keys is a further chance.
    if (generator.hasOutages() && instance.getSeed().isPresent()) {
      sightings = damagedKeys.selectFirstSightings(sightings, instance.getExcuses());
    }
    if (!sightings.isEmpty()) {
      listener.acceptSightings(described, sightings);
    }
  }
}
