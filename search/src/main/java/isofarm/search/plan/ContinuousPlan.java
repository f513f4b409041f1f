package isofarm.search.plan;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.dispatch.DispatchLimits;
import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Plan;
import isofarm.search.dispatch.Progress;
import isofarm.search.dispatch.Stage;
import isofarm.search.dispatch.StageObserver;
import isofarm.search.strategy.PctStrategy;
import isofarm.search.strategy.Strategy;
import isofarm.search.strategy.StrategyName;
import isofarm.search.strategy.UniformStrategy;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.AuxiliaryPrograms;
import isofarm.search.workload.JepsenTransactions;
import isofarm.search.workload.Program;
import isofarm.search.workload.RandomTransactions;
import isofarm.search.workload.RoundContext;
import isofarm.search.workload.Workload;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run that keeps every session busy from start to end. The swarm workload moves to new settings
 * and keys after each batch of transactions, without waiting for the batch to finish.
 */
public final class ContinuousPlan implements Plan {
  private static final int PCT_DEPTH = 4;
  private static final int TRANSACTIONS_PER_SESSION = 2;

  private final Workload workload;
  private final SettingsSampler sampler;
  private final StrategyName strategyName;
  private final DispatchLimits limits;
  private final Queue<Program> batch = new ArrayDeque<>();
  private Injector batchInjector = Injector.NONE;

  public ContinuousPlan(
      Workload workload,
      SettingsSampler sampler,
      StrategyName strategyName,
      DispatchLimits limits) {
    this.workload = workload;
    this.sampler = sampler;
    this.strategyName = strategyName;
    this.limits = limits;
  }

  @Override
  public @Nullable Stage createStage(Progress progress) {
    if (progress.isEnding()) {
      return null;
    }
    SeededRandom random = workload.getRandom();
    Strategy strategy =
        strategyName == StrategyName.PCT
            ? new PctStrategy(random, PCT_DEPTH, 2 * limits.operationCount(), true)
            : new UniformStrategy(random);
    Supplier<Program> programs =
        strategyName == StrategyName.JEPSEN
            ? new JepsenTransactions(workload)::createProgram
            : this::takeProgram;
    // One session stays free for maintenance tasks and other background programs.
    boolean reservesSession = strategyName != StrategyName.JEPSEN && limits.sessionCount() > 2;
    return new Stage(
        Stream.generate(programs).iterator(),
        limits.sessionCount() - (reservesSession ? 1 : 0),
        strategy,
        new Injector() {
          @Override
          public @Nullable Program injectProgram(Verb verb, boolean isTransactionOpen) {
            return batchInjector.injectProgram(verb, isTransactionOpen);
          }
        },
        false,
        StageObserver.NONE,
        0);
  }

  @Override
  public void acceptRefusal(Request begin) {
    workload.getModes().acceptRefusal(begin);
  }

  private Program takeProgram() {
    if (batch.isEmpty()) {
      Settings settings = sampler.drawSettings();
      int transactionCount =
          Math.max(
              settings.getValue(Parameter.TRANSACTIONS),
              TRANSACTIONS_PER_SESSION * limits.sessionCount());
      int keyCount = settings.getValue(Parameter.KEYS) + limits.sessionCount() / 4;
      RoundContext round =
          new RoundContext(
              workload,
              settings,
              workload.createKeyGroup(settings, false),
              keyCount,
              transactionCount);
      Optional.ofNullable(AuxiliaryPrograms.createPreload(round)).ifPresent(batch::add);
      List<Program> programs = RandomTransactions.createPrograms(round, transactionCount);
      round.assignModes(programs);
      batch.addAll(programs);
      Optional.ofNullable(AuxiliaryPrograms.createFinalRead(List.of(round))).ifPresent(batch::add);
      batchInjector = new RoundInjector(round, workload.getRandom());
    }
    return batch.remove();
  }
}
