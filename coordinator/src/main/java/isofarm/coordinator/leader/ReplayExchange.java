package isofarm.coordinator.leader;

import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The content and the results of replay jobs, in bounded memory. Their leases are logged like any
 * other, but their content is not: the owner runs a lost replay itself.
 */
final class ReplayExchange {
  static final long MAX_BYTES = 128L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /** Schedules below this encoded size have the same rank. */
  private static final int SHORT_SCHEDULE_BYTES = 4096;

  /**
   * With equal shares, no publication would finish before the last; see journal/spread-replay.md.
   */
  private static final Comparator<Task.Replay> ORDER =
      Comparator.comparingInt(
              (Task.Replay replay) ->
                  Integer.highestOneBit(replay.content().length / SHORT_SCHEDULE_BYTES))
          .thenComparingLong(Task.Replay::ownerTaskId);

  private final WaitQueue<ReplayBatch> polls;
  private final Map<Key, Task.Replay> jobs = new LinkedHashMap<>();
  private final Map<Key, byte[]> results = new HashMap<>();
  private long byteCount;

  private record Key(long ownerTaskId, long replayId) {}

  ReplayExchange(TimeSource clock) {
    this.polls = new WaitQueue<>(clock);
  }

  synchronized void applyChanges(String campaignId, ReplayBatch batch) {
    batch.cancelledIds().forEach(id -> removeReplay(new Key(batch.taskId(), id)));
    for (ReplayBatch.Entry entry : batch.added()) {
      Key key = new Key(batch.taskId(), entry.id());
      if (!isKnown(key) && reserveBytes(entry.content(), MAX_BYTES)) {
        jobs.put(key, new Task.Replay(0, campaignId, batch.taskId(), entry.id(), entry.content()));
      }
    }
  }

  /** Returns a future that completes once a replay that {@code batch} awaits is settled. */
  synchronized CompletableFuture<Boolean> awaitResults(ReplayBatch batch) {
    return polls.addWaiter(batch, hasSettledReplay(batch) ? Duration.ZERO : batch.maxWait());
  }

  synchronized ReplayBatchReply takeResults(ReplayBatch batch, int helperCount) {
    List<Long> lostIds =
        Stream.concat(
                batch.awaitedIds().stream(), batch.added().stream().map(ReplayBatch.Entry::id))
            .distinct()
            .filter(id -> !isKnown(new Key(batch.taskId(), id)))
            .toList();
    List<ReplayBatch.Entry> taken = new ArrayList<>();
    for (long id : batch.awaitedIds()) {
      Key key = new Key(batch.taskId(), id);
      byte[] content = results.get(key);
      if (content != null) {
        taken.add(new ReplayBatch.Entry(id, content));
        removeReplay(key);
      }
    }
    return new ReplayBatchReply(taken, lostIds, helperCount);
  }

  /** Returns the replays without a result, leased or not, in the order in which they start. */
  synchronized List<Task.Replay> listJobs() {
    return jobs.values().stream().sorted(ORDER).toList();
  }

  /** Returns the logged task {@code leased} with its content, unless the job has ended. */
  synchronized Optional<Task> restoreContent(Task.Replay leased) {
    return Optional.ofNullable(jobs.get(new Key(leased.ownerTaskId(), leased.replayId())))
        .map(job -> job.withTaskId(leased.taskId()));
  }

  /** Ends the job of {@code task}. It is lost unless {@code result} is an output. */
  void settleReplay(Task.Replay task, TaskResult result) {
    Key key = new Key(task.ownerTaskId(), task.replayId());
    synchronized (this) {
      if (!jobs.containsKey(key)) {
        return;
      }
      removeReplay(key);
      // Results have a reserve beyond the limit on jobs, so that a full exchange still drains.
      if (result instanceof TaskResult.ReplayOutput output
          && reserveBytes(output.content(), 2 * MAX_BYTES)) {
        results.put(key, output.content());
      }
    }
    answerPolls();
  }

  /** Forgets the replays whose owner's task id does not satisfy {@code isLeased}. */
  void retainOwners(Predicate<Long> isLeased) {
    synchronized (this) {
      Stream.concat(jobs.keySet().stream(), results.keySet().stream())
          .filter(key -> !isLeased.test(key.ownerTaskId()))
          .toList()
          .forEach(this::removeReplay);
    }
    answerPolls();
  }

  private void answerPolls() {
    polls.wakeWaiters(this::hasSettledReplay);
  }

  private synchronized boolean hasSettledReplay(ReplayBatch batch) {
    return batch.awaitedIds().stream()
        .anyMatch(id -> !jobs.containsKey(new Key(batch.taskId(), id)));
  }

  private boolean isKnown(Key key) {
    return jobs.containsKey(key) || results.containsKey(key);
  }

  private boolean reserveBytes(byte[] content, long maxByteCount) {
    long newCount = byteCount + ENTRY_OVERHEAD_BYTES + content.length;
    if (newCount <= maxByteCount) {
      byteCount = newCount;
    }
    return newCount <= maxByteCount;
  }

  private void removeReplay(Key key) {
    Task.Replay job = jobs.remove(key);
    byte[] content = job == null ? results.remove(key) : job.content();
    if (content != null) {
      byteCount -= ENTRY_OVERHEAD_BYTES + content.length;
    }
  }
}
