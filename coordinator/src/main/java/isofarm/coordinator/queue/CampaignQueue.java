package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One campaign's waiting jobs, and the budget of each {@link Priority}. */
public final class CampaignQueue {
  /** Budgets count this much time before the start, so that the first jobs need not wait. */
  static final long CREDIT_MILLIS = 20_000;

  /** A class with unspent budget holds up to this multiple of its fraction of the slots. */
  private static final int BURST_FACTOR = 2;

  /**
   * First cases may spend the budget of this time at once. After it, the budget of an optional
   * class grows only with the root of the time.
   */
  private static final double HORIZON_MILLIS = 120_000;

  /**
   * With faults each replay waits for restarts and timeouts, and a case costs more than its
   * sighting. The first three classes then have this multiple of their budgets, which decays after
   * the horizon.
   */
  private static final int FAULT_BUDGET_FACTOR = 6;

  private static final double FAULT_HORIZON_MILLIS = 600_000;

  private static final List<Priority> FUZZING_ORDER = List.of(Priority.values());

  /** The result of a retry can be required work, so retries would prolong a drain without bound. */
  private static final List<Priority> DRAINING_ORDER =
      FUZZING_ORDER.stream()
          .filter(priority -> priority != Priority.RETRY)
          .sorted(Comparator.comparing(priority -> !priority.isRequired()))
          .toList();

  final String campaignId;
  final boolean isFuzzing;
  private final Progress progress;
  private final int slotCount;
  private final Map<Priority, CoreUsage> usage = new EnumMap<>(Priority.class);
  private final Map<Priority, Deque<Job>> waiting = new EnumMap<>(Priority.class);

  /**
   * The cores of the running jobs on findings. Unlike runs and replays, those can take any time.
   */
  private final Map<Priority, Integer> findingCoreCounts = new EnumMap<>(Priority.class);

  /** The mean time for which a slot has worked for the campaign. */
  private final double slotMillis;

  /**
   * The state of a campaign at cluster time {@code nowMillis}.
   *
   * @param durationMillis the planned time of fuzzing
   * @param slotCount the slots that the campaign can expect
   */
  public record Progress(
      boolean isFuzzing,
      long nowMillis,
      long durationMillis,
      int slotCount,
      int caseCount,
      Map<Priority, CoreUsage> usage,
      boolean hasFaults) {}

  public CampaignQueue(String campaignId, Progress progress) {
    this.campaignId = campaignId;
    this.progress = progress;
    this.isFuzzing = progress.isFuzzing();
    this.slotCount = Math.max(1, progress.slotCount());
    this.usage.putAll(progress.usage());
    this.slotMillis =
        (double) FUZZING_ORDER.stream().mapToLong(this::computeCoreMillis).sum() / slotCount;
  }

  /** Appends {@code job} to its class. Jobs on findings must precede replays. */
  public void addJob(Job job) {
    getJobs(job.priority()).addLast(job);
  }

  /** Counts a lease that {@link Progress#usage} does not include. */
  public void addNewLease(@Nullable Task task, Priority priority, int coreCount) {
    usage.put(priority, getUsage(priority).addCores(coreCount, progress.nowMillis()));
    if (task instanceof Task.FindingTask) {
      addFindingLease(priority, coreCount);
    }
  }

  /** Records that a counted lease is that of a {@link Task.FindingTask}. */
  public void addFindingLease(Priority priority, int coreCount) {
    findingCoreCounts.merge(priority, coreCount, Integer::sum);
  }

  /** Returns how many cores the jobs of {@code priority} may hold now. */
  public int computeCoreLimit(Priority priority) {
    if (!isFuzzing) {
      return slotCount;
    }
    if (computeUnspentMillis(priority) < 0) {
      return 0;
    } else if (priority == Priority.FIRST_CASE) {
      // Each preempted run costs another start.
      return progress.caseCount() == 0 ? slotCount : countFindingSlots();
    }
    return (int) Math.ceil(BURST_FACTOR * computeBudget(priority) * slotCount);
  }

  private double computeBudget(Priority priority) {
    double factor =
        progress.hasFaults() && priority.compareTo(Priority.SAMPLE) < 0
            ? FAULT_BUDGET_FACTOR * Math.min(1, FAULT_HORIZON_MILLIS / slotMillis)
            : 1;
    return priority.getBudget() * Math.max(1, factor);
  }

  private double computeUnspentMillis(Priority priority) {
    return computeBudget(priority) * slotCount * computeBudgetedMillis(priority)
        - computeCoreMillis(priority);
  }

  int countLeasedCores() {
    return usage.values().stream().mapToInt(CoreUsage::coreCount).sum();
  }

  /** Returns the classes that have a waiting job and budget for it, highest first. */
  List<Priority> listStartableClasses() {
    return (isFuzzing ? FUZZING_ORDER : DRAINING_ORDER)
        .stream()
            .filter(priority -> !getJobs(priority).isEmpty())
            .filter(
                priority ->
                    !isFuzzing
                        || priority == Priority.FUZZ
                        || (getUsage(priority).coreCount() < computeCoreLimit(priority)
                            && leavesSlotsToFuzzing()))
            .filter(
                priority ->
                    mayStartFindingJob(priority)
                        || !(getJobs(priority).getLast().task() instanceof Task.FindingTask))
            .toList();
  }

  Optional<Job> takeJob(Predicate<Job> isEligible) {
    for (Priority priority : listStartableClasses()) {
      boolean mayStartFindingJob = mayStartFindingJob(priority);
      for (Iterator<Job> jobs = getJobs(priority).iterator(); jobs.hasNext(); ) {
        Job job = jobs.next();
        if ((mayStartFindingJob || !(job.task() instanceof Task.FindingTask))
            && isEligible.test(job)) {
          if (job.task() != null) {
            jobs.remove();
          }
          addNewLease(job.task(), priority, job.coreCount());
          return Optional.of(job);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the time per slot of which {@code priority} may have spent its fraction by now. */
  private double computeBudgetedMillis(Priority priority) {
    if (priority == Priority.FIRST_CASE) {
      double horizonMillis =
          Math.min(Math.max(slotMillis, HORIZON_MILLIS), (double) progress.durationMillis());
      return progress.caseCount() == 0 ? BURST_FACTOR * horizonMillis : horizonMillis;
    }
    double decay = priority.isRequired() ? 1 : Math.sqrt(Math.max(1, slotMillis / HORIZON_MILLIS));
    return Math.min(slotMillis + CREDIT_MILLIS, (double) progress.durationMillis()) / decay;
  }

  /**
   * A started job can overrun any budget, so jobs on findings leave half of the slots to fuzzing,
   * and first cases take half of the rest. In a drain, optional ones leave most slots free for
   * replays.
   */
  private boolean mayStartFindingJob(Priority priority) {
    if (!isFuzzing) {
      return priority.isRequired() || countFindingCores(each -> !each.isRequired()) < slotCount / 4;
    }
    if (computeUnspentMillis(priority) < computeReserveMillis(priority)) {
      return false;
    }
    return priority == Priority.FIRST_CASE
        ? countFindingCores(priority::equals) < Math.max(1, countFindingSlots() / 2)
        : countFindingCores(each -> each.isRequired() || !priority.isRequired())
            < countFindingSlots();
  }

  /** The multiplied budgets of a campaign with faults exceed its cores. */
  private boolean leavesSlotsToFuzzing() {
    return !progress.hasFaults()
        || countLeasedCores() - getUsage(Priority.FUZZ).coreCount() < countFindingSlots();
  }

  private int countFindingSlots() {
    return Math.max(1, progress.hasFaults() ? slotCount * 3 / 4 : slotCount / 2);
  }

  /** On a few cores, one job on fresh instances can cost several budgets, so it is saved first. */
  private long computeReserveMillis(Priority priority) {
    boolean isOnlyFirstCase =
        priority == Priority.FIRST_CASE && countFindingCores(priority::equals) == 0;
    return isOnlyFirstCase || !priority.usesFreshInstances() || progress.caseCount() == 0
        ? 0
        : computeCoreMillis(Priority.FIRST_CASE) / progress.caseCount();
  }

  private int countFindingCores(Predicate<Priority> filter) {
    return FUZZING_ORDER.stream()
        .filter(filter)
        .mapToInt(priority -> findingCoreCounts.getOrDefault(priority, 0))
        .sum();
  }

  private long computeCoreMillis(Priority priority) {
    return getUsage(priority).computeCoreMillis(progress.nowMillis());
  }

  private CoreUsage getUsage(Priority priority) {
    return usage.getOrDefault(priority, CoreUsage.ZERO);
  }

  private Deque<Job> getJobs(Priority priority) {
    return waiting.computeIfAbsent(priority, unused -> new ArrayDeque<>());
  }
}
