package isofarm.coordinator.leader;

import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The content and the results of replay jobs, in bounded memory. Their leases are logged like any
 * other, but their content is not: the owner runs a lost replay itself. Only the scheduler thread
 * uses an instance.
 */
final class ReplayExchange {
  static final long MAX_BYTES = 128L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /** Schedules below this encoded size have the same rank. */
  private static final int SHORT_SCHEDULE_BYTES = 4096;

  /** A revocation discards the helper's instance, which costs more than a short replay. */
  private static final Duration MIN_REVOKED_AGE = Duration.ofSeconds(1);

  private record LeasedReplay(Task.Replay task, long startNanos) {}

  /** By task id, oldest first. */
  private final Map<Long, LeasedReplay> leasedReplays = new LinkedHashMap<>();

  private final TimeSource clock;
  private final WaitQueue<ReplayBatch> polls;
  private final Map<Long, Owner> ownersByTaskId = new TreeMap<>();
  private long byteCount;

  /** The replays of one task, by their ids. */
  private final class Owner {
    final Map<Long, Task.Replay> jobs = new LinkedHashMap<>();
    final Map<Long, byte[]> results = new HashMap<>();
    String campaignId = "";

    boolean isKnown(long replayId) {
      return jobs.containsKey(replayId) || results.containsKey(replayId);
    }

    int computeSizeRank() {
      return Integer.highestOneBit(
          jobs.values().iterator().next().content().length / SHORT_SCHEDULE_BYTES);
    }

    void removeReplay(long replayId) {
      Task.Replay job = jobs.remove(replayId);
      byte[] content = job == null ? results.remove(replayId) : job.content();
      if (content != null) {
        byteCount -= ENTRY_OVERHEAD_BYTES + content.length;
      }
    }
  }

  ReplayExchange(TimeSource clock) {
    this.clock = clock;
    this.polls = new WaitQueue<>(clock);
  }

  void applyChanges(String campaignId, ReplayBatch batch) {
    Owner owner = getOwner(batch.taskId());
    owner.campaignId = campaignId;
    batch.cancelledIds().forEach(owner::removeReplay);
    for (ReplayBatch.Entry entry : batch.added()) {
      if (!owner.isKnown(entry.id()) && reserveBytes(entry.content(), MAX_BYTES)) {
        owner.jobs.put(
            entry.id(),
            new Task.Replay(0, campaignId, batch.taskId(), entry.id(), entry.content()));
      }
    }
  }

  /** Returns a future that completes once a replay that {@code batch} awaits is settled. */
  CompletableFuture<Boolean> awaitResults(ReplayBatch batch) {
    return polls.addWaiter(batch, hasSettledReplay(batch) ? Duration.ZERO : batch.maxWait());
  }

  ReplayBatchReply takeResults(ReplayBatch batch, int helperCount, int idleCount) {
    Owner owner = getOwner(batch.taskId());
    List<Long> lostIds =
        Stream.concat(
                batch.awaitedIds().stream(), batch.added().stream().map(ReplayBatch.Entry::id))
            .distinct()
            .filter(id -> !owner.isKnown(id))
            .toList();
    List<ReplayBatch.Entry> taken = new ArrayList<>();
    for (long id : batch.awaitedIds()) {
      byte[] content = owner.results.get(id);
      if (content != null) {
        taken.add(new ReplayBatch.Entry(id, content));
        owner.removeReplay(id);
      }
    }
    return new ReplayBatchReply(taken, lostIds, helperCount, idleCount);
  }

  /**
   * Returns views of the replays without a result, leased or not, by the task id of their owner.
   * Owners of short schedules are first, and then older ones. With equal shares, no publication
   * would finish before the last; see journal/spread-replay.md.
   */
  Map<Long, Collection<Task.Replay>> listJobs() {
    Map<Long, Collection<Task.Replay>> jobs = new LinkedHashMap<>();
    ownersByTaskId.entrySet().stream()
        .filter(entry -> !entry.getValue().jobs.isEmpty())
        .sorted(Comparator.comparingInt(entry -> entry.getValue().computeSizeRank()))
        .forEachOrdered(entry -> jobs.put(entry.getKey(), entry.getValue().jobs.values()));
    return jobs;
  }

  /** Returns the number of replays without a result that other tasks of the same campaign own. */
  int countOtherJobs(long taskId) {
    Owner own = getOwner(taskId);
    return ownersByTaskId.values().stream()
            .filter(owner -> owner.campaignId.equals(own.campaignId))
            .mapToInt(owner -> owner.jobs.size())
            .sum()
        - own.jobs.size();
  }

  /** Returns the logged task {@code leased} with its content, unless the job has ended. */
  Optional<Task> restoreContent(Task.Replay leased) {
    leasedReplays.putIfAbsent(leased.taskId(), new LeasedReplay(leased, clock.getNanos()));
    return Optional.ofNullable(getOwner(leased.ownerTaskId()).jobs.get(leased.replayId()))
        .map(job -> job.withTaskId(leased.taskId()));
  }

  /**
   * Returns the task ids of the long replays that are still leased although their job has ended.
   */
  List<Long> listAbandonedIds(Predicate<Long> isLeased) {
    List<Long> taskIds = new ArrayList<>();
    Iterator<LeasedReplay> replays = leasedReplays.values().iterator();
    while (replays.hasNext()) {
      LeasedReplay replay = replays.next();
      Owner owner = ownersByTaskId.get(replay.task.ownerTaskId());
      if (!clock.hasElapsed(replay.startNanos, MIN_REVOKED_AGE)) {
        break;
      } else if (!isLeased.test(replay.task.taskId())) {
        replays.remove();
      } else if (owner == null || !owner.jobs.containsKey(replay.task.replayId())) {
        taskIds.add(replay.task.taskId());
      }
    }
    return taskIds;
  }

  /** Ends the job of {@code task}. It is lost unless {@code result} is an output. */
  void settleReplay(Task.Replay task, TaskResult result) {
    Owner owner = getOwner(task.ownerTaskId());
    if (!owner.jobs.containsKey(task.replayId())) {
      return;
    }
    owner.removeReplay(task.replayId());
    // Results have a reserve beyond the limit on jobs, so that a full exchange still drains.
    if (result instanceof TaskResult.ReplayOutput output
        && reserveBytes(output.content(), 2 * MAX_BYTES)) {
      owner.results.put(task.replayId(), output.content());
    }
    polls.wakeWaiters(batch -> batch.taskId() == task.ownerTaskId() && hasSettledReplay(batch));
  }

  /**
   * Forgets the replays whose owner's task id does not satisfy {@code isLeased}, and answers the
   * polls that have timed out.
   */
  void retainOwners(Predicate<Long> isLeased) {
    for (long taskId : List.copyOf(ownersByTaskId.keySet())) {
      if (!isLeased.test(taskId)) {
        Owner owner = getOwner(taskId);
        Stream.concat(owner.jobs.keySet().stream(), owner.results.keySet().stream())
            .toList()
            .forEach(owner::removeReplay);
        ownersByTaskId.remove(taskId);
      }
    }
    polls.wakeWaiters(this::hasSettledReplay);
    polls.expireWaiters();
  }

  private boolean hasSettledReplay(ReplayBatch batch) {
    return !getOwner(batch.taskId()).jobs.keySet().containsAll(batch.awaitedIds());
  }

  private Owner getOwner(long taskId) {
    return ownersByTaskId.computeIfAbsent(taskId, unused -> new Owner());
  }

  private boolean reserveBytes(byte[] content, long maxByteCount) {
    long newCount = byteCount + ENTRY_OVERHEAD_BYTES + content.length;
    if (newCount <= maxByteCount) {
      byteCount = newCount;
    }
    return newCount <= maxByteCount;
  }
}
