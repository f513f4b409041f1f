package isofarm.coordinator.leader;

import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.RunningJob;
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
import org.jspecify.annotations.Nullable;

/**
 * Keeps each worker's latest heartbeat until a tick carries it into the log, and holds its reply
 * until there is a new instruction. Replies come from a view that the scheduler thread publishes,
 * so a heartbeat never waits for the state's lock.
 */
public final class Heartbeats {
  /** Bounds a tick's size: each heartbeat counts as ten tasks. */
  private static final int MAX_TASKS_PER_TICK = 40_000;

  private final ReplicatedState state;
  private final WaitQueue<Heartbeat> polls;
  private final Map<String, Heartbeat> pending = new LinkedHashMap<>();
  private final Map<String, Heartbeat> latestHeartbeats = new ConcurrentHashMap<>();
  private final Map<String, HeartbeatReply> lastReplies = new ConcurrentHashMap<>();

  /**
   * By task id, the cluster time at which a run was told to end early. Only the scheduler thread
   * uses it.
   */
  private final Map<Long, Long> preemptionMillis = new HashMap<>();

  /** A leader publishes its first view before it accepts a request. */
  private volatile @Nullable WorkerInstructions instructions;

  Heartbeats(ReplicatedState state) {
    this.state = state;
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
    return polls
        .addWaiter(heartbeat, maxWait)
        .thenApply(
            unused -> {
              HeartbeatReply reply = getReply(heartbeat);
              lastReplies.put(heartbeat.worker().id(), reply);
              return reply;
            });
  }

  /** Tells the workers of {@code runs} to end them, and answers the polls that have timed out. */
  void preemptRuns(List<RunningJob> runs) {
    long nowMillis = state.readLocal(StateView::getClusterMillis);
    Set<String> workerIds = new HashSet<>();
    for (RunningJob run : runs) {
      preemptionMillis.put(run.task().taskId(), nowMillis);
      workerIds.add(run.slot().worker().id());
    }
    if (!runs.isEmpty()) {
      publishInstructions();
      polls.wakeWaiters(heartbeat -> workerIds.contains(heartbeat.worker().id()));
    }
    polls.expireWaiters();
  }

  Map<Long, Long> getPreemptionMillis() {
    return Collections.unmodifiableMap(preemptionMillis);
  }

  /** Answers the polls for which the state has a new instruction, and forgets what has ended. */
  void deliverInstructions() {
    state.readLocal(
        view -> {
          preemptionMillis.keySet().removeIf(taskId -> !view.isLeased(taskId));
          return latestHeartbeats.keySet().removeIf(id -> !view.isRegistered(id) && !isPending(id));
        });
    lastReplies.keySet().retainAll(latestHeartbeats.keySet());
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
    int taskCount = 0;
    while (heartbeats.hasNext() && taskCount < MAX_TASKS_PER_TICK) {
      Heartbeat heartbeat = heartbeats.next();
      heartbeats.remove();
      batch.add(heartbeat);
      taskCount += 10 + heartbeat.tasks().size();
    }
    return batch;
  }

  private synchronized boolean isPending(String workerId) {
    return pending.containsKey(workerId);
  }

  private void publishInstructions() {
    instructions =
        state.readScheduling(
            policy ->
                policy.createInstructions(latestHeartbeats.values(), preemptionMillis.keySet()));
  }

  private HeartbeatReply getReply(Heartbeat heartbeat) {
    return Objects.requireNonNull(instructions).getReply(heartbeat.worker().id());
  }

  private boolean isNew(Heartbeat heartbeat, HeartbeatReply reply) {
    HeartbeatReply last = lastReplies.get(heartbeat.worker().id());
    return last == null
        || !last.droppedTaskIds().containsAll(reply.droppedTaskIds())
        || !last.expiringTaskIds().containsAll(reply.expiringTaskIds())
        || !last.fuzzingCampaignIds().equals(reply.fuzzingCampaignIds())
        || last.slotLimit() != reply.slotLimit();
  }
}
