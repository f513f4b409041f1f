package isofarm.search.fault;

import static java.util.Objects.requireNonNull;

import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Reply;
import isofarm.target.SessionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the sessions of a workload over the nodes, and reconnects those that a kill closed. The
 * workload sees its own session numbers, and a kill as a lost connection.
 */
final class PlacedWorkload implements StatementSource {
  private static final class Placement {
    final int ownSession;
    final SessionState state = new SessionState();
    int session;
    boolean isOutstanding;

    Placement(int ownSession) {
      this.ownSession = ownSession;
    }
  }

  private final StatementSource workload;
  private final NodeSessions sessions;
  private final int nodeCount;
  private final Map<Integer, Placement> placementsByOwnSession = new TreeMap<>();
  private final Map<Integer, Placement> placementsBySession = new HashMap<>();

  /** The release that follows the connection of its session. */
  private @Nullable Release deferredRelease;

  PlacedWorkload(StatementSource workload, NodeSessions sessions, int nodeCount) {
    this.workload = workload;
    this.sessions = sessions;
    this.nodeCount = nodeCount;
  }

  @Override
  public @Nullable Release chooseRelease() {
    while (true) {
      Release release = deferredRelease != null ? deferredRelease : workload.chooseRelease();
      deferredRelease = null;
      if (release == null || release.session() == 0) {
        return release;
      }
      Placement placement =
          placementsByOwnSession.computeIfAbsent(release.session(), Placement::new);
      if (placement.session == 0) {
        deferredRelease = release;
        return connectSession(placement);
      }
      if (!release.isRequest()) {
        placementsByOwnSession.remove(release.session());
      }
      if (sessions.isOpen(placement.session)) {
        if (release.isRequest()) {
          placement.state.acceptRequest(release.request());
          placement.isOutstanding = true;
        }
        return new Release(placement.session, release.action(), release.raced());
      } else if (release.isRequest()) {
        acceptReply(placement.session, Reply.CLOSED);
      }
    }
  }

  private Release connectSession(Placement placement) {
    Release connect = sessions.connectSession(1 + placement.ownSession % nodeCount);
    placement.session = connect.session();
    placementsBySession.put(placement.session, placement);
    return connect;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    Placement placement = requireNonNull(placementsBySession.get(session));
    placement.isOutstanding = false;
    placement.state.acceptReply(reply);
    if (placement.state.isClosed()) {
      placementsByOwnSession.remove(placement.ownSession);
    }
    workload.acceptReply(placement.ownSession, reply);
  }

  @Override
  public void acceptSlowDeadlock() {
    workload.acceptSlowDeadlock();
  }

  /** Returns whether no statement is deferred, blocked or paused. */
  boolean isIdle() {
    return deferredRelease == null
        && placementsByOwnSession.values().stream()
            .noneMatch(each -> each.isOutstanding || each.state.isPaused());
  }

  /** Returns the connected sessions that may hold or await a lock. */
  List<Integer> listActiveSessions() {
    return placementsByOwnSession.values().stream()
        .filter(each -> each.isOutstanding || each.state.isPaused() || each.state.isInTransaction())
        .map(each -> each.session)
        .filter(sessions::isOpen)
        .toList();
  }
}
