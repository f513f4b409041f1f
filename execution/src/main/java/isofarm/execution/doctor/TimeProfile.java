package isofarm.execution.doctor;

import isofarm.base.TimeSource;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Reply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Attributes the time between two releases to what the executor was waiting for. */
final class TimeProfile implements StatementSource {
  private static final String BLOCKING = "detecting a lock wait";
  private static final String WAKE_UP = "waking a waiter";
  private static final String DEADLOCK = "a deadlock or lock timeout";

  private final StatementSource source;
  private final Map<String, LongSummaryStatistics> nanosByActivity = new HashMap<>();
  private @Nullable Release release;
  private @Nullable String activity;
  private long releaseNanos;
  private int outstandingCount;

  TimeProfile(StatementSource source) {
    this.source = source;
  }

  @Override
  public @Nullable Release chooseRelease() {
    finishInterval();
    release = source.chooseRelease();
    outstandingCount += release == null ? 0 : 1;
    activity = release == null ? DEADLOCK : BLOCKING;
    return release;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    boolean isOwn = release != null && release.session() == session;
    if (reply instanceof Reply.Failure && (!isOwn || outstandingCount > 1)) {
      activity = DEADLOCK;
    } else if (!isOwn && !DEADLOCK.equals(activity)) {
      activity = WAKE_UP;
    } else if (release != null && BLOCKING.equals(activity)) {
      activity = release.request().verb().name();
    }
    outstandingCount--;
    source.acceptReply(session, reply);
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }

  /** Ends the profile, and returns its activities in descending order of time. */
  List<Diagnosis.Activity> listActivities() {
    finishInterval();
    double totalNanos =
        nanosByActivity.values().stream().mapToLong(LongSummaryStatistics::getSum).sum();
    return nanosByActivity.entrySet().stream()
        .map(
            entry ->
                new Diagnosis.Activity(
                    entry.getKey(),
                    entry.getValue().getSum() / totalNanos,
                    entry.getValue().getCount(),
                    entry.getValue().getAverage() / 1e6))
        .sorted(Comparator.comparingDouble(Diagnosis.Activity::timeShare).reversed())
        .toList();
  }

  private void finishInterval() {
    long nowNanos = TimeSource.SYSTEM.getNanos();
    if (activity != null) {
      nanosByActivity
          .computeIfAbsent(activity, name -> new LongSummaryStatistics())
          .accept(nowNanos - releaseNanos);
    }
    releaseNanos = nowNanos;
  }
}
