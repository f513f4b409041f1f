package isofarm.search;

import isofarm.history.run.RaceMode;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides the time of a campaign's fuzzing slots between preemption runs and the others. A slot
 * stays with its run through the triage that follows, which can take several times as long. So the
 * division counts the runs in progress, and does not rely on their planned lengths.
 */
final class PreemptionShare {
  /** A run without a result after this time may never have started. */
  private static final long EXPIRY_NANOS = Duration.ofMinutes(5).toNanos();

  /** An imbalance of the past is repaid over about this time. */
  private static final double HORIZON_SECONDS = 10;

  private static final double MAX_OWED_SECONDS_PER_RUN = 60;

  /** The runs in progress that have equal parameters, and the start of the latest. */
  private record Runs(int count, long startNanos) {}

  /** The oldest first. */
  private final Map<RunParameters, Runs> runsByParameters = new LinkedHashMap<>();

  private final RaceMode countedMode;
  private int runCount;
  private int preemptionRunCount;
  private long nowNanos;
  private double share;
  private double owedSeconds;

  /** The runs of any other mode than {@code countedMode} use the time of ordinary runs. */
  PreemptionShare(RaceMode countedMode) {
    this.countedMode = countedMode;
  }

  /** {@code nanos} never decreases, and has any origin. */
  void advanceClock(long nanos) {
    double seconds = runCount == 0 ? 0 : (nanos - nowNanos) / 1e9;
    nowNanos = nanos;
    owedSeconds += seconds * (share * runCount - preemptionRunCount);
    double limit = MAX_OWED_SECONDS_PER_RUN * Math.max(1, runCount);
    owedSeconds = Math.max(-limit, Math.min(limit, owedSeconds));
    while (runCount > 0) {
      Map.Entry<RunParameters, Runs> oldest = runsByParameters.entrySet().iterator().next();
      if (nanos - oldest.getValue().startNanos < EXPIRY_NANOS) {
        break;
      }
      finishRun(oldest.getKey());
    }
  }

  /** Sets their share from now on, and returns whether the next run should be one of them. */
  boolean isPreemptionDue(double newShare) {
    share = newShare;
    // The first run of a campaign is an ordinary one.
    boolean isFirst = runCount == 0 && owedSeconds == 0;
    double owedCount = share * (runCount + 1) - preemptionRunCount;
    return share >= 1 || (share > 0 && !isFirst && owedCount + owedSeconds / HORIZON_SECONDS > 0.5);
  }

  void startRun(RunParameters run) {
    Runs earlier = runsByParameters.remove(run);
    runsByParameters.put(run, new Runs(earlier == null ? 1 : earlier.count + 1, nowNanos));
    addCounts(run, 1);
  }

  void finishRun(RunParameters run) {
    if (runsByParameters.containsKey(run)) {
      runsByParameters.computeIfPresent(
          run,
          (unused, runs) -> runs.count == 1 ? null : new Runs(runs.count - 1, runs.startNanos));
      addCounts(run, -1);
    }
  }

  private void addCounts(RunParameters run, int count) {
    runCount += count;
    preemptionRunCount += run.races() == countedMode ? count : 0;
  }
}
