package isofarm.coordinator.state;

import isofarm.api.work.HeartbeatReply;
import java.util.Map;

/**
 * An immutable view of what the leader tells each worker. A lease never restarts, so a stale view
 * cannot drop a valid task.
 *
 * @param commonReply the reply to a worker that has no task to drop or to end
 */
public record WorkerInstructions(
    HeartbeatReply commonReply, Map<String, HeartbeatReply> repliesByWorkerId) {
  public HeartbeatReply getReply(String workerId) {
    return repliesByWorkerId.getOrDefault(workerId, commonReply);
  }
}
