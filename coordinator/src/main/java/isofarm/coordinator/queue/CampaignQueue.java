package isofarm.coordinator.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One campaign's waiting jobs, of which it hands out those that its {@link CoreBudget} permits. */
public final class CampaignQueue {
  final String campaignId;
  final CoreBudget budget;
  final int coreCount;
  private final List<Sequence> sequences = new ArrayList<>();

  private record Sequence(JobClass jobClass, boolean hasFindingJobs, JobCursor cursor) {}

  /** Creates an empty queue for jobs that each occupy {@code coreCount} of a worker's slots. */
  public CampaignQueue(String campaignId, CoreBudget budget, int coreCount) {
    this.campaignId = campaignId;
    this.budget = budget;
    this.coreCount = coreCount;
  }

  /**
   * Adds the next lower class. Both streams are sorted by urgency, and are read only on demand.
   *
   * @param shortJobs replays or seeds
   */
  public void addClass(JobClass jobClass, Stream<Job> findingJobs, Stream<Job> shortJobs) {
    sequences.add(new Sequence(jobClass, true, new JobCursor(findingJobs)));
    sequences.add(new Sequence(jobClass, false, new JobCursor(shortJobs)));
  }

  /** Returns the most urgent job of each sequence from which one may start. */
  Stream<Job> streamStartableJobs() {
    return sequences.stream()
        .flatMap(sequence -> findJob(sequence, Urgency.OPTIONAL, job -> true).stream());
  }

  /** Removes the best job that has at least {@code minUrgency} and satisfies {@code filter}. */
  Optional<Assignment> takeJob(Slot slot, Urgency minUrgency, Predicate<Assignment> filter) {
    if (minUrgency == Urgency.OPTIONAL && !budget.isFuzzing()) {
      Optional<Assignment> awaited =
          takeJob(slot, Urgency.REQUIRED, filter).or(() -> takeJob(slot, Urgency.AWAITED, filter));
      if (awaited.isPresent()) {
        return awaited;
      }
    }
    for (Sequence sequence : sequences) {
      Optional<Job> job =
          findJob(sequence, minUrgency, each -> filter.test(new Assignment(slot, each, coreCount)));
      if (job.isPresent()) {
        Assignment assignment = new Assignment(slot, job.get(), coreCount);
        sequence.cursor.removeJob(job.get());
        budget.addAssignment(assignment);
        return Optional.of(assignment);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@link #takeJob} would return a job. */
  boolean hasJob(Slot slot, Urgency minUrgency, Predicate<Assignment> filter) {
    return sequences.stream()
        .anyMatch(
            sequence ->
                findJob(
                        sequence,
                        minUrgency,
                        job -> filter.test(new Assignment(slot, job, coreCount)))
                    .isPresent());
  }

  private Optional<Job> findJob(Sequence sequence, Urgency minUrgency, Predicate<Job> filter) {
    if (sequence.cursor.isExhausted() || !mayStartJob(sequence, Urgency.AWAITED)) {
      return Optional.empty();
    }
    Urgency permitted = Urgency.OPTIONAL;
    if (sequence.hasFindingJobs && budget.countSpareCores() <= 0) {
      permitted = Urgency.PROMPT;
    } else if (!mayStartJob(sequence, Urgency.OPTIONAL)
        || (sequence.hasFindingJobs && !budget.mayStartOptionalJob())) {
      permitted = Urgency.AWAITED;
    }
    return sequence.cursor.findJob(Collections.min(List.of(permitted, minUrgency)), filter);
  }

  private boolean mayStartJob(Sequence sequence, Urgency urgency) {
    return budget.hasFreeCore(sequence.jobClass, urgency)
        && (!sequence.hasFindingJobs || budget.mayStartFindingJob(sequence.jobClass, urgency));
  }
}
