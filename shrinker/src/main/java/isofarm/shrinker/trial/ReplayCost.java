package isofarm.shrinker.trial;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.SandboxSteps;

/**
 * The target resources that a sequence of replays used.
 *
 * @param replayCount all replays, including the fresh ones
 * @param freshReplayCount the replays that required a process start, or ended their process
 */
public record ReplayCost(
    long replayCount, long freshReplayCount, long statementCount, long lockWaitCount) {
  static final ReplayCost ZERO = new ReplayCost(0, 0, 0, 0);

  /** A start takes as long as 300 statements on a slow target and 5,000 on a fast one. */
  public static final long STATEMENTS_PER_START = 1000;

  ReplayCost addReplay(Replay replay, ReplayMode mode) {
    boolean needsStart = mode == ReplayMode.FRESH || !replay.isComplete();
    return new ReplayCost(
        replayCount + 1,
        freshReplayCount + (needsStart ? 1 : 0),
        statementCount + replay.steps().size(),
        lockWaitCount + countLockWaits(replay));
  }

  /** In the sandbox, the timeout that detects a wait takes no real time. */
  private static long countLockWaits(Replay replay) {
    return SandboxSteps.findSeed(replay.steps()).isPresent()
        ? 0
        : replay.steps().stream().filter(step -> step.isBlocked() && !step.raced()).count();
  }

  long countStatementEquivalents(int statementsPerLockWait) {
    return statementCount
        + STATEMENTS_PER_START * freshReplayCount
        + statementsPerLockWait * lockWaitCount;
  }
}
