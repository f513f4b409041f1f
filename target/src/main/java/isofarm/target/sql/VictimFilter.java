package isofarm.target.sql;

import isofarm.history.step.Reply;
import isofarm.target.TargetClock;
import isofarm.target.sql.dialect.LockWait;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Removes the wait of a deadlock victim, which H2 lists until after its rollback has woken other
 * waiters. A session is taken for a victim if it has released a lock without replying. A statement
 * that H2 restarts does that too, so the assumption expires.
 */
final class VictimFilter {
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Map<Long, Long> holderIdsByWaiter = new HashMap<>();
  private final Map<Long, Long> deadlinesByVictim = new HashMap<>();
  private final TargetClock clock;

  VictimFilter(TargetClock clock) {
    this.clock = clock;
  }

  List<LockWait> filterWaits(List<LockWait> waits) {
    waits.forEach(wait -> holderIdsByWaiter.put(wait.waiterId(), wait.holderId()));
    long nowNanos = clock.getNanos();
    deadlinesByVictim.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos > 0);
    return waits.stream().filter(wait -> !deadlinesByVictim.containsKey(wait.waiterId())).toList();
  }

  void acceptReply(long sessionId, Reply reply, List<SqlSession> outstandingSessions) {
    deadlinesByVictim.remove(sessionId);
    Long holderId = holderIdsByWaiter.remove(sessionId);
    if (holderId != null
        && !(reply instanceof Reply.Failure)
        && outstandingSessions.stream().anyMatch(session -> session.sessionId == holderId)) {
      deadlinesByVictim.put(holderId, clock.getNanos() + REPLY_TIMEOUT_NANOS);
    }
  }
}
