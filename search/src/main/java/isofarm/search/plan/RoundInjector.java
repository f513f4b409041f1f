package isofarm.search.plan;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import isofarm.search.dispatch.Injector;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.workload.AuxiliaryPrograms;
import isofarm.search.workload.Program;
import isofarm.search.workload.RoundContext;
import org.jspecify.annotations.Nullable;

/**
 * Injects a round's maintenance tasks, burst and long-lived transaction. They mostly follow the end
 * of a transaction while another is open, because the target then holds state that it must not
 * discard yet.
 */
final class RoundInjector implements Injector {
  private final RoundContext round;
  private final SeededRandom random;
  private final int maintenancePercent;
  private final int pauseProbePercent;
  private final int orderProbePercent;
  private boolean isBurstPending;
  private boolean isDisconnectPending;
  private boolean isLongLivedPending;
  private int pendingParkSteps;

  private final ParkPosition parkPosition;
  private boolean isWaiterDisconnectPending;

  /** Each injection makes the next less likely, because it would find little left to do. */
  private int maintenanceCount;

  RoundInjector(RoundContext round, SeededRandom random) {
    this(round, random, 0, (program, verb) -> false, false);
  }

  RoundInjector(
      RoundContext round,
      SeededRandom random,
      int parkSteps,
      ParkPosition parkPosition,
      boolean mayDisconnectWaiter) {
    Settings settings = round.getSettings();
    this.parkPosition = parkPosition;
    isWaiterDisconnectPending =
        mayDisconnectWaiter && settings.isEnabled(Parameter.WAITER_DISCONNECT);
    pendingParkSteps = parkSteps;
    this.round = round;
    this.random = random;
    maintenancePercent = settings.getValue(Parameter.MAINTENANCE);
    pauseProbePercent = settings.getValue(Parameter.PAUSE_PROBES);
    orderProbePercent = settings.getValue(Parameter.ORDER_PROBES);
    isDisconnectPending = settings.isEnabled(Parameter.DISCONNECT);
    isBurstPending = settings.isEnabled(Parameter.BURST);
    isLongLivedPending = settings.isEnabled(Parameter.LONG_LIVED);
  }

  /** Returns an injector of maintenance alone, which moves preloaded rows to colder storage. */
  static RoundInjector forPreload(RoundContext round, SeededRandom random) {
    RoundInjector injector = new RoundInjector(round, random);
    injector.isBurstPending = false;
    injector.isDisconnectPending = false;
    injector.isLongLivedPending = false;
    return injector;
  }

  @Override
  public @Nullable Program injectProgram(Verb verb, boolean isTransactionOpen) {
    boolean isEnd = verb == Verb.COMMIT || verb == Verb.ROLLBACK;
    if (isLongLivedPending && random.drawChance(isEnd ? 50 : 20)) {
      isLongLivedPending = false;
      return AuxiliaryPrograms.createLongLived(round);
    }
    if (isBurstPending && isTransactionOpen && random.drawChance(isEnd ? 70 : 6)) {
      isBurstPending = false;
      return AuxiliaryPrograms.createBurst(round);
    }
    int divisor = !isEnd ? 10 : isTransactionOpen ? 1 : 2;
    if (!random.drawChance(maintenancePercent / divisor / (1 + 2 * maintenanceCount))) {
      return null;
    }
    maintenanceCount++;
    return AuxiliaryPrograms.createMaintenance(round);
  }

  @Override
  public RoundContext getRound() {
    return round;
  }

  @Override
  public @Nullable Program injectPauseProbe(Program paused) {
    return random.drawChance(pauseProbePercent)
        ? AuxiliaryPrograms.createPauseProbe(round, paused)
        : null;
  }

  @Override
  public @Nullable OrderProbe injectOrderProbe(Program committed) {
    ConsistencyModel model = round.getModel();
    if (!model.implies(ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION)
        || !random.drawChance(orderProbePercent)) {
      return null;
    }
    Program program = AuxiliaryPrograms.createOrderProbe(round, committed);
    boolean usesSameSession =
        !model.implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION) || random.drawChance(50);
    return program == null ? null : new OrderProbe(program, usesSameSession);
  }

  /** Prefers the moments at which the target has the most to undo or to finish. */
  @Override
  public boolean drawDisconnect(Verb verb, boolean isPaused) {
    if (!isDisconnectPending
        || !random.drawChance(isPaused ? 50 : verb.isWrite() ? 25 : verb == Verb.COMMIT ? 12 : 3)) {
      return false;
    }
    isDisconnectPending = false;
    return true;
  }

  @Override
  public boolean drawBlockedDisconnect(Program blocked) {
    if (!isWaiterDisconnectPending) {
      return false;
    }
    isWaiterDisconnectPending = random.drawChance(50);
    return !isWaiterDisconnectPending;
  }

  @Override
  public int drawParkSteps(Program program, Verb verb) {
    int parkSteps = pendingParkSteps;
    if (parkSteps == 0 || !parkPosition.isReached(program, verb)) {
      return 0;
    }
    pendingParkSteps = 0;
    return parkSteps;
  }
}
