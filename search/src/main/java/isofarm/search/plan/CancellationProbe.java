package isofarm.search.plan;

import isofarm.search.dispatch.Injector;
import isofarm.search.dispatch.Stage;
import isofarm.search.dispatch.StageObserver;
import isofarm.search.strategy.RankedStrategy;
import isofarm.search.workload.LockQueueTransactions;
import isofarm.search.workload.Program;
import isofarm.search.workload.RoundContext;
import java.util.List;
import java.util.Optional;

/**
 * Tests once in a run whether closing a connection cancels its blocked statement. Many shims notice
 * the close only when the statement returns, and then roll back at a moment that no schedule fixes.
 */
final class CancellationProbe implements Injector, StageObserver {
  private List<Program> programs = List.of();
  private boolean hasDisconnectedWaiter;
  private boolean hasLockSurvived;
  private boolean isCancellationProved;

  /** Returns the probe's stage, or nothing if it has been planned before. */
  Optional<Stage> createStage(RoundContext round) {
    if (!programs.isEmpty()) {
      return Optional.empty();
    }
    programs = LockQueueTransactions.createCancellationProbe(round);
    return Optional.of(
        new Stage(
            programs.iterator(), programs.size(), new RankedStrategy(), this, false, this, 0));
  }

  boolean isCancellationProved() {
    return isCancellationProved;
  }

  @Override
  public boolean observesLockWaits() {
    return true;
  }

  @Override
  public boolean drawBlockedDisconnect(Program blocked) {
    boolean isWaiter = blocked.equals(programs.get(1));
    hasDisconnectedWaiter |= isWaiter;
    hasLockSurvived |= !isWaiter;
    return isWaiter;
  }

  @Override
  public void acceptCompletion() {
    isCancellationProved = hasDisconnectedWaiter && !hasLockSurvived;
  }
}
