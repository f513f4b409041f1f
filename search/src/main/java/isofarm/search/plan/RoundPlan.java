package isofarm.search.plan;

import isofarm.history.step.Request;
import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Plan;
import isofarm.search.dispatch.Progress;
import isofarm.search.dispatch.Stage;
import isofarm.search.dispatch.StageObserver;
import isofarm.search.strategy.DemotionStrategy;
import isofarm.search.strategy.PctStrategy;
import isofarm.search.strategy.PosStrategy;
import isofarm.search.strategy.RankedStrategy;
import isofarm.search.strategy.Strategy;
import isofarm.search.strategy.StrategyName;
import isofarm.search.strategy.SurwStrategy;
import isofarm.search.strategy.UniformStrategy;
import isofarm.search.swarm.DensePolicy;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.RoundSpec;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SizePolicy;
import isofarm.search.workload.AuxiliaryPrograms;
import isofarm.search.workload.BulkPrograms;
import isofarm.search.workload.CycleShape;
import isofarm.search.workload.CycleTransactions;
import isofarm.search.workload.KeyGroup;
import isofarm.search.workload.LockQueueTransactions;
import isofarm.search.workload.Program;
import isofarm.search.workload.RandomTransactions;
import isofarm.search.workload.RoundContext;
import isofarm.search.workload.StarShape;
import isofarm.search.workload.StarTransactions;
import isofarm.search.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A run made of rounds, each with its own settings and strategy. A round preloads its keys and runs
 * its transactions.
 */
public final class RoundPlan implements Plan {

  private static final int STEPS_PER_PCT_CHANGE_POINT = 6;

  private static final int CLEARING_ROUND_PERCENT = 60;

  /** A target blocks often if one step in this many waits for a lock. */
  private static final int STEPS_PER_FREQUENT_WAIT = 20;

  private final Workload workload;
  private final Supplier<RoundSpec> specs;
  private final SeededRandom random;
  private final StrategyName strategyName;
  private final SizePolicy sizePolicy;
  private final BuildUpPolicy buildUpPolicy;
  private final PlanListener listener;
  private final CancellationProbe cancellationProbe = new CancellationProbe();
  private final Queue<Stage> pendingStages = new ArrayDeque<>();
  private final KeyGroupPool groups;

  /** The latest round, if all keys are to be deleted after it. */
  private @Nullable RoundContext clearingRound;

  private boolean mayClear;
  private int roundCount;
  private int idleSessionCount;
  private int parkSteps;
  private final DensePolicy densePolicy = new DensePolicy();
  private Epoch epoch = Epoch.FIRST;
  private @Nullable BuildUp buildUp;

  public RoundPlan(
      Workload workload,
      Supplier<RoundSpec> specs,
      StrategyName strategyName,
      PlanLimits limits,
      PlanListener listener) {
    this.workload = workload;
    this.specs = specs;
    this.strategyName = strategyName;
    this.listener = listener;
    random = workload.getRandom();
    groups = new KeyGroupPool(workload, finalRead -> addSerialStage(finalRead, Injector.NONE));
    sizePolicy = new SizePolicy(limits.operationCount());
    buildUpPolicy = new BuildUpPolicy(workload, limits);
    addSerialStage(workload.drawAccessPaths(), Injector.NONE);
  }

  @Override
  public @Nullable Stage createStage(Progress progress) {
    idleSessionCount = progress.idleSessionCount();
    if (pendingStages.isEmpty() && clearingRound != null && progress.hasOpenProgram()) {
      return null;
    } else if (pendingStages.isEmpty() && (progress.isEnding() || clearingRound != null)) {
      groups.retireUnreadRounds();
    }
    while (pendingStages.isEmpty() && !progress.isEnding()) {
      if (clearingRound != null) {
        planClearing(clearingRound, progress.stepIndex());
      } else {
        planRound(specs.get(), progress);
      }
    }
    return pendingStages.poll();
  }

  @Override
  public void acceptRefusal(Request begin) {
    workload.getModes().acceptRefusal(begin);
  }

  @Override
  public int getExtraSessionCount() {
    return buildUp == null ? 0 : buildUp.getExtraSessionCount();
  }

  /** Deletes every key, so that the next round runs on an empty store. */
  private void planClearing(RoundContext round, int stepIndex) {
    listener.acceptClearing(stepIndex);
    pendingStages.add(
        Stage.forSerialPrograms(
            BulkPrograms.createDeletion(round, workload.takeUnclearedGroups(), 100),
            RoundInjector.forPreload(round, random),
            true));
    groups.discardGroups();
    clearingRound = null;
  }

  /** Starts an epoch or a build-up if one is due, and returns the settings of the next round. */
  private Settings adjustSettings(Settings drawn, Progress progress) {
    int stepIndex = progress.stepIndex();
    if (roundCount++ == 0) {
      mayClear = drawn.isEnabled(Parameter.CLEARING);
      if (mayClear) {
        var unused = workload.takeUnclearedGroups();
      }
    } else if (stepIndex >= epoch.endStep()) {
      epoch = Epoch.drawEpoch(drawn, mayClear, stepIndex, random);
    }
    if (buildUp == null || buildUp.isFinished()) {
      buildUp = epoch.isClearing() ? null : buildUpPolicy.drawBuildUp(drawn, progress);
    }
    boolean isClearing = epoch.isClearing() && buildUp == null;
    Settings settings =
        densePolicy
            .adjustSettings(drawn, progress.blockedCount(), random)
            .withValue(Parameter.CLEARING, isClearing ? 1 : 0);
    if (progress.blockedCount() * STEPS_PER_FREQUENT_WAIT <= stepIndex || buildUp != null) {
      settings = settings.withValue(Parameter.LOCK_QUEUE, 0);
    }
    if (!workload.getModes().hasWeakerLevel()) {
      settings = settings.withValue(Parameter.WEAKER_LEVELS, 0);
    }
    if (isClearing) {
      settings = settings.withValue(Parameter.LONG_LIVED, 0);
    }
    settings =
        sizePolicy.adjustSettings(
            epoch.hasHotKeys() ? settings.withFirstLevels(SizePolicy.REUSE_LIMITERS) : settings,
            stepIndex,
            progress.remainingOperationCount());
    return buildUp == null
        ? settings.withValue(Parameter.BUILD_UP, 0)
        : buildUp.adjustSettings(settings);
  }

  private void planRound(RoundSpec spec, Progress progress) {
    random.resetSeed(spec.seed());
    Settings settings = adjustSettings(spec.settings(), progress);
    listener.acceptRound(settings, progress.stepIndex());
    parkSteps =
        buildUp == null
            ? epoch.drawParkSteps(progress.stepIndex(), random)
            : buildUp.getParkSteps();
    KeyGroup group = selectGroup(settings);
    StrategyName name =
        strategyName == StrategyName.PORTFOLIO
            ? StrategyName.values()[settings.getValue(Parameter.STRATEGY)]
            : strategyName;
    RoundContext round =
        name == StrategyName.CYCLE
            ? planCycleRound(settings, group)
            : planRandomRound(settings, group, name);
    if (buildUp != null) {
      pendingStages.addAll(buildUp.acceptRound(round, idleSessionCount));
    } else if (settings.isEnabled(Parameter.CLEARING)) {
      clearingRound = random.drawChance(CLEARING_ROUND_PERCENT) ? round : null;
    } else if (settings.isEnabled(Parameter.WAITER_DISCONNECT) && progress.blockedCount() > 0) {
      cancellationProbe
          .createStage(
              new RoundContext(
                  workload,
                  settings,
                  workload.createKeyGroup(workload.createKeySpace(), settings, false),
                  1,
                  1))
          .ifPresent(pendingStages::add);
    }
  }

  private RoundContext planCycleRound(Settings settings, KeyGroup group) {
    int queueLength = Math.min(settings.getValue(Parameter.LOCK_QUEUE), idleSessionCount);
    if (queueLength > 1) {
      return planRankedRound(
          settings,
          group,
          queueLength,
          LockQueueTransactions.KEY_COUNT,
          round -> LockQueueTransactions.createPrograms(round, queueLength));
    }
    // Replicas already share the cost of the round's conditions.
    if (settings.isEnabled(Parameter.STAR) && !settings.isEnabled(Parameter.FAN_OUT)) {
      StarShape star = StarShape.drawShape(workload, idleSessionCount - 1);
      if (!star.leaves().isEmpty()) {
        return planRankedRound(
            settings,
            group,
            star.countTransactions(),
            star.countKeys(),
            round -> StarTransactions.createPrograms(round, star));
      }
    }
    int length = settings.getValue(Parameter.CYCLE_LENGTH);
    CycleShape cycle = CycleShape.drawShape(workload, settings);
    int replicaCount =
        Math.max(0, Math.min(settings.getValue(Parameter.FAN_OUT), idleSessionCount - length));
    return planRankedRound(
        settings,
        group,
        length + replicaCount,
        cycle.countKeys() + replicaCount,
        round -> CycleTransactions.createPrograms(round, cycle));
  }

  /** Plans a round whose {@code generator} adds bystanders to {@code memberCount} transactions. */
  private RoundContext planRankedRound(
      Settings settings,
      KeyGroup group,
      int memberCount,
      int keyCount,
      Function<RoundContext, List<Program>> generator) {
    int transactionCount = memberCount + settings.getValue(Parameter.BYSTANDERS);
    RoundContext round = startRound(settings, group, keyCount, transactionCount);
    addMainStage(round, settings, generator.apply(round), transactionCount, new RankedStrategy());
    return round;
  }

  private RoundContext planRandomRound(Settings settings, KeyGroup group, StrategyName name) {
    int transactionCount = settings.getValue(Parameter.TRANSACTIONS);
    int concurrency = Math.min(transactionCount, settings.getValue(Parameter.CONCURRENCY));
    // Many transactions on few keys abort each other and test nothing.
    int keyCount = Math.max(settings.getValue(Parameter.KEYS), Math.min(concurrency, 32) / 6);
    RoundContext round = startRound(settings, group, keyCount, transactionCount);
    List<Program> programs = RandomTransactions.createPrograms(round, transactionCount);
    addMainStage(round, settings, programs, concurrency, createStrategy(name, programs));
    return round;
  }

  private RoundContext startRound(
      Settings settings, KeyGroup group, int keyCount, int transactionCount) {
    RoundContext round = new RoundContext(workload, settings, group, keyCount, transactionCount);
    addSerialStage(AuxiliaryPrograms.createPreload(round), RoundInjector.forPreload(round, random));
    return round;
  }

  private Strategy createStrategy(StrategyName name, List<Program> programs) {
    return switch (name) {
      case DEMOTION -> new DemotionStrategy(random);
      case POS -> new PosStrategy(random);
      case SURW -> new SurwStrategy(random);
      case PCT_ROUND -> {
        int stepCount = countStatements(programs);
        int depth = 1 + random.drawInteger(1, 1 + stepCount / STEPS_PER_PCT_CHANGE_POINT);
        yield new PctStrategy(random, depth, stepCount, false);
      }
      default -> new UniformStrategy(random);
    };
  }

  private static int countStatements(List<Program> programs) {
    return programs.stream().mapToInt(program -> program.statements().size()).sum();
  }

  private KeyGroup selectGroup(Settings settings) {
    if (buildUp != null) {
      groups.retireUnreadRounds();
      return buildUp.selectGroup(settings);
    }
    return epoch.hasHotKeys() ? groups.selectHotGroup(settings) : groups.selectGroup(settings);
  }

  private void addMainStage(
      RoundContext round,
      Settings settings,
      List<Program> programs,
      int concurrency,
      Strategy strategy) {
    round.assignModes(programs);
    List<Program> allPrograms = new ArrayList<>();
    int idleCount =
        Math.min(settings.getValue(Parameter.IDLE_TRANSACTIONS), idleSessionCount - concurrency);
    while (allPrograms.size() < idleCount) {
      allPrograms.add(AuxiliaryPrograms.createIdle(round));
    }
    allPrograms.addAll(programs);
    ParkPosition parkPosition = ParkPosition.drawPosition(countStatements(allPrograms), random);
    pendingStages.add(
        new Stage(
            allPrograms.iterator(),
            concurrency + Math.max(0, idleCount),
            strategy,
            new RoundInjector(
                round, random, parkSteps, parkPosition, cancellationProbe.isCancellationProved()),
            settings.isEnabled(Parameter.SESSION_REUSE),
            new StageObserver() {
              @Override
              public void acceptResumption(int stepIndex) {
                listener.acceptRound(settings, stepIndex);
              }

              @Override
              public void acceptCompletion() {
                groups.addFinishedRound(round);
              }
            },
            0));
  }

  private void addSerialStage(@Nullable Program program, Injector injector) {
    if (program != null) {
      pendingStages.add(Stage.forSerialPrograms(List.of(program), injector, random.drawChance(50)));
    }
  }
}
