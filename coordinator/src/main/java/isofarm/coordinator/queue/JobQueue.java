package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which waiting job a free slot gets, and which running jobs yield their slots. An instance
 * serves one batch of decisions, and counts the jobs taken from it as started.
 *
 * <p>The campaign that holds the fewest cores goes first, and within it the highest {@link
 * JobClass} that has budget left.
 */
public final class JobQueue {
  /**
   * A campaign without a slot ends another's run of this age to start a seed. It is the start time
   * of the slowest supported target.
   */
  private static final long STARVATION_TIMEOUT_MILLIS = 30_000;

  private final List<CampaignQueue> campaigns;
  private final Placement placement;

  /**
   * Creates the queue.
   *
   * @param campaigns least recently served first
   */
  public JobQueue(List<CampaignQueue> campaigns, Placement placement) {
    this.campaigns = campaigns;
    this.placement = placement;
  }

  /** Removes the best job that {@code slot} may run and that satisfies {@code filter}. */
  public Optional<Assignment> takeJob(Slot slot, Predicate<Job> filter) {
    return takeJob(slot, Urgency.OPTIONAL, filter);
  }

  private Optional<Assignment> takeJob(Slot slot, Urgency minUrgency, Predicate<Job> filter) {
    List<CampaignQueue> ordered = new ArrayList<>(campaigns);
    ordered.sort(Comparator.comparingInt(campaign -> campaign.budget.countLeasedCores()));
    Predicate<Assignment> isPermitted =
        each -> filter.test(each.job()) && placement.isPermitted(each);
    for (CampaignQueue campaign : ordered) {
      if (isReservedForLargerJob(slot, campaign, minUrgency, isPermitted)) {
        continue;
      }
      Optional<Assignment> assignment =
          campaign.takeJob(slot, minUrgency, isPermitted.and(placement::hasFreeCores));
      if (assignment.isPresent()) {
        placement.addAssignment(assignment.get());
        return assignment;
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether {@code slot} stays idle for a campaign that holds fewer cores than {@code
   * campaign}, and whose jobs need more. Slots become free one at a time, so that campaign would
   * otherwise never get one.
   */
  private boolean isReservedForLargerJob(
      Slot slot, CampaignQueue campaign, Urgency minUrgency, Predicate<Assignment> isPermitted) {
    return campaigns.stream()
        .anyMatch(
            other ->
                other.coreCount > campaign.coreCount
                    && other.budget.countLeasedCores() < campaign.budget.countLeasedCores()
                    && other.hasJob(slot, minUrgency, isPermitted));
  }

  public boolean hasStartableJob() {
    return campaigns.stream()
        .anyMatch(campaign -> campaign.streamStartableJobs().findAny().isPresent());
  }

  /** Returns whether a waiting job may end a running one that is old enough. */
  public boolean hasPreemptingJob() {
    return computeMinVictimAgeMillis() != Long.MAX_VALUE;
  }

  /** Returns the age below which no running job is preempted; {@code Long.MAX_VALUE} if none is. */
  private long computeMinVictimAgeMillis() {
    return campaigns.stream()
        .flatMap(CampaignQueue::streamStartableJobs)
        .mapToLong(this::computeMinVictimAgeMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long computeMinVictimAgeMillis(Job job) {
    CoreBudget budget = getBudget(job.campaignId());
    if (!budget.isFuzzing() && job.isRequired()) {
      return 0;
    } else if (job.jobClass() == JobClass.FUZZING) {
      return budget.countLeasedCores() == 0 ? STARVATION_TIMEOUT_MILLIS : Long.MAX_VALUE;
    }
    return job.urgency().minVictimAgeMillis;
  }

  /**
   * Returns the running jobs that must end, so that waiting ones can start.
   *
   * @param candidateSource gives the running jobs that are ending or have a minimum age, best first
   */
  public List<RunningJob> selectVictims(LongFunction<Stream<RunningJob>> candidateSource) {
    List<RunningJob> victims = new ArrayList<>();
    long minAgeMillis = computeMinVictimAgeMillis();
    Iterator<RunningJob> candidates = candidateSource.apply(minAgeMillis).iterator();
    boolean isFreeingCores = false;
    while (minAgeMillis != Long.MAX_VALUE && candidates.hasNext()) {
      RunningJob candidate = candidates.next();
      if ((candidate.isEnding() || candidate.ageMillis() >= minAgeMillis)
          && takeJob(
                  candidate.slot(),
                  Urgency.REQUIRED,
                  job -> candidate.isEnding() || mayPreempt(job, candidate))
              .isPresent()) {
        minAgeMillis = computeMinVictimAgeMillis();
        if (!candidate.isEnding()) {
          victims.add(candidate);
        }
        if (candidate.task() instanceof Task.FindingTask) {
          // The next revocation is decided once the budgets reflect this one.
          break;
        }
      } else if (!isFreeingCores
          && isReservedForLargerJob(
              candidate.slot(),
              getQueue(candidate.task().campaignId()),
              Urgency.REQUIRED,
              each ->
                  (candidate.isEnding() || mayPreempt(each.job(), candidate))
                      && placement.isPermitted(each))) {
        // The job needs further slots, which are freed one at a time.
        isFreeingCores = true;
        if (!candidate.isEnding()) {
          victims.add(candidate);
        }
      }
    }
    return victims;
  }

  private boolean mayPreempt(Job job, RunningJob victim) {
    CoreBudget victimBudget = getBudget(victim.task().campaignId());
    boolean isInterruptible =
        victim.task() instanceof Task.Fuzz ? victimBudget.isFuzzing() : mayRevoke(job, victim);
    boolean isStarved =
        getBudget(job.campaignId()).countLeasedCores() == 0 && victimBudget.countLeasedCores() > 1;
    return isInterruptible
        && (job.campaignId().equals(victim.task().campaignId()) || isStarved)
        && victim.ageMillis() >= computeMinVictimAgeMillis(job);
  }

  /**
   * A revoked job loses its work since its last checkpoint, whereas a replay's owner can run it. So
   * a replay revokes only a slow job that delays a first case, and that cannot restart before its
   * end.
   */
  private boolean mayRevoke(Job job, RunningJob victim) {
    if (!(job.task() instanceof Task.Replay)) {
      return victim.isOptional();
    }
    return job.jobClass() == JobClass.FIRST_CASE
        && victim.ageMillis() >= Urgency.PROMPT.minVictimAgeMillis
        && getBudget(victim.task().campaignId()).countSpareCores() < 0;
  }

  private CoreBudget getBudget(String campaignId) {
    return getQueue(campaignId).budget;
  }

  private CampaignQueue getQueue(String campaignId) {
    return campaigns.stream()
        .filter(campaign -> campaign.campaignId.equals(campaignId))
        .findFirst()
        .orElseThrow();
  }
}
