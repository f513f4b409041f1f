package isofarm.search.plan;

import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Plan;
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
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.swarm.SizePolicy;
import isofarm.search.workload.AuxiliaryPrograms;
import isofarm.search.workload.CycleShape;
import isofarm.search.workload.CycleTransactions;
import isofarm.search.workload.KeyGroup;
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
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A run made of rounds, each with its own settings and strategy. A round preloads its keys and runs
 * its transactions; a final read follows unless a later round takes over the keys.
 */
public final class RoundPlan implements Plan {
  private static final int RETIRED_GROUP_LIMIT = 64;
  private static final int ROUNDS_PER_FINAL_READ = 3;
  private static final int STEPS_PER_PCT_CHANGE_POINT = 6;

  /** These would soon make a hot group too large to reuse. */
  private static final List<Parameter> GROUP_ENLARGERS =
      List.of(Parameter.PADDING, Parameter.EXTRA_ROWS, Parameter.VALUE_SIZE);

  private final Workload workload;
  private final SettingsSampler sampler;
  private final SeededRandom random;
  private final StrategyName strategyName;
  private final SizePolicy sizePolicy;
  private final ObjIntConsumer<Settings> roundConsumer;
  private final Queue<Stage> pendingStages = new ArrayDeque<>();
  private final List<KeyGroup> retiredGroups = new ArrayList<>();

  /** The finished rounds whose keys have had no final read. */
  private final List<RoundContext> unreadRounds = new ArrayList<>();

  private int idleSessionCount;
  private int parkSteps;
  private final DensePolicy densePolicy = new DensePolicy();
  private Epoch epoch = Epoch.FIRST;
  private @Nullable KeyGroup hotGroup;

  public RoundPlan(
      Workload workload,
      SettingsSampler sampler,
      StrategyName strategyName,
      int operationCount,
      ObjIntConsumer<Settings> roundConsumer) {
    this.workload = workload;
    this.sampler = sampler;
    this.strategyName = strategyName;
    this.roundConsumer = roundConsumer;
    random = workload.getRandom();
    sizePolicy = new SizePolicy(operationCount);
  }

  @Override
  public @Nullable Stage createStage(
      int stepIndex, int blockedCount, int idleSessionCount, boolean isEnding) {
    this.idleSessionCount = idleSessionCount;
    if (pendingStages.isEmpty()) {
      if (isEnding) {
        retireUnreadRounds();
      } else {
        planRound(stepIndex, blockedCount);
      }
    }
    return pendingStages.poll();
  }

  private void planRound(int stepIndex, int blockedCount) {
    Settings settings = sampler.drawSettings();
    if (stepIndex >= epoch.endStep()) {
      epoch = Epoch.drawEpoch(settings, stepIndex, random);
    }
    settings = densePolicy.adjustSettings(settings, blockedCount, random);
    settings =
        sizePolicy.adjustSettings(
            epoch.hasHotKeys() ? settings.withFirstLevels(GROUP_ENLARGERS) : settings, stepIndex);
    roundConsumer.accept(settings, stepIndex);
    parkSteps = epoch.drawParkSteps(stepIndex, random);
    KeyGroup group = epoch.hasHotKeys() ? selectHotGroup(settings) : selectGroup(settings);
    StrategyName name =
        strategyName == StrategyName.PORTFOLIO
            ? StrategyName.values()[settings.getValue(Parameter.STRATEGY)]
            : strategyName;
    if (name == StrategyName.CYCLE) {
      planCycleRound(settings, group);
    } else {
      planRandomRound(settings, group, name);
    }
  }

  private void planCycleRound(Settings settings, KeyGroup group) {
    // Replicas already share the cost of the round's conditions.
    if (settings.isEnabled(Parameter.STAR) && !settings.isEnabled(Parameter.FAN_OUT)) {
      StarShape star = StarShape.drawShape(workload, idleSessionCount - 1);
      if (!star.leaves().isEmpty()) {
        planRankedRound(
            settings,
            group,
            star.countTransactions(),
            star.countKeys(),
            round -> StarTransactions.createPrograms(round, star));
        return;
      }
    }
    int length = settings.getValue(Parameter.CYCLE_LENGTH);
    CycleShape cycle = CycleShape.drawShape(workload, settings);
    int replicaCount =
        Math.max(0, Math.min(settings.getValue(Parameter.FAN_OUT), idleSessionCount - length));
    planRankedRound(
        settings,
        group,
        length + replicaCount,
        cycle.countKeys() + replicaCount,
        round -> CycleTransactions.createPrograms(round, cycle));
  }

  /** Plans a round whose {@code generator} adds bystanders to {@code memberCount} transactions. */
  private void planRankedRound(
      Settings settings,
      KeyGroup group,
      int memberCount,
      int keyCount,
      Function<RoundContext, List<Program>> generator) {
    int transactionCount = memberCount + settings.getValue(Parameter.BYSTANDERS);
    RoundContext round = startRound(settings, group, keyCount, transactionCount);
    addMainStage(round, settings, generator.apply(round), transactionCount, new RankedStrategy());
  }

  private void planRandomRound(Settings settings, KeyGroup group, StrategyName name) {
    int transactionCount = settings.getValue(Parameter.TRANSACTIONS);
    int concurrency = Math.min(transactionCount, settings.getValue(Parameter.CONCURRENCY));
    // Many transactions on few keys abort each other and test nothing.
    int keyCount = Math.max(settings.getValue(Parameter.KEYS), Math.min(concurrency, 32) / 6);
    RoundContext round = startRound(settings, group, keyCount, transactionCount);
    List<Program> programs = RandomTransactions.createPrograms(round, transactionCount);
    addMainStage(round, settings, programs, concurrency, createStrategy(name, programs));
  }

  private RoundContext startRound(
      Settings settings, KeyGroup group, int keyCount, int transactionCount) {
    RoundContext round = new RoundContext(workload, settings, group, keyCount, transactionCount);
    addSerialStage(
        AuxiliaryPrograms.createPreload(round), RoundInjector.forPreload(round, settings, random));
    return round;
  }

  private Strategy createStrategy(StrategyName name, List<Program> programs) {
    return switch (name) {
      case DEMOTION -> new DemotionStrategy(random);
      case POS -> new PosStrategy(random);
      case SURW -> new SurwStrategy(random);
      case PCT_ROUND -> {
        int stepCount = programs.stream().mapToInt(program -> program.statements().size()).sum();
        int depth = 1 + random.drawInteger(1, 1 + stepCount / STEPS_PER_PCT_CHANGE_POINT);
        yield new PctStrategy(random, depth, stepCount, false);
      }
      default -> new UniformStrategy(random);
    };
  }

  private KeyGroup selectHotGroup(Settings settings) {
    KeyGroup group =
        hotGroup != null && hotGroup.isReusable()
            ? hotGroup
            : workload.createKeyGroup(settings, true);
    unreadRounds.removeIf(round -> round.getGroup() == group);
    hotGroup = group;
    return group;
  }

  private KeyGroup selectGroup(Settings settings) {
    int reuse = settings.getValue(Parameter.KEY_REUSE);
    int lastIndex = unreadRounds.size() - 1;
    if (reuse == 1 && lastIndex >= 0 && unreadRounds.get(lastIndex).getGroup().isReusable()) {
      return unreadRounds.remove(lastIndex).getGroup();
    }
    if (unreadRounds.size() >= ROUNDS_PER_FINAL_READ) {
      retireUnreadRounds();
    }
    return reuse == 2 && !retiredGroups.isEmpty()
        ? retiredGroups.remove(random.drawIndex(retiredGroups.size()))
        : workload.createKeyGroup(settings, false);
  }

  private void retireUnreadRounds() {
    addSerialStage(AuxiliaryPrograms.createFinalRead(unreadRounds), Injector.NONE);
    for (RoundContext round : unreadRounds) {
      if (round.getGroup().isReusable()) {
        if (retiredGroups.size() == RETIRED_GROUP_LIMIT) {
          retiredGroups.remove(random.drawIndex(RETIRED_GROUP_LIMIT));
        }
        retiredGroups.add(round.getGroup());
      }
    }
    unreadRounds.clear();
  }

  private void addMainStage(
      RoundContext round,
      Settings settings,
      List<Program> programs,
      int concurrency,
      Strategy strategy) {
    List<Program> allPrograms = new ArrayList<>();
    int idleCount =
        Math.min(settings.getValue(Parameter.IDLE_TRANSACTIONS), idleSessionCount - concurrency);
    while (allPrograms.size() < idleCount) {
      allPrograms.add(AuxiliaryPrograms.createIdle(round));
    }
    allPrograms.addAll(programs);
    pendingStages.add(
        new Stage(
            allPrograms.iterator(),
            concurrency + Math.max(0, idleCount),
            strategy,
            new RoundInjector(round, settings, random, parkSteps),
            settings.isEnabled(Parameter.SESSION_REUSE),
            new StageObserver() {
              @Override
              public void acceptResumption(int stepIndex) {
                roundConsumer.accept(settings, stepIndex);
              }

              @Override
              public void acceptCompletion() {
                unreadRounds.add(round);
              }
            }));
  }

  private void addSerialStage(@Nullable Program program, Injector injector) {
    if (program != null) {
      pendingStages.add(
          new Stage(
              List.of(program).iterator(),
              1,
              new RankedStrategy(),
              injector,
              random.drawChance(50),
              StageObserver.NONE));
    }
  }
}
