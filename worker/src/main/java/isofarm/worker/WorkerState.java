package isofarm.worker;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.api.work.WorkerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** What the slots and the heartbeat thread of one worker share. */
final class WorkerState {
  /** A run of this age will probably not end soon enough for a waiting shrink. */
  private static final Duration LONG_RUN_AGE = Duration.ofSeconds(3);

  private final String id = UUID.randomUUID().toString();
  private final String host;
  private final Map<Long, HeldTask> tasks = new ConcurrentHashMap<>();
  private final Set<String> trialIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong offlineResultCount = new AtomicLong();
  private volatile List<String> fuzzingCampaignIds = List.of();
  private volatile int slotCount;
  private volatile int slotLimit = Integer.MAX_VALUE;
  private volatile boolean isStandbyBusy;
  private volatile boolean isStopping;

  WorkerState(String host, int slotCount) {
    this.host = host;
    this.slotCount = slotCount;
  }

  WorkerIdentity getIdentity() {
    return new WorkerIdentity(id, host, countUsableSlots());
  }

  /** Returns an identifier that is unique in the cluster. */
  String createUniqueId() {
    return id + "-" + requestCount.incrementAndGet();
  }

  long takeOfflineSequenceNumber() {
    return offlineResultCount.getAndIncrement();
  }

  List<Heartbeat.HeldTask> listProgress() {
    return tasks.values().stream().map(HeldTask::describeProgress).toList();
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the number of slots that the campaigns' {@code max_instances} can keep busy. */
  int countUsableSlots() {
    return Math.min(slotCount, slotLimit);
  }

  /**
   * Returns whether every slot is in a long run, and {@code max_instances} permits one more
   * instance; see journal/farm-scale.md.
   */
  boolean needsStandbySlot() {
    return slotCount < slotLimit
        && tasks.values().stream().filter(task -> task.isRunLongerThan(LONG_RUN_AGE)).count()
            >= slotCount;
  }

  /**
   * Returns the slots that may take work. The last one pauses while the standby slot has a task.
   */
  int countLeasingSlots() {
    return countUsableSlots() - (isStandbyBusy ? 1 : 0);
  }

  void setStandbyBusy(boolean isBusy) {
    isStandbyBusy = isBusy;
  }

  void setSlotCount(int count) {
    slotCount = count;
  }

  boolean isStopping() {
    return isStopping;
  }

  void beginStopping() {
    isStopping = true;
  }

  HeldTask holdTask(Task task) {
    HeldTask held = new HeldTask(task);
    tasks.put(task.taskId(), held);
    return held;
  }

  void forgetTask(long taskId) {
    tasks.remove(taskId);
  }

  /** Returns the mutable set of trials that slots are replaying for other workers. */
  Set<String> getTrialIds() {
    return trialIds;
  }

  boolean isFuzzing(String campaignId) {
    return fuzzingCampaignIds.contains(campaignId);
  }

  Heartbeat buildHeartbeat(int spooledFindingCount, long diskBytes) {
    return new Heartbeat(
        getIdentity(), listProgress(), List.copyOf(trialIds), spooledFindingCount, diskBytes);
  }

  void applyReply(HeartbeatReply reply) {
    fuzzingCampaignIds = reply.fuzzingCampaignIds();
    slotLimit = reply.slotLimit();
    Stream.concat(reply.droppedTaskIds().stream(), reply.expiringTaskIds().stream())
        .map(tasks::get)
        .filter(Objects::nonNull)
        .forEach(HeldTask::requestEnd);
  }
}
