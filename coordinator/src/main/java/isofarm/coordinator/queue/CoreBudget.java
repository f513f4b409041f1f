package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Divides one campaign's slots between the {@link JobClass}es, by their measured core time. */
public final class CoreBudget {
  /** A class may spend its share of this much future time, so that a flood's first jobs start. */
  private static final long CREDIT_MILLIS = 120_000;

  /** The jobs of a class hold up to its share of the slots, and their replays as many again. */
  private static final int BURST_FACTOR = 2;

  /**
   * With fewer slots, the 50 replays of a first case take minutes on a target that starts slowly.
   */
  private static final int MIN_FIRST_CASE_SLOT_COUNT = 4;

  /** The sum of the shares of the classes other than fuzzing. */
  private static final double POOLED_SHARE =
      streamFindingClasses().mapToDouble(JobClass::getShare).sum();

  private final Progress progress;
  private final int slotCount;
  private final Map<JobClass, CoreUsage> usage = new EnumMap<>(JobClass.class);

  /**
   * The cores of the running jobs on findings. Unlike runs and replays, those can take any time.
   */
  private final Map<JobClass, Integer> findingCoreCounts = new EnumMap<>(JobClass.class);

  /** The core time of which each class may have spent its share by now. */
  private final double sharedMillis;

  /** Whether the classes other than fuzzing have had less than their shares so far, together. */
  private final boolean hasPooledTime;

  /**
   * The state of a campaign at cluster time {@code nowMillis}.
   *
   * @param durationMillis the planned time of fuzzing
   * @param slotCount the slots that the campaign can expect
   */
  public record Progress(
      boolean isFuzzing, long nowMillis, long durationMillis, int slotCount, boolean hasCase) {}

  public CoreBudget(Progress progress, Map<JobClass, CoreUsage> usage) {
    this.progress = progress;
    this.slotCount = Math.max(1, progress.slotCount());
    this.usage.putAll(usage);
    long spentMillis =
        usage.values().stream()
            .mapToLong(each -> each.computeCoreMillis(progress.nowMillis()))
            .sum();
    this.sharedMillis =
        (double)
            Math.min(
                spentMillis + CREDIT_MILLIS * slotCount,
                Math.max(spentMillis, progress.durationMillis() * slotCount));
    this.hasPooledTime =
        streamFindingClasses().mapToDouble(this::computeSpentMillis).sum()
            < POOLED_SHARE * (double) spentMillis;
  }

  /** Records that a lease which the usage includes is that of a job on a finding. */
  public void addFindingLease(JobClass jobClass, int coreCount) {
    findingCoreCounts.merge(jobClass, coreCount, Integer::sum);
  }

  /** Counts an assignment that the usage does not include. */
  public void addAssignment(Assignment assignment) {
    JobClass jobClass = assignment.job().jobClass();
    usage.put(jobClass, getUsage(jobClass).addCores(assignment.coreCount(), progress.nowMillis()));
    if (assignment.job().task() instanceof Task.FindingTask) {
      addFindingLease(jobClass, assignment.coreCount());
    }
  }

  /**
   * Returns how many cores the jobs of {@code jobClass} and their replays may hold now, for one of
   * {@code urgency} to start. A job that would delay the drain may also spend the time that the
   * other classes have left, since in the drain a serial job leaves most cores idle.
   */
  public int computeCoreLimit(JobClass jobClass, Urgency urgency) {
    if (!isFuzzing()) {
      return slotCount;
    }
    // The campaign's first case shows that the build is broken, so it may take every slot.
    boolean isFirstResult = jobClass == JobClass.FIRST_CASE && !progress.hasCase();
    double budgetMillis = (isFirstResult ? BURST_FACTOR : 1) * jobClass.getShare() * sharedMillis;
    if (computeSpentMillis(jobClass) > budgetMillis
        && (urgency == Urgency.OPTIONAL || !mayBorrowTime(jobClass))) {
      return 0;
    }
    return isFirstResult ? slotCount : countSlots(BURST_FACTOR * jobClass.getShare(), urgency);
  }

  /** Retries and labels keep to their own budget until the credit reaches the drain. */
  private boolean mayBorrowTime(JobClass jobClass) {
    boolean isDrainNear = sharedMillis >= (double) progress.durationMillis() * slotCount;
    return (jobClass != JobClass.BACKGROUND || isDrainNear) && computeUnspentMillis() >= 0;
  }

  private static Stream<JobClass> streamFindingClasses() {
    return Stream.of(JobClass.values()).filter(jobClass -> jobClass != JobClass.FUZZING);
  }

  private double computeSpentMillis(JobClass jobClass) {
    return (double) getUsage(jobClass).computeCoreMillis(progress.nowMillis());
  }

  /** Returns what the classes other than fuzzing have left of their budgets together. */
  private double computeUnspentMillis() {
    return streamFindingClasses()
        .mapToDouble(jobClass -> jobClass.getShare() * sharedMillis - computeSpentMillis(jobClass))
        .sum();
  }

  boolean isFuzzing() {
    return progress.isFuzzing();
  }

  boolean hasFreeCore(JobClass jobClass, Urgency urgency) {
    return !isFuzzing()
        || jobClass == JobClass.FUZZING
        || getUsage(jobClass).coreCount() < computeCoreLimit(jobClass, urgency);
  }

  /**
   * A started job can overrun any budget, so jobs on findings hold only their class's share of the
   * slots. Those shares are rounded up, so a class also leaves half of a small farm to lower ones.
   */
  boolean mayStartFindingJob(JobClass jobClass, Urgency urgency) {
    return !isFuzzing()
        || (countFindingCores(jobClass::equals) < countSlots(jobClass.getShare(), urgency)
            && countFindingCores(other -> other.compareTo(jobClass) <= 0)
                < Math.max(1, slotCount / 2));
  }

  /** In a drain, optional jobs leave half of the slots to replays and to more urgent jobs. */
  boolean mayStartOptionalJob() {
    return isFuzzing() || countFindingCores(jobClass -> true) < Math.max(1, slotCount / 2);
  }

  /**
   * Returns how many more cores the other classes' jobs on findings may take, or if it is negative,
   * should yield. While a first case runs, half of the slots are left for it and its replays.
   */
  int countSpareCores() {
    if (countFindingCores(JobClass.FIRST_CASE::equals) == 0) {
      return slotCount;
    }
    int reservedCount = Math.min(slotCount, Math.max(MIN_FIRST_CASE_SLOT_COUNT, slotCount / 2));
    return slotCount - reservedCount - countFindingCores(other -> other != JobClass.FIRST_CASE);
  }

  int countLeasedCores() {
    return usage.values().stream().mapToInt(CoreUsage::coreCount).sum();
  }

  /**
   * A job that a drain would wait for may also take the slots of the other classes, since a small
   * farm would otherwise leave their time unspent and that job to the drain.
   */
  private int countSlots(double share, Urgency urgency) {
    boolean usesPool = hasPooledTime && urgency != Urgency.OPTIONAL;
    return (int) Math.ceil((usesPool ? Math.max(share, POOLED_SHARE) : share) * slotCount);
  }

  private int countFindingCores(Predicate<JobClass> filter) {
    int coreCount = 0;
    for (Map.Entry<JobClass, Integer> entry : findingCoreCounts.entrySet()) {
      coreCount += filter.test(entry.getKey()) ? entry.getValue() : 0;
    }
    return coreCount;
  }

  private CoreUsage getUsage(JobClass jobClass) {
    return usage.getOrDefault(jobClass, CoreUsage.ZERO);
  }
}
