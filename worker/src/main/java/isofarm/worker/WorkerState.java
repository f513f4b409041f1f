package isofarm.worker;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.api.work.WorkerIdentity;
import isofarm.worker.task.HeldTask;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * What a worker tells the leader in heartbeats, and the leader's latest instructions. Thread-safe.
 */
final class WorkerState {
  private final String id;
  private final String host;
  private final Map<Long, HeldTask> tasks = new ConcurrentSkipListMap<>();
  private final AtomicLong requestCount = new AtomicLong();
  private volatile HeartbeatReply instructions =
      new HeartbeatReply(List.of(), List.of(), List.of(), Integer.MAX_VALUE, Duration.ZERO);
  private volatile int slotCount;
  private volatile long diskBytes;
  private volatile boolean isStopping;

  WorkerState(String id, String host, int slotCount) {
    this.id = id;
    this.host = host;
    this.slotCount = slotCount;
  }

  WorkerIdentity getIdentity() {
    return new WorkerIdentity(id, host, countUsableSlots());
  }

  String createRequestId() {
    return id + "-" + requestCount.incrementAndGet();
  }

  int getSlotCount() {
    return slotCount;
  }

  void setSlotCount(int count) {
    slotCount = count;
  }

  /** Returns the number of slots that the campaigns' {@code max_instances} can keep busy. */
  int countUsableSlots() {
    return Math.min(slotCount, instructions.slotLimit());
  }

  void setDiskBytes(long byteCount) {
    diskBytes = byteCount;
  }

  boolean isStopping() {
    return isStopping;
  }

  void beginStopping() {
    isStopping = true;
  }

  boolean isFuzzing(String campaignId) {
    return instructions.fuzzingCampaignIds().contains(campaignId);
  }

  /** Returns the heartbeat interval, which the leader lengthens with the number of workers. */
  Duration getHeartbeatInterval() {
    return instructions.interval();
  }

  HeldTask holdTask(Task task) {
    HeldTask held = new HeldTask(task.taskId());
    tasks.put(task.taskId(), held);
    // An instruction can overtake the lease reply.
    endTasks();
    return held;
  }

  void forgetTask(long taskId) {
    tasks.remove(taskId);
  }

  List<Heartbeat.HeldTask> listProgress() {
    return tasks.values().stream().map(HeldTask::describeProgress).toList();
  }

  Heartbeat buildHeartbeat(int unsentSightingCount) {
    return new Heartbeat(
        getIdentity(), listProgress(), unsentSightingCount, diskBytes, getHeartbeatInterval());
  }

  void applyReply(HeartbeatReply reply) {
    instructions = reply;
    endTasks();
  }

  private void endTasks() {
    Stream.concat(instructions.droppedTaskIds().stream(), instructions.expiringTaskIds().stream())
        .map(tasks::get)
        .filter(Objects::nonNull)
        .forEach(HeldTask::requestEnd);
  }
}
