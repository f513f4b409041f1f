package isofarm.coordinator.leader;

import static java.util.Objects.requireNonNull;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.RunningJob;
import isofarm.coordinator.queue.Slot;
import isofarm.coordinator.state.LeaseMonitor;
import isofarm.coordinator.state.StateView;
import isofarm.coordinator.state.WorkerInstructions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each worker's latest heartbeat until a tick logs the contact, and holds its reply until
 * there is a new instruction. Replies come from a view that the scheduler thread publishes, so a
 * heartbeat never waits for the state's lock.
 */
public final class Heartbeats {
  /** Bounds a tick's size. */
  private static final int MAX_HEARTBEATS_PER_TICK = 4_000;

  private final ReplicatedState state;
  private final WaitQueue<Heartbeat> polls;
  private final Map<String, Heartbeat> pending = new LinkedHashMap<>();
  private final Map<String, Heartbeat> latestHeartbeats = new ConcurrentHashMap<>();
  private final Map<String, HeartbeatReply> lastReplies = new ConcurrentHashMap<>();

  /** By worker id, the idle slots that have a job, until a reply names them. */
  private final Map<String, List<Integer>> readySlotIndexes = new ConcurrentHashMap<>();

  // Only the scheduler thread uses the next two fields.
  private LeaseMonitor monitor;
  private Map<String, List<Long>> droppedIds = Map.of();

  /**
   * By task id, the cluster time at which a run was told to end early. Only the scheduler thread
   * uses it.
   */
  private final Map<Long, Long> preemptionMillis = new HashMap<>();

  /** A leader publishes its first view before it accepts a request. */
  private volatile @Nullable WorkerInstructions instructions;

  Heartbeats(ReplicatedState state) {
    this.state = state;
    this.monitor = new LeaseMonitor(state.getTimeouts());
    this.polls = new WaitQueue<>(state.getClock());
  }

  public CompletableFuture<HeartbeatReply> acceptHeartbeat(Heartbeat heartbeat) {
    Inputs.validateWorker(heartbeat.worker());
    synchronized (this) {
      pending.put(heartbeat.worker().id(), heartbeat);
    }
    latestHeartbeats.put(heartbeat.worker().id(), heartbeat);
    HeartbeatReply current = getReply(heartbeat);
    Duration maxWait =
        isNew(heartbeat, current)
            ? Duration.ZERO
            : Collections.min(List.of(heartbeat.maxWait(), current.interval()));
    String workerId = heartbeat.worker().id();
    CompletableFuture<Boolean> wakeUp = polls.addWaiter(heartbeat, maxWait);
    if (!wakeUp.isDone() && readySlotIndexes.containsKey(workerId)) {
      deliverReadySlots();
    }
    return wakeUp.thenApply(
        unused -> {
          HeartbeatReply reply =
              requireNonNull(instructions)
                  .getReply(
                      workerId,
                      Objects.requireNonNullElse(readySlotIndexes.remove(workerId), List.of()));
          lastReplies.put(workerId, reply);
          return reply;
        });
  }

  /** Tells the workers of {@code runs} to end them. */
  void preemptRuns(List<RunningJob> runs) {
    if (runs.isEmpty()) {
      return;
    }
    long nowMillis = state.readLocal(StateView::getClusterMillis);
    Set<String> workerIds = new HashSet<>();
    for (RunningJob run : runs) {
      preemptionMillis.put(run.task().taskId(), nowMillis);
      workerIds.add(run.slot().worker().id());
    }
    publishInstructions();
    polls.wakeWaiters(heartbeat -> workerIds.contains(heartbeat.worker().id()));
  }

  /** Lets the next reply to the worker of {@code slot} name it. */
  void markReady(Slot slot) {
    readySlotIndexes.merge(
        slot.worker().id(),
        List.of(slot.index()),
        (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).distinct().toList());
  }

  /** Answers the polls of the workers that have a ready slot. */
  void deliverReadySlots() {
    if (!readySlotIndexes.isEmpty()) {
      polls.wakeWaiters(heartbeat -> readySlotIndexes.containsKey(heartbeat.worker().id()));
    }
  }

  void expirePolls() {
    polls.expireWaiters();
  }

  /** Gives every lease full timeouts for omissions and progress. */
  void startTerm() {
    monitor = new LeaseMonitor(state.getTimeouts());
  }

  /** Returns the revocations that the {@code heartbeats} of a committed tick call for. */
  List<Command> observeHeartbeats(List<Heartbeat> heartbeats) {
    return state.readLocal(view -> monitor.observeHeartbeats(view, heartbeats));
  }

  Map<Long, Long> getPreemptionMillis() {
    return Collections.unmodifiableMap(preemptionMillis);
  }

  /** Answers the polls for which the state has a new instruction, and forgets what has ended. */
  void deliverInstructions() {
    droppedIds =
        state.readLocal(
            view -> {
              preemptionMillis.keySet().removeIf(taskId -> !view.isLeased(taskId));
              latestHeartbeats.keySet().removeIf(id -> !view.isRegistered(id) && !isPending(id));
              return monitor.listDroppedIds(view, latestHeartbeats);
            });
    lastReplies.keySet().retainAll(latestHeartbeats.keySet());
    readySlotIndexes.keySet().retainAll(latestHeartbeats.keySet());
    publishInstructions();
    polls.wakeWaiters(heartbeat -> isNew(heartbeat, getReply(heartbeat)));
  }

  /** Commits {@code decisions}, and then tells the workers what those have changed. */
  CompletableFuture<Void> commitAndDeliver(List<Command> decisions) {
    CompletableFuture<Void> committed = state.submitCommands(decisions);
    return decisions.isEmpty() ? committed : committed.thenRun(this::deliverInstructions);
  }

  /** Ends every long poll. The next heartbeat of each worker is answered at once. */
  void answerAllPolls() {
    polls.wakeWaiters(heartbeat -> true);
    lastReplies.clear();
  }

  synchronized void removeWorker(String workerId) {
    pending.remove(workerId);
  }

  synchronized boolean isEmpty() {
    return pending.isEmpty();
  }

  synchronized List<Heartbeat> drainHeartbeats() {
    List<Heartbeat> batch = new ArrayList<>();
    Iterator<Heartbeat> heartbeats = pending.values().iterator();
    while (heartbeats.hasNext() && batch.size() < MAX_HEARTBEATS_PER_TICK) {
      batch.add(heartbeats.next());
      heartbeats.remove();
    }
    return batch;
  }

  private synchronized boolean isPending(String workerId) {
    return pending.containsKey(workerId);
  }

  private void publishInstructions() {
    instructions =
        state.readScheduling(
            policy -> policy.createInstructions(droppedIds, preemptionMillis.keySet()));
  }

  private HeartbeatReply getReply(Heartbeat heartbeat) {
    return requireNonNull(instructions).getReply(heartbeat.worker().id(), List.of());
  }

  private boolean isNew(Heartbeat heartbeat, HeartbeatReply reply) {
    HeartbeatReply last = lastReplies.get(heartbeat.worker().id());
    return last == null
        || readySlotIndexes.containsKey(heartbeat.worker().id())
        || !last.droppedTaskIds().containsAll(reply.droppedTaskIds())
        || !last.expiringTaskIds().containsAll(reply.expiringTaskIds())
        || !last.fuzzingCampaignIds().equals(reply.fuzzingCampaignIds())
        || last.slotLimit() != reply.slotLimit();
  }
}
