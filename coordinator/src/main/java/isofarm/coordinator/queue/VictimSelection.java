package isofarm.coordinator.queue;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Decides which running jobs yield their slots to the waiting jobs of a {@link JobQueue}. */
public final class VictimSelection {
  /** A campaign below its share ends another's run of this age to start a seed. */
  private static final long MIN_SHARED_RUN_MILLIS = 1_000;

  private final JobQueue queue;
  private final Map<String, JobQueue.Entry> entriesByCampaignId = new HashMap<>();

  /** The campaigns with a job that may end a running one that is old enough. */
  private final List<JobQueue.Entry> preemptingEntries = new ArrayList<>();

  /** The age below which no running job is preempted. */
  private long minAgeMillis;

  public VictimSelection(JobQueue queue) {
    this.queue = queue;
    queue.entries.forEach(entry -> entriesByCampaignId.put(entry.queue().campaignId, entry));
    findPreemptingJobs();
  }

  /** Returns whether a waiting job may end a running one that is old enough. */
  public boolean hasPreemptingJob() {
    return !preemptingEntries.isEmpty();
  }

  /**
   * Returns the running jobs that must end, so that waiting ones can start.
   *
   * @param candidateSource gives the running jobs that are ending or have a minimum age, best first
   */
  public List<RunningJob> selectVictims(LongFunction<Stream<RunningJob>> candidateSource) {
    List<RunningJob> victims = new ArrayList<>();
    findPreemptingJobs();
    if (!hasPreemptingJob()) {
      return victims;
    }
    Iterator<RunningJob> candidates = candidateSource.apply(minAgeMillis).iterator();
    boolean isFreeingCores = false;
    boolean hasTakenJob = false;
    while (hasPreemptingJob() && candidates.hasNext()) {
      RunningJob candidate = candidates.next();
      boolean isTaken = takeSlot(candidate);
      boolean isReserved = !isTaken && !isFreeingCores && isReservedForLargerJob(candidate);
      // A larger job needs further slots, which are freed one at a time.
      isFreeingCores |= isReserved;
      if ((isTaken || isReserved) && !candidate.isEnding()) {
        victims.add(candidate);
      }
      if (isTaken && candidate.task() instanceof Task.FindingTask) {
        // The next revocation is decided once the budgets reflect this one.
        break;
      }
      if (hasTakenJob && !isTaken) {
        findPreemptingJobs();
      }
      hasTakenJob = isTaken;
    }
    return victims;
  }

  private boolean takeSlot(RunningJob candidate) {
    if (candidate.isEnding()) {
      return queue
          .takeJob(
              candidate.slot(), queue.entries, Urgency.REQUIRED, job -> mayPreempt(job, candidate))
          .isPresent();
    }
    JobQueue.Entry holder = getEntry(candidate.task().campaignId());
    List<JobQueue.Entry> takers = new ArrayList<>();
    for (JobQueue.Entry entry : preemptingEntries) {
      if (entry.equals(holder) || yieldsSlot(holder, entry)) {
        takers.add(entry);
      }
    }
    return !takers.isEmpty()
        && queue
            .takeJob(candidate.slot(), takers, Urgency.REQUIRED, job -> mayPreempt(job, candidate))
            .isPresent();
  }

  private boolean isReservedForLargerJob(RunningJob candidate) {
    return queue.isReservedForLargerJob(
        candidate.slot(),
        getEntry(candidate.task().campaignId()),
        Urgency.REQUIRED,
        each -> mayPreempt(each.job(), candidate) && queue.placement.isPermitted(each));
  }

  private void findPreemptingJobs() {
    JobQueue.Entry donor =
        queue.entries.stream()
            .filter(entry -> entry.share().hasOtherCores(describeSlot(entry)))
            .max(
                Comparator.comparingDouble(entry -> entry.share().computeLoad(describeSlot(entry))))
            .orElse(null);
    preemptingEntries.clear();
    minAgeMillis = Long.MAX_VALUE;
    for (JobQueue.Entry entry : queue.entries) {
      boolean isBelowShare = donor != null && yieldsSlot(donor, entry);
      long ageMillis =
          entry
              .queue()
              .streamStartableJobs()
              .mapToLong(
                  job ->
                      Math.min(
                          computeOwnAgeMillis(job),
                          isBelowShare ? computeSharedAgeMillis(job) : Long.MAX_VALUE))
              .min()
              .orElse(Long.MAX_VALUE);
      if (ageMillis != Long.MAX_VALUE) {
        preemptingEntries.add(entry);
        minAgeMillis = Math.min(minAgeMillis, ageMillis);
      }
    }
  }

  /** Returns the age below which {@code job} ends no job of its own campaign. */
  private long computeOwnAgeMillis(Job job) {
    if (!getBudget(job.campaignId()).isFuzzing() && job.isRequired()) {
      return 0;
    }
    return job.jobClass() == JobClass.FUZZING ? Long.MAX_VALUE : job.urgency().minVictimAgeMillis;
  }

  /**
   * Returns the age below which {@code job} ends no job of a campaign that is above its share.
   * Seeds keep the slot, whereas other jobs come in short bursts.
   */
  private long computeSharedAgeMillis(Job job) {
    long ownMillis = computeOwnAgeMillis(job);
    if (job.jobClass() == JobClass.FUZZING) {
      return Math.min(ownMillis, MIN_SHARED_RUN_MILLIS);
    }
    return getEntry(job.campaignId()).share().hasCores()
        ? Math.max(ownMillis, Urgency.PROMPT.minVictimAgeMillis)
        : ownMillis;
  }

  private boolean mayPreempt(Job job, RunningJob victim) {
    if (victim.isEnding()) {
      return !victim.isLate() || job.jobClass() == JobClass.FUZZING;
    }
    JobQueue.Entry holder = getEntry(victim.task().campaignId());
    JobQueue.Entry taker = getEntry(job.campaignId());
    boolean isInterruptible =
        victim.task() instanceof Task.Fuzz
            ? holder.queue().budget.isFuzzing()
            : mayRevoke(job, victim);
    return isInterruptible
        && (taker.equals(holder)
            ? victim.ageMillis() >= computeOwnAgeMillis(job)
            : yieldsSlot(holder, taker) && victim.ageMillis() >= computeSharedAgeMillis(job));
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

  /** Returns whether a slot of {@code holder} would change to {@code taker} once it is free. */
  private static boolean yieldsSlot(JobQueue.Entry holder, JobQueue.Entry taker) {
    FairShares.Occupant occupant = describeSlot(holder);
    return holder.share().hasOtherCores(occupant)
        && taker.share().precedes(holder.share(), occupant);
  }

  private static FairShares.Occupant describeSlot(JobQueue.Entry holder) {
    return new FairShares.Occupant(holder.queue().campaignId, holder.queue().coreCount);
  }

  private CoreBudget getBudget(String campaignId) {
    return getEntry(campaignId).queue().budget;
  }

  private JobQueue.Entry getEntry(String campaignId) {
    return requireNonNull(entriesByCampaignId.get(campaignId));
  }
}
