package isofarm.shrinker.trial;

import isofarm.base.InvalidInputException;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.shrinker.BaselineComparison;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;

/** Replays failing schedules on baselines, which are builds that precede the tested one. */
public final class BaselineCheck {
  /**
   * Identical builds are told apart with a probability of at most 2^-19, whatever their failure
   * rate p. Each hit is equally likely to fall to either build, so the first 20 all fall to the
   * tested one with 2^-20. And 10 pairs in a row differ with (p(1 - p))^10, which is no more.
   */
  private static final int DECISIVE_HIT_COUNT = 20;

  /** Gives 2^-13. A night has time for about a hundredth as many comparisons of this cost. */
  private static final int COSTLY_DECISIVE_HIT_COUNT = 14;

  /** A comparison ends after so many misses in a row, which a rate of 1/2 gives once in 256. */
  private static final int MISS_STREAK_LIMIT = 8;

  /** An old bug that fails half the time passes so many replays once in 16. */
  private static final int CANDIDATE_PASS_COUNT = 4;

  /** Chance, such as a dropped connection, seldom disturbs more replays in a row. */
  private static final int ATTEMPT_COUNT = 3;

  private final List<ReplayEvaluator> baselines;

  /** A schedule passes only if it passes on each of {@code replayers}. */
  public BaselineCheck(List<Replayer> replayers) {
    baselines = replayers.stream().map(ReplayEvaluator::new).toList();
  }

  /** Returns whether a few replays of {@code hit} pass. This guides a search, and is no claim. */
  public boolean isPassing(Recording hit, Oracle oracle, ReplayMode mode)
      throws InterruptedException {
    int passCount =
        hit.isCostly() || !hit.schedule().isShort() || mode == ReplayMode.FRESH
            ? 1
            : CANDIDATE_PASS_COUNT;
    for (int count = 0; count < passCount; count++) {
      if (replayOnBaselines(hit.schedule(), oracle, mode) != BaselineComparison.INTRODUCED) {
        return false;
      }
    }
    return true;
  }

  /** Replays {@code slice} on the baseline and on {@code tested} in turn, until that decides. */
  public BaselineComparison compareBuilds(
      ReplayEvaluator tested, Recording slice, Oracle oracle, ReplayMode mode)
      throws InterruptedException {
    Schedule schedule = slice.schedule();
    baselines.forEach(baseline -> baseline.setSkipsQuietPeriods(tested.skipsQuietPeriods()));
    int decisiveCount = slice.isCostly() ? COSTLY_DECISIVE_HIT_COUNT : DECISIVE_HIT_COUNT;
    // The stored execution fails on its own build by selection, so it tells no builds apart.
    Trial trial = Trial.forCounting(schedule, oracle).skipStoredExecution();
    for (int missStreak = 0; missStreak < MISS_STREAK_LIMIT; ) {
      BaselineComparison result = replayOnBaselines(schedule, oracle, mode);
      if (result != BaselineComparison.INTRODUCED) {
        return result;
      }
      missStreak = tested.extendTrial(trial, mode) ? 0 : missStreak + 1;
      ReplayCounts counts = trial.getCounts();
      if (counts.hits() >= (counts.hits() == counts.runs() ? decisiveCount / 2 : decisiveCount)) {
        return BaselineComparison.INTRODUCED;
      }
    }
    return BaselineComparison.UNKNOWN;
  }

  private BaselineComparison replayOnBaselines(Schedule schedule, Oracle oracle, ReplayMode mode)
      throws InterruptedException {
    for (ReplayEvaluator baseline : baselines) {
      BaselineComparison result = replayOnBaseline(baseline, schedule, oracle, mode);
      if (result != BaselineComparison.INTRODUCED) {
        return result;
      }
    }
    return BaselineComparison.INTRODUCED;
  }

  /** Returns what one executed replay suggests; {@code INTRODUCED} stands for a pass. */
  private static BaselineComparison replayOnBaseline(
      ReplayEvaluator baseline, Schedule schedule, Oracle oracle, ReplayMode mode)
      throws InterruptedException {
    try {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        Replay replay = baseline.runReplay(schedule, mode);
        if (oracle.countMatches(schedule, replay) > 0) {
          return BaselineComparison.PRESENT;
        } else if (isExecuted(schedule, replay)) {
          return BaselineComparison.INTRODUCED;
        }
      }
    } catch (InvalidInputException e) {
      // The baseline lacks a feature, a node or a fault that the schedule uses.
    }
    return BaselineComparison.UNKNOWN;
  }

  /**
   * Returns whether each statement that had a result got a result again, or an abort, which is how
   * a correct build prevents most anomalies. A build that never pauses has skipped the trigger.
   */
  private static boolean isExecuted(Schedule schedule, Replay replay) {
    boolean skipsPause = false;
    for (int index = 0; index < replay.steps().size(); index++) {
      Reply reply = replay.steps().get(index).reply();
      if (replay.sourceIndexes()[index] >= 0 && !Reply.isAborted(reply)) {
        Reply recorded = schedule.getStep(replay.sourceIndexes()[index]).reply();
        if (reply instanceof Reply.Failure
            && !(recorded instanceof Reply.Failure)
            && !schedule.hasFault()) {
          return false;
        }
        skipsPause |= Reply.isYield(recorded) && !Reply.isYield(reply);
      }
    }
    return replay.failures().isEmpty()
        && (!skipsPause || replay.steps().stream().anyMatch(step -> Reply.isYield(step.reply())));
  }
}
