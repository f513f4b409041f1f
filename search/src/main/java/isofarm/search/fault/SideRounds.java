package isofarm.search.fault;

import isofarm.config.Limit;
import isofarm.execution.ContentionGuard;
import isofarm.execution.LimitGuard;
import isofarm.execution.StatementSource;
import isofarm.history.run.RaceMode;
import isofarm.history.step.Request;
import isofarm.search.dispatch.DispatchLimits;
import isofarm.search.dispatch.Dispatcher;
import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Plan;
import isofarm.search.dispatch.Progress;
import isofarm.search.dispatch.Stage;
import isofarm.search.plan.PlanLimits;
import isofarm.search.plan.PlanListener;
import isofarm.search.plan.RoundPlan;
import isofarm.search.strategy.StrategyName;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.RoundSpec;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.swarm.SettingsSampler;
import isofarm.search.workload.Program;
import isofarm.search.workload.Statement;
import isofarm.search.workload.Workload;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.UnaryOperator;

/**
 * Creates the short sources that run beside a run's main sequence of rounds, on keys of their own.
 */
public final class SideRounds {
  /** More sessions in one round would leave connections for fewer rounds. */
  static final int SESSION_COUNT = 4;

  /** {@link SizePolicy} admits sizes up to half of this. */
  private static final int OPERATION_LIMIT = 280;

  /** These span several rounds, or cost connections. */
  private static final List<Parameter> EXCLUDED_PARAMETERS =
      List.of(
          Parameter.BUILD_UP,
          Parameter.CLEARING,
          Parameter.DISCONNECT,
          Parameter.WAITER_DISCONNECT,
          Parameter.IDLE_TRANSACTIONS,
          Parameter.FAN_OUT,
          Parameter.TRANSACTIONS,
          Parameter.DENSE);

  /**
   * Without these a round is one cycle of two transactions. Each further operation can make the
   * target validate more.
   */
  private static final List<Parameter> ADDITIONS =
      List.of(
          Parameter.STAR,
          Parameter.CYCLE_LENGTH,
          Parameter.BYSTANDERS,
          Parameter.EXTRA_OPERATIONS,
          Parameter.PADDING,
          Parameter.REPEATS,
          Parameter.LONG_LIVED,
          Parameter.WIDE_SCANS);

  private static final int MINIMAL_ROUND_PERCENT = 60;

  /**
   * A preload writes all keys of its round at once, and so tests atomicity. Most transactions of a
   * cycle write one key.
   */
  private static final int PRELOAD_PERCENT = 35;

  private final SettingsSampler sampler;
  private final Map<Limit, Long> limits;
  private final SeededRandom random;
  private final Workload workload;
  private boolean avoidsDeadlocks;

  public SideRounds(Workload mainWorkload, SettingsSampler sampler, Map<Limit, Long> limits) {
    this.limits = limits;
    this.sampler = sampler;
    random = new SeededRandom(mainWorkload.getRandom().drawSeed());
    workload = mainWorkload.createDisjointWorkload(random);
  }

  String createKey() {
    return workload.createUnusedKey();
  }

  Settings drawSettings() {
    return sampler.drawSettings();
  }

  /** Returns one round, whose drawn settings are passed through {@code adjustment}. */
  StatementSource createRound(UnaryOperator<Settings> adjustment) {

    RoundSpec drawn = sampler.drawRoundSpec();
    Settings settings =
        adjustment.apply(
            drawn
                .settings()
                .withFirstLevels(EXCLUDED_PARAMETERS)
                .withFirstLevels(random.drawChance(MINIMAL_ROUND_PERCENT) ? ADDITIONS : List.of()));
    settings =
        random.drawChance(PRELOAD_PERCENT) ? settings.withValue(Parameter.PRELOAD, 100) : settings;
    Iterator<RoundSpec> specs = List.of(new RoundSpec(drawn.seed(), settings)).iterator();
    Plan plan =
        new RoundPlan(
            workload,
            specs::next,
            StrategyName.PORTFOLIO,
            new PlanLimits(OPERATION_LIMIT, 0, 0),
            PlanListener.NONE);
    StatementSource round =
        new ContentionGuard(
            createDispatcher(
                progress ->
                    plan.createStage(
                        new Progress(
                            OPERATION_LIMIT,
                            0,
                            progress.idleSessionCount(),
                            specs.hasNext() ? OPERATION_LIMIT : 0,
                            progress.hasOpenProgram())),
                SESSION_COUNT));
    if (avoidsDeadlocks) {
      round.acceptSlowDeadlock();
    }
    return round;
  }

  /** Makes later rounds avoid deadlocks. */
  void acceptSlowDeadlock() {
    avoidsDeadlocks = true;
  }

  /** Returns a source that sends {@code requests} on one session. */
  StatementSource createProgram(List<Request> requests) {
    Queue<Stage> stages = new ArrayDeque<>();
    stages.add(
        Stage.forSerialPrograms(
            List.of(new Program(requests.stream().map(Statement::new).toList(), false)),
            Injector.NONE,
            true));
    return createDispatcher(progress -> stages.poll(), 1);
  }

  private StatementSource createDispatcher(Plan plan, int sessionCount) {
    return LimitGuard.guardSource(
        new Dispatcher(
            plan, new DispatchLimits(sessionCount, OPERATION_LIMIT, RaceMode.NONE, 0), random),
        limits);
  }
}
