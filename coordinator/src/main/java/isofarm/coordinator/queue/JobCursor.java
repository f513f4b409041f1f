package isofarm.coordinator.queue;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Takes jobs from a sequence that is sorted by urgency, and reads no more of it than necessary. */
final class JobCursor {
  private final Iterator<Job> unreadJobs;

  /** The jobs that were read, but not taken. */
  private final List<Job> skippedJobs = new ArrayList<>();

  private boolean hasReadAllJobs;

  JobCursor(Stream<Job> jobs) {
    this.unreadJobs = jobs.iterator();
  }

  /** Returns whether earlier calls have shown that no job is left. It reads nothing. */
  boolean isExhausted() {
    return hasReadAllJobs && skippedJobs.isEmpty();
  }

  /** Returns the first job that satisfies {@code filter} and has at least {@code minUrgency}. */
  Optional<Job> findJob(Urgency minUrgency, Predicate<Job> filter) {
    for (int index = 0; index < skippedJobs.size() || hasUnreadJob(); index++) {
      if (index == skippedJobs.size()) {
        skippedJobs.add(unreadJobs.next());
      }
      Job job = skippedJobs.get(index);
      if (job.urgency().compareTo(minUrgency) > 0) {
        break;
      } else if (filter.test(job)) {
        return Optional.of(job);
      }
    }
    return Optional.empty();
  }

  private boolean hasUnreadJob() {
    hasReadAllJobs = !unreadJobs.hasNext();
    return !hasReadAllJobs;
  }

  void removeJob(Job job) {
    if (job.task() != null) {
      skippedJobs.remove(job);
    }
  }
}
