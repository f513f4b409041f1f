package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;

/** The one series of fresh replays that labels a case: 20 of 20, or else 36 of 40. */
final class CaseSeries {
  private static final int RUNS_PER_HALF = 20;
  private static final int TOLERATED_MISSES = 4;

  private final Schedule schedule;
  private final AnomalyMatcher matcher;
  private final TraceTally tally = new TraceTally();
  private final TraceTally missTally = new TraceTally();
  private Recording typicalRecording;
  private String targetLog = "";
  private int runCount;
  private int hitCount;

  private CaseSeries(ConsistencyModel model, Recording recording) {
    schedule = recording.schedule();
    matcher = new AnomalyMatcher(model, recording, Criterion.SIGNATURE);
    typicalRecording = recording;
  }

  static CaseSeries runSeries(TrialRunner runner, ConsistencyModel model, Recording recording)
      throws InterruptedException {
    CaseSeries series = new CaseSeries(model, recording);
    runner.repeatSchedule(series.schedule, ReplayMode.FRESH, RUNS_PER_HALF, series::acceptReplay);
    if (series.hitCount < series.runCount && series.isPassed()) {
      runner.repeatSchedule(series.schedule, ReplayMode.FRESH, RUNS_PER_HALF, series::acceptReplay);
    }
    return series;
  }

  private void acceptReplay(Replay replay) {
    runCount++;
    matcher
        .matchReplay(schedule, replay)
        .ifPresentOrElse(
            match -> {
              hitCount++;
              if (match.schedule().hasSameRequests(schedule)
                  && tally.isModal(tally.addReplay(replay))) {
                typicalRecording = match;
                targetLog = replay.targetLog();
              }
            },
            () -> missTally.addReplay(replay));
  }

  boolean isPassed() {
    return runCount - hitCount <= TOLERATED_MISSES;
  }

  Label getLabel() {
    return Confirmation.chooseLabel(typicalRecording.anomaly(), isPassed());
  }

  ReplayCounts getCounts() {
    return new ReplayCounts(runCount, hitCount);
  }

  /**
   * Returns the counts without the diverged misses. Only a removal's most frequent trace is
   * evidence of absence, so only a miss whose trace repeats can make a failing removal look absent.
   */
  ReplayCounts getUndivergedCounts() {
    int repeatedMissCount = missTally.getModalCount() > 1 ? missTally.getModalCount() : 0;
    return hitCount < 2 ? getCounts() : new ReplayCounts(hitCount + repeatedMissCount, hitCount);
  }

  /** Returns the schedule with the replies that it most often had when it reproduced. */
  Recording getTypicalRecording() {
    return typicalRecording;
  }

  String getTargetLog() {
    return targetLog;
  }
}
