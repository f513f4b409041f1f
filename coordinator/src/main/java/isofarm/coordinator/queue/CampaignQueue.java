package isofarm.coordinator.queue;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One campaign's waiting jobs, and the budget of each {@link Priority}. */
public final class CampaignQueue {
  /** Budgets count this much time before the start, so that the first jobs need not wait. */
  static final long CREDIT_MILLIS = 20_000;

  /** A class with unspent budget holds up to this multiple of its fraction of the slots. */
  private static final int BURST_FACTOR = 2;

  /** After this time, the budget of an optional class grows only with the root of the time. */
  private static final double DECAY_MILLIS = 120_000;

  private static final List<Priority> FUZZING_ORDER = List.of(Priority.values());
  private static final List<Priority> DRAINING_ORDER =
      FUZZING_ORDER.stream()
          .sorted(Comparator.comparing(priority -> !priority.isRequired()))
          .toList();

  final String campaignId;
  final boolean isFuzzing;
  private final int slotCount;
  private final long nowMillis;
  private final Map<Priority, CoreUsage> usage = new EnumMap<>(Priority.class);
  private final Map<Priority, Deque<Job>> waiting = new EnumMap<>(Priority.class);

  /** The mean time for which a slot has worked for the campaign. */
  private final double slotMillis;

  /** The mean core time that a group's first case has taken. */
  private final long caseMillis;

  /** Creates an empty queue for a campaign that can expect {@code slotCount} slots. */
  public CampaignQueue(
      String campaignId,
      boolean isFuzzing,
      int slotCount,
      int caseCount,
      Map<Priority, CoreUsage> usage,
      long nowMillis) {
    this.campaignId = campaignId;
    this.isFuzzing = isFuzzing;
    this.slotCount = Math.max(1, slotCount);
    this.nowMillis = nowMillis;
    this.usage.putAll(usage);
    this.caseMillis =
        getUsage(Priority.FIRST_CASE).computeCoreMillis(nowMillis) / Math.max(1, caseCount);
    this.slotMillis =
        (double) usage.values().stream().mapToLong(each -> each.computeCoreMillis(nowMillis)).sum()
            / this.slotCount;
  }

  /** Appends {@code job} to its class. */
  public void addJob(Job job) {
    getJobs(job.priority()).addLast(job);
  }

  /** Counts a lease that the usage given to the constructor does not include. */
  public void addLease(Priority priority, int coreCount) {
    usage.put(priority, getUsage(priority).addCores(coreCount, nowMillis));
  }

  /** Returns how many cores the jobs of {@code priority} may hold now. */
  public int computeCoreLimit(Priority priority) {
    if (!isFuzzing) {
      return slotCount;
    }
    double decay = priority.isRequired() ? 1 : Math.sqrt(Math.max(1, slotMillis / DECAY_MILLIS));
    double budgetMillis = priority.getBudget() * slotCount * (slotMillis + CREDIT_MILLIS) / decay;
    // On a few cores, one publication can cost several times the budget, so it must be saved first.
    long reserveMillis =
        priority == Priority.VARIANT && getUsage(priority).coreCount() == 0 ? caseMillis : 0;
    return getUsage(priority).computeCoreMillis(nowMillis) + reserveMillis > budgetMillis
        ? 0
        : Math.min(slotCount, (int) Math.ceil(BURST_FACTOR * priority.getBudget() * slotCount));
  }

  int countLeasedCores() {
    return usage.values().stream().mapToInt(CoreUsage::coreCount).sum();
  }

  /** Returns the classes of which a job may start now, highest first. */
  List<Priority> listStartableClasses() {
    return (isFuzzing ? FUZZING_ORDER : DRAINING_ORDER)
        .stream()
            .filter(priority -> !getJobs(priority).isEmpty())
            .filter(
                priority ->
                    !isFuzzing
                        || priority == Priority.FUZZ
                        || getUsage(priority).coreCount() < computeCoreLimit(priority))
            .toList();
  }

  Optional<Job> takeJob(Predicate<Job> isEligible) {
    for (Priority priority : listStartableClasses()) {
      for (Iterator<Job> jobs = getJobs(priority).iterator(); jobs.hasNext(); ) {
        Job job = jobs.next();
        if (isEligible.test(job)) {
          if (job.task() != null) {
            jobs.remove();
          }
          addLease(priority, job.coreCount());
          return Optional.of(job);
        }
      }
    }
    return Optional.empty();
  }

  private CoreUsage getUsage(Priority priority) {
    return usage.getOrDefault(priority, CoreUsage.ZERO);
  }

  private Deque<Job> getJobs(Priority priority) {
    return waiting.computeIfAbsent(priority, unused -> new ArrayDeque<>());
  }
}
