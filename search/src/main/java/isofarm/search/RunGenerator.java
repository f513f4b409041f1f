package isofarm.search;

import isofarm.config.Campaign;
import isofarm.config.ExtraSessions;
import isofarm.config.Protocol;
import isofarm.execution.ContentionGuard;
import isofarm.execution.LimitGuard;
import isofarm.execution.Lookahead;
import isofarm.execution.StatementSource;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunEvidence;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.search.audit.WriteAudit;
import isofarm.search.dispatch.DispatchLimits;
import isofarm.search.dispatch.Dispatcher;
import isofarm.search.dispatch.Plan;
import isofarm.search.fault.FaultSource;
import isofarm.search.fault.SideRounds;
import isofarm.search.feedback.PatternCoverage;
import isofarm.search.feedback.RoundLog;
import isofarm.search.plan.ContinuousPlan;
import isofarm.search.plan.PlanLimits;
import isofarm.search.plan.PlanListener;
import isofarm.search.plan.RoundPlan;
import isofarm.search.preempt.PreemptionSource;
import isofarm.search.preempt.ScenarioSource;
import isofarm.search.preempt.TriedLocations;
import isofarm.search.strategy.StrategyName;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.TransactionModes;
import isofarm.search.workload.Workload;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The statements of one run, and the statistics and feedback of their replies. Does no I/O. */
final class RunGenerator implements PlanListener {
  /** Some runs send each statement on its own connection, so that this path stays tested. */
  private static final int UNBATCHED_SEED_INTERVAL = 64;

  private static final int POSTGRESQL_DISCONNECT_RUN_PERCENT = 20;

  /** With more sessions on a few keys, nearly all transactions abort. */
  private static final int STRESS_SESSION_COUNT = 6;

  private static final int FIRST_SLEEP_STEP = 300;

  /** The outages come first, and have long sleeps of their own. */
  private static final int FIRST_SLEEP_STEP_WITH_FAULTS = 2_000;

  /** A schema change has most of the locations that tasks have. */
  private static final Map<String, List<Integer>> SCENARIO_TASK_WEIGHTS =
      Map.of(Parameter.SCHEMA_CHANGE.toString(), List.of(1, 1));

  private final PatternCoverage coverage = new PatternCoverage();
  private final RoundLog rounds = new RoundLog();
  private final List<Integer> clearingSteps = new ArrayList<>();
  private final @Nullable Dispatcher dispatcher;
  private final @Nullable Lookahead lookahead;
  private final @Nullable FaultSource faults;
  private final RunTally tally;
  private final @Nullable PreemptionSource preemptions;
  private final @Nullable ScenarioSource scenarios;

  /** The source inside {@link #tally} that suspends threads. */
  private final @Nullable StatementSource armingSource;

  private Supplier<List<Step>> history = List::of;
  private LongConsumer sleeper = millis -> {};
  private @Nullable ExactSource exactSource;

  RunGenerator(Campaign campaign, TargetInfo info, long seed, RunParameters parameters) {
    StrategyName strategy =
        parameters.races() == RaceMode.STRESS
            ? StrategyName.FREE
            : StrategyName.parseName(parameters.strategy());
    TargetInfo target = selectUsableFeatures(campaign, info, strategy, seed, parameters.races());
    SeededRandom random = new SeededRandom(seed);
    boolean preempts = parameters.races() == RaceMode.PREEMPTIONS;
    Workload workload =
        new Workload(target, new TransactionModes(campaign), campaign.model(), random);
    SettingsSampler sampler =
        new SettingsSampler(
            selectWeights(campaign, parameters, random),
            target.features(),
            new SeededRandom(random.drawSeed()));
    DispatchLimits limits =
        new DispatchLimits(
            // The set-up check may have lowered the campaign's sessions.
            Math.min(
                parameters.races() == RaceMode.STRESS
                    ? Math.min(STRESS_SESSION_COUNT, parameters.sessionCount())
                    : parameters.sessionCount(),
                campaign.search().sessions().maximum()),
            parameters.operationCount(),
            !strategy.isScheduled()
                ? RaceMode.STATEMENTS
                : preempts ? RaceMode.NONE : parameters.races(),
            parameters.spanLimit());
    List<Integer> triedFilter =
        parameters.weights().getOrDefault(TriedLocations.WEIGHTS_KEY, List.of());
    if (parameters.races() == RaceMode.SCENARIOS) {
      scenarios =
          new ScenarioSource(workload, sampler, campaign.target(), limits, this, seed, triedFilter);
      tally = new RunTally(LimitGuard.guardSource(scenarios, campaign.target().limits()), coverage);
      armingSource = scenarios;
      dispatcher = null;
      lookahead = null;
      faults = null;
      preemptions = null;
      return;
    }
    scenarios = null;
    armingSource = null;
    Plan plan =
        strategy.usesRounds()
            ? new RoundPlan(
                workload,
                sampler::drawRoundSpec,
                strategy,
                new PlanLimits(
                    parameters.operationCount(),
                    ExtraSessions.countSessions(campaign),
                    parameters.sleepMillis(),
                    parameters.mode() == RunMode.SANDBOX && !preempts
                        ? new PlanLimits.VirtualSleeps(
                            campaign.target().faults().isEmpty()
                                ? FIRST_SLEEP_STEP
                                : FIRST_SLEEP_STEP_WITH_FAULTS,
                            this::reserveSleepMillis)
                        : null),
                this)
            : new ContinuousPlan(workload, sampler, strategy, limits);
    dispatcher = new Dispatcher(plan, limits, random);
    StatementSource source =
        new ContentionGuard(LimitGuard.guardSource(dispatcher, campaign.target().limits()));
    faults =
        campaign.target().nodes() == 1 && campaign.target().faults().isEmpty()
            ? null
            : new FaultSource(
                source,
                new SideRounds(workload, sampler, campaign.target().limits()),
                new WriteAudit(
                    campaign.model(),
                    campaign.target().statementTimeout(),
                    campaign.target().limits(),
                    () -> history.get(),
                    millis -> sleeper.accept(millis)),
                campaign,
                target,
                seed,
                parameters);
    lookahead =
        faults == null && info.features().contains(Feature.BATCH) && strategy.isScheduled()
            ? new Lookahead(
                source,
                target.features().contains(Feature.BATCH) && seed % UNBATCHED_SEED_INTERVAL != 0)
            : null;
    tally =
        new RunTally(lookahead != null ? lookahead : faults != null ? faults : source, coverage);
    if (parameters.races() == RaceMode.STRESS) {
      tally.setFreeRunning();
    }
    preemptions = preempts ? new PreemptionSource(tally, dispatcher, seed, triedFilter) : null;
  }

  /** Creates a run whose steps come from external clients, or from a recording. */
  RunGenerator(StatementSource source) {
    dispatcher = null;
    lookahead = null;
    faults = null;
    tally = new RunTally(source, coverage);
    scenarios = null;
    armingSource = source.hasPreemptions() ? source : null;
    preemptions = null;
  }

  @Override
  public void acceptRound(Settings settings, int stepIndex) {
    resolveStepIndex(stepIndex, index -> rounds.addRound(settings, index));
  }

  @Override
  public void acceptClearing(int stepIndex) {
    resolveStepIndex(stepIndex, clearingSteps::add);
  }

  /**
   * The dispatcher's count includes the steps that a lookahead has yet to skip, and omits fault
   * rounds.
   */
  private void resolveStepIndex(int dispatcherIndex, IntConsumer consumer) {
    int addedCount =
        (exactSource == null ? 0 : exactSource.getAddedCount())
            + (preemptions == null ? 0 : preemptions.getAddedCount());
    if (faults != null) {
      consumer.accept(faults.getStepCount() + addedCount);
    } else if (lookahead == null) {
      consumer.accept(dispatcherIndex + addedCount);
    } else {
      lookahead.resolveNextStepIndex(consumer);
    }
  }

  /**
   * Returns the steps, since the last call, at which all keys were deleted. The prefix before each
   * needs its own check, because the deletes could explain its nil reads.
   */
  List<Integer> takeClearingSteps() {
    List<Integer> stepIndexes = List.copyOf(clearingSteps);
    clearingSteps.clear();
    return stepIndexes;
  }

  /**
   * Sets the source of the steps so far, which audits examine, and the function with which they
   * wait.
   */
  void setHistory(Supplier<List<Step>> newHistory, LongConsumer newSleeper) {
    sleeper = newSleeper;
    history = newHistory;
  }

  boolean hasSlowSteps() {
    return preemptions != null || scenarios != null || hasOutages();
  }

  boolean hasOutages() {
    return faults != null && faults.hasOutages();
  }

  /** Asks the source to end soon. Returns false if the run can end at any step instead. */
  boolean requestStop() {
    if (scenarios != null) {
      scenarios.stopScenarios();
    }
    return scenarios != null;
  }

  /** Continues the run with the statements of {@code newSource}, and without preemptions. */
  void replaceSource(StatementSource newSource) {
    if (preemptions != null) {
      preemptions.stopPreemptions();
    }
    tally.replaceSource(newSource);
  }

  RunTally getSource() {
    return tally;
  }

  /** Returns the source to execute instead of {@link #getSource} on a sandbox with {@code seed}. */
  ExactSource createExactSource(Action.Seed seed) {
    StatementSource source = preemptions == null ? tally : preemptions;
    exactSource = new ExactSource(source, armingSource == null ? source : armingSource, seed);
    return exactSource;
  }

  private int reserveSleepMillis(int millis) {
    return exactSource == null ? 0 : exactSource.reserveSleepMillis(millis);
  }

  RunStatistics summarizeCounts() {
    return summarizeCounts(RunEvidence.NONE);
  }

  RunStatistics summarizeCounts(RunEvidence surveyed) {
    return tally.summarizeCounts(surveyed);
  }

  RoundLog getRounds() {
    return rounds;
  }

  RunFeedback createFeedback(Duration startTime, Duration runTime) {
    RunStatistics statistics = summarizeCounts();

    return new RunFeedback(
        startTime,
        runTime,
        (int) statistics.operationCount(),
        dispatcher == null ? 0 : dispatcher.getSpanLimit(),
        coverage.encodePatterns(),
        scenarios != null
            ? scenarios.isTargetSerial()
            : preemptions != null && preemptions.isTargetSerial(),
        faults == null ? null : faults.getTimeouts(),
        scenarios != null
            ? scenarios.encodeCounts()
            : preemptions == null ? List.of() : preemptions.encodeCounts());
  }

  /** A PostgreSQL connection is a process, which costs as much as 150 statements. */
  private static Map<String, List<Integer>> selectWeights(
      Campaign campaign, RunParameters parameters, SeededRandom random) {
    Map<String, List<Integer>> weights = new HashMap<>(parameters.weights());
    if (campaign.target().protocol() == Protocol.POSTGRESQL
        && !random.drawChance(POSTGRESQL_DISCONNECT_RUN_PERCENT)) {
      weights.put(Parameter.DISCONNECT.toString(), List.of(1, 0));
      weights.put(Parameter.WAITER_DISCONNECT.toString(), List.of(1, 0));
    }
    if (parameters.races() == RaceMode.STRESS) {
      // Short transactions that read and then write one or two keys.
      weights.put(Parameter.KEYS.toString(), List.of(2, 1, 0, 0, 0, 0));
      weights.put(Parameter.LENGTH.toString(), List.of(1, 0, 0, 0));
      weights.put(Parameter.VALUE_SIZE.toString(), List.of(1, 0, 0, 0, 0, 0, 0));
      weights.put(Parameter.BLIND_WRITES.toString(), List.of(3, 1, 0));
    } else if (parameters.races().needsSandbox()) {
      // A preemption replaces a pause point, and would pass for a lock wait that can be cancelled.
      weights.put(Parameter.YIELDS.toString(), List.of(1, 0, 0));
      weights.put(Parameter.WAITER_DISCONNECT.toString(), List.of(1, 0));
    }
    return weights;
  }

  static TargetInfo selectUsableFeatures(
      Campaign campaign, TargetInfo info, StrategyName strategy, long seed, RaceMode races) {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    features.addAll(info.features());
    List<String> tasks = new ArrayList<>(info.tasks());
    // The reversal keeps these draws independent of the run's others.
    SeededRandom random = new SeededRandom(Long.reverse(seed));
    if (!info.forms().schemaTasks().isEmpty()
        && new SettingsSampler(
                races == RaceMode.SCENARIOS ? SCENARIO_TASK_WEIGHTS : Map.of(), features, random)
            .drawSettings()
            .isEnabled(Parameter.SCHEMA_CHANGE)) {
      tasks.add(random.drawElement(info.forms().schemaTasks()));
      features.add(Feature.MAINTAIN);
    }
    TargetInfo.removeDisabledFeatures(features, campaign.search().disabledFeatures());
    if (tasks.isEmpty()) {
      features.remove(Feature.MAINTAIN);
    }
    if (!strategy.isScheduled()) {
      features.remove(Feature.YIELD);
    }
    return new TargetInfo(
        info.build(),
        features,
        features.contains(Feature.MAINTAIN) ? tasks.stream().sorted().toList() : List.of(),
        campaign.search().disabledFeatures().contains("access-paths")
            ? info.forms().withoutPaths()
            : info.forms());
  }
}
