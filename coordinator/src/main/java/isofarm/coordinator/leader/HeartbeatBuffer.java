package isofarm.coordinator.leader;

import isofarm.api.work.Heartbeat;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Each worker's latest heartbeat, until a tick carries it into the log. */
public final class HeartbeatBuffer {
  /** Bounds a tick's size: each heartbeat counts as ten tasks. */
  private static final int MAX_TASKS_PER_TICK = 40_000;

  private final Map<String, Heartbeat> pending = new LinkedHashMap<>();

  synchronized void addHeartbeat(Heartbeat heartbeat) {
    pending.put(
        heartbeat.worker().id(),
        new Heartbeat(
            heartbeat.worker(),
            heartbeat.tasks(),
            List.of(),
            heartbeat.spooledFindingCount(),
            heartbeat.diskBytes()));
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
}
