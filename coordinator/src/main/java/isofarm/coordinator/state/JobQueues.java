package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A campaign's queued jobs, and the counts of its leased ones. */
@Stored
final class JobQueues {
  private final NavigableMap<TaskKind, List<Job>> queued = new TreeMap<>();
  private final int[] leasedCounts = new int[TaskKind.values().length];

  /** The slot time spent on fuzzing minus that spent on other tasks, over the ended leases. */
  long fuzzSurplusMillis;

  JobQueues() {
    for (TaskKind kind : TaskKind.values()) {
      queued.put(kind, new ArrayList<>());
    }
  }

  /** Returns the modifiable queue of {@code kind}, oldest first. */
  List<Job> getQueue(TaskKind kind) {
    return requireNonNull(queued.get(kind));
  }

  void addJob(Job job) {
    getQueue(job.getKind()).add(job);
  }

  void removeJobs(Predicate<Job> condition) {
    queued.values().forEach(queue -> queue.removeIf(condition));
  }

  int countQueued() {
    return queued.values().stream().mapToInt(List::size).sum();
  }

  int countLeased() {
    return Arrays.stream(leasedCounts).sum();
  }

  int countLeased(TaskKind kind) {
    return leasedCounts[kind.ordinal()];
  }

  /** Returns the number of leased shrinks, confirmations and retests. */
  int countLeasedReplays() {
    return countLeased() - countLeased(TaskKind.FUZZ);
  }

  int countUnfinishedReplays() {
    return countLeasedReplays() + countQueued() - getQueue(TaskKind.FUZZ).size();
  }

  void recordLeaseStart(TaskKind kind) {
    leasedCounts[kind.ordinal()]++;
  }

  void recordLeaseEnd(TaskKind kind, long heldMillis) {
    leasedCounts[kind.ordinal()]--;
    fuzzSurplusMillis += kind == TaskKind.FUZZ ? heldMillis : -heldMillis;
  }
}
