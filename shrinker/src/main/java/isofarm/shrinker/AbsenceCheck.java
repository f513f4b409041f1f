package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.TrialRunner.Trial;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Shows on fresh instances that none of some schedules gives an anomaly. Each needs {@code
 * repeatCount} replays with one and the same trace; a diverged replay is no evidence and is
 * replaced.
 */
final class AbsenceCheck {
  /**
   * What the replays showed.
   *
   * @param reproduction a replay that gave the anomaly, which ends the check
   * @param isDiverged whether some schedule gave too few equal traces, which also ends it
   * @param failureCount the replays in which the target crashed or hung
   */
  record Result(
      @Nullable Recording reproduction,
      boolean isDiverged,
      int runCount,
      int hitCount,
      int failureCount) {}

  /** A schedule is diverged once it has used this multiple of its repeats, plus a constant. */
  private static final int RUNS_PER_REPEAT = 8;

  private static final int EXTRA_RUNS = 24;

  private final AnomalyMatcher matcher;
  private final Iterator<Schedule> schedules;
  private final int repeatCount;
  private final Deque<Trial> queuedTrials = new ArrayDeque<>();
  private @Nullable Recording reproduction;
  private boolean isDiverged;
  private int runCount;
  private int hitCount;
  private int failureCount;

  private AbsenceCheck(AnomalyMatcher matcher, Iterator<Schedule> schedules, int repeatCount) {
    this.matcher = matcher;
    this.schedules = schedules;
    this.repeatCount = repeatCount;
  }

  static Result checkAbsence(
      TrialRunner runner, AnomalyMatcher matcher, Iterator<Schedule> schedules, int repeatCount)
      throws InterruptedException {
    AbsenceCheck check = new AbsenceCheck(matcher, schedules, repeatCount);
    runner.runTrials(check::chooseTrial);
    return new Result(
        check.reproduction, check.isDiverged, check.runCount, check.hitCount, check.failureCount);
  }

  private @Nullable Trial chooseTrial() {
    if (reproduction != null || isDiverged) {
      return null;
    }
    if (queuedTrials.isEmpty() && schedules.hasNext()) {
      new Evidence(schedules.next()).queueMissingTrials();
    }
    return queuedTrials.poll();
  }

  /** The replays of one schedule. */
  private final class Evidence {
    private final Schedule schedule;
    private final TraceTally tally = new TraceTally();
    private int queuedCount;
    private int completedCount;

    Evidence(Schedule schedule) {
      this.schedule = schedule;
    }

    void queueMissingTrials() {
      while (tally.getModalCount() + queuedCount - completedCount < repeatCount) {
        if (queuedCount == RUNS_PER_REPEAT * repeatCount + EXTRA_RUNS) {
          isDiverged = true;
          return;
        }
        queuedCount++;
        queuedTrials.add(new Trial(schedule, ReplayMode.FRESH, this::acceptReplay));
      }
    }

    private void acceptReplay(Replay replay) {
      runCount++;
      completedCount++;
      failureCount += replay.isComplete() ? 0 : 1;
      Optional<Recording> match = matcher.matchReplay(schedule, replay);
      if (match.isPresent()) {
        hitCount++;
        reproduction = match.get();
      } else {
        tally.addReplay(replay);
        queueMissingTrials();
      }
    }
  }
}
