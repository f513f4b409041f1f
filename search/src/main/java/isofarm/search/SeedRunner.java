package isofarm.search;

import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.execution.Executor;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.search.feedback.Fingerprinter;
import isofarm.search.proxy.ProxySource;
import isofarm.target.Instance;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

  /** A long prefix is not checked if it has more than this share of the planned operations. */
  private static final double LAST_PREFIX_SHARE = 0.3;

  /** Identifies a sighting across prefixes, whose proofs may cite different witnesses. */
  private record SightingKey(String anomaly, List<Long> transactions) {}

  private final ConsistencyModel model;
  private final RunGenerator generator;
  private final Instance instance;
  private final Executor executor;
  private final RunListener listener;
  private final ClearedSegments segments;
  private final Set<SightingKey> reportedSightings = new HashSet<>();

  private SeedRunner(
      ConsistencyModel model, RunGenerator generator, Instance instance, RunListener listener) {
    this.model = model;
    this.generator = generator;
    this.listener = listener;
    this.instance = instance;
    segments = new ClearedSegments(model);
    executor = new Executor(instance, generator.getSource());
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
    if (!campaign.search().clientCommand().isEmpty()) {
      return ClientSeedRunner.runSeed(instance, startTime, campaign, seed, parameters, listener);
    }
    if (parameters.races().racesStatements()) {
      return RaceRunner.runSeed(instance, campaign, seed, parameters, listener);
    }
    RunGenerator generator = new RunGenerator(campaign, instance.getInfo(), seed, parameters);
    return new SeedRunner(campaign.model(), generator, instance, listener)
        .completeRun(startTime, parameters.timeLimit(), parameters.operationCount());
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
    return new SeedRunner(model, new RunGenerator(proxy), instance, listener)
        .completeRun(startTime, timeLimit, Integer.MAX_VALUE);
  }

  private RunResult completeRun(Duration startTime, Duration timeLimit, int plannedOperationCount)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      executeRun(timeLimit, plannedOperationCount);
    } catch (InterruptedException e) {
      if (!listener.keepsInterruptedRun()) {
        throw e;
      }
    }
    List<Step> steps = executor.getSteps();
    List<Anomaly> anomalies = checkPrefix(steps);
    return new RunResult(
        steps,
        anomalies,
        reportedSightings.size(),
        generator.summarizeCounts(HistorySurvey.surveySteps(steps, anomalies)),
        generator.createFeedback(startTime, Duration.ofNanos(System.nanoTime() - startNanos)),
        executor.getFailure(),
        instance.readLog());
  }

  private void executeRun(Duration timeLimit, int plannedOperationCount)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int checkStepCount = FIRST_CHECK_STEP_COUNT;
    while (executor.executeSteps(checkStepCount, PROGRESS_INTERVAL)) {
      int stepCount = executor.getStepCount();
      if (stepCount >= checkStepCount) {
        if (stepCount < DOUBLING_STEP_COUNT
            || generator.summarizeCounts().operationCount()
                < LAST_PREFIX_SHARE * plannedOperationCount) {
          checkPrefix(executor.getSteps());
        }
        checkStepCount = computeNextCheckStepCount(stepCount);
      }
      if (!listener.acceptProgress(generator.summarizeCounts())
          || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeLimit) >= 0) {
        return;
      }
    }
  }

  private static int computeNextCheckStepCount(int stepCount) {
    if (stepCount < DOUBLING_STEP_COUNT) {
      return stepCount + stepCount / 2;
    }
    return stepCount * (stepCount < SPARSE_STEP_COUNT ? 2 : SPARSE_GROWTH_FACTOR);
  }

  private List<Anomaly> checkPrefix(List<Step> steps) {
    Map<Failure, Integer> prefixLengths =
        new LinkedHashMap<>(segments.checkSegments(steps, generator.takeClearingSteps()));
    List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();
    anomalies.forEach(anomaly -> prefixLengths.putIfAbsent(anomaly, steps.size()));
    prefixLengths
        .keySet()
        .removeIf(
            failure ->
                !reportedSightings.add(
                    new SightingKey(failure.anomaly(), failure.proof().listCoreTransactions())));
    reportFailures(steps, prefixLengths);
    executor
        .getStepCountsByFailure()
        .forEach(
            (failure, stepCount) -> {
              if (reportedSightings.add(new SightingKey(failure.signature(), List.of()))) {
                reportFailures(steps.subList(0, stepCount), Map.of(failure, stepCount));
              }
            });
    return anomalies;
  }

  /** Reports the keys of {@code failures}. Each maps to the length of a prefix that shows it. */
  private void reportFailures(List<Step> steps, Map<Failure, Integer> failures) {
    if (failures.isEmpty()) {
      return;
    }
    Transactions transactions = Transactions.splitSteps(steps);
    Fingerprinter fingerprinter = new Fingerprinter(steps, transactions, generator.getRounds());
    listener.acceptSightings(
        steps,
        failures.keySet().stream()
            .map(
                failure ->
                    new Sighting(
                        failure,
                        fingerprinter.createFingerprint(failure),
                        failure instanceof Anomaly
                            ? Math.min(
                                transactions.findLastProofStep(failure.proof()) + 1,
                                failures.getOrDefault(failure, 0))
                            : steps.size()))
            .toList());
  }
}
