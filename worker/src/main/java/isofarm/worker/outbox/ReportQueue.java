package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.work.Exchange;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of leases that no slot waits for. The next exchange of a slot carries them, or else
 * {@link #sendReports}. Thread-safe.
 */
final class ReportQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportQueue.class);

  /** With these limits, a batch of seeds has about 200 KB, and one of replays at most 3 MB. */
  static final int MAX_BATCH_SIZE = 128;

  private static final int MAX_SMALL_REPLAY_BYTES = 16 << 10;

  private final CoordinatorLink link;
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** {@code queuedNanos} is a reading of {@link TimeSource#SYSTEM}. */
  record Entry(TaskReport report, Runnable onDelivered, long queuedNanos) {}

  ReportQueue(CoordinatorLink link) {
    this.link = link;
  }

  /** Returns whether {@code report} would not delay the others of a batch. */
  static boolean isSmall(TaskReport report) {
    return report.result() instanceof TaskResult.ReplayOutput output
        ? output.content().length <= MAX_SMALL_REPLAY_BYTES
        : !report.hasSchedule();
  }

  synchronized void addReport(TaskReport report, Runnable onDelivered) {
    entries.add(new Entry(report, onDelivered, TimeSource.SYSTEM.getNanos()));
  }

  synchronized int countReports() {
    return entries.size();
  }

  /** Removes the oldest reports up to the first that is not small. */
  synchronized List<Entry> takeSmallReports() {
    List<Entry> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_SIZE
        && !entries.isEmpty()
        && isSmall(entries.element().report)) {
      batch.add(entries.remove());
    }
    return batch;
  }

  /** Returns an undelivered {@code batch} to the head of the queue. */
  synchronized void restoreReports(List<Entry> batch) {
    for (int index = batch.size() - 1; index >= 0; index--) {
      entries.addFirst(batch.get(index));
    }
  }

  /** Sends reports until an outage, or until none has waited for {@code delay}. */
  void sendReports(Duration delay) throws InterruptedException {
    List<Entry> batch = takeDueReports(delay);
    while (!batch.isEmpty() && sendBatch(batch)) {
      batch = takeDueReports(delay);
    }
  }

  private synchronized List<Entry> takeDueReports(Duration delay) {
    if (entries.isEmpty() || !TimeSource.SYSTEM.hasElapsed(entries.element().queuedNanos, delay)) {
      return List.of();
    }
    return isSmall(entries.element().report) ? takeSmallReports() : List.of(entries.remove());
  }

  /** Returns false, and restores the undelivered reports, during an outage. */
  private boolean sendBatch(List<Entry> batch) throws InterruptedException {
    Exchange exchange = new Exchange(null, batch.stream().map(Entry::report).toList(), List.of());
    try {
      if (link.tryCall(api -> api.exchangeTasks(exchange)).isEmpty()) {
        restoreReports(batch);
        return false;
      }
    } catch (ApiException e) {
      if (batch.size() > 1) {
        return sendSeparately(batch);
      }
      // A task that heartbeats no longer list is leased again.
      LOGGER.warn("the coordinator refused a result: {}", e.getMessage());
    }
    batch.forEach(entry -> entry.onDelivered.run());
    return true;
  }

  private boolean sendSeparately(List<Entry> batch) throws InterruptedException {
    boolean isDelivered = true;
    for (Entry entry : batch) {
      isDelivered &= sendBatch(List.of(entry));
    }
    return isDelivered;
  }
}
