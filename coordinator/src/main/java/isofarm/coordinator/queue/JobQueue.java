package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The priority function: which waiting job a free slot gets, and which running jobs yield their
 * slots. An instance describes one moment, and counts the jobs taken from it as started.
 *
 * <p>The campaign that holds the fewest cores goes first, and within it the highest {@link
 * Priority} that has budget left.
 */
public final class JobQueue {
  private final List<CampaignQueue> campaigns;
  private final BiPredicate<Slot, Job> mayRun;

  /**
   * Creates the queue.
   *
   * @param campaigns least recently served first
   * @param mayRun whether a slot is permitted to run a job
   */
  public JobQueue(List<CampaignQueue> campaigns, BiPredicate<Slot, Job> mayRun) {
    this.campaigns = campaigns;
    this.mayRun = mayRun;
  }

  /** Removes the best job that {@code slot} may run and that satisfies {@code filter}. */
  public Optional<Job> takeJob(Slot slot, Predicate<Job> filter) {
    List<CampaignQueue> ordered = new ArrayList<>(campaigns);
    ordered.sort(Comparator.comparingInt(CampaignQueue::countLeasedCores));
    for (CampaignQueue campaign : ordered) {
      Optional<Job> job = campaign.takeJob(filter.and(each -> mayRun.test(slot, each)));
      if (job.isPresent()) {
        return job;
      }
    }
    return Optional.empty();
  }

  public boolean hasStartableJob() {
    return campaigns.stream().anyMatch(campaign -> !campaign.listStartableClasses().isEmpty());
  }

  /** Returns the age below which no running job is preempted; {@code Long.MAX_VALUE} if none is. */
  public long computeMinVictimAgeMillis() {
    return campaigns.stream()
        .flatMapToLong(
            campaign ->
                campaign.listStartableClasses().stream()
                    .mapToLong(priority -> computeMinVictimAgeMillis(campaign, priority)))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long computeMinVictimAgeMillis(CampaignQueue campaign, Priority priority) {
    if (!priority.isRequired()
        || (priority == Priority.FUZZ && campaign.isFuzzing && campaign.countLeasedCores() > 0)) {
      return Long.MAX_VALUE;
    }
    return campaign.isFuzzing ? priority.getMinVictimAgeMillis() : 0;
  }

  /**
   * Returns the jobs of {@code running} that must end, so that waiting ones can start. Slots that
   * are about to be free are counted first. Then runs yield, which loses no result, and last
   * optional jobs.
   */
  public List<RunningJob> selectVictims(List<RunningJob> running) {
    List<RunningJob> candidates = new ArrayList<>(running);
    candidates.sort(
        Comparator.comparing((RunningJob each) -> !each.isEnding())
            .thenComparing(each -> each.priority() != Priority.FUZZ)
            .thenComparingLong(each -> -each.ageMillis()));
    List<RunningJob> victims = new ArrayList<>();
    for (RunningJob candidate : candidates) {
      if (candidate.isEnding()) {
        Optional<Job> unused = takeJob(candidate.slot(), job -> true);
      } else if (candidate.ageMillis() >= computeMinVictimAgeMillis()
          && takeJob(candidate.slot(), job -> mayPreempt(job, candidate)).isPresent()) {
        victims.add(candidate);
      }
    }
    return victims;
  }

  private boolean mayPreempt(Job job, RunningJob victim) {
    CampaignQueue campaign = getCampaign(job.campaignId());
    CampaignQueue victimCampaign = getCampaign(victim.task().campaignId());
    // A revoked job loses its work since its last checkpoint, whereas a replay's owner can run it.
    boolean isRevocable =
        !victim.priority().isRequired()
            && !(victim.task() instanceof Task.Replay)
            && !(job.task() instanceof Task.Replay);
    boolean isInterruptibleRun = victim.priority() == Priority.FUZZ && victimCampaign.isFuzzing;
    boolean isStarved = campaign.countLeasedCores() == 0 && victimCampaign.countLeasedCores() > 1;
    return (isRevocable || isInterruptibleRun)
        && (campaign.campaignId.equals(victimCampaign.campaignId) || isStarved)
        && victim.ageMillis() >= computeMinVictimAgeMillis(campaign, job.priority());
  }

  public CampaignQueue getCampaign(String campaignId) {
    return campaigns.stream()
        .filter(campaign -> campaign.campaignId.equals(campaignId))
        .findFirst()
        .orElseThrow();
  }
}
