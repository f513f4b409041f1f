package isofarm.shim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.shim.server.Connection;
import isofarm.shim.server.Encodable;
import isofarm.shim.server.IntegerArray;
import isofarm.shim.server.Line;
import isofarm.shim.server.RequestHandler;
import isofarm.shim.server.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The sessions of a {@link Store}, and the requests that need no session thread. */
final class StoreService implements Service {
  /** The holder in a {@code WAITS} reply if the store names none; no session has this id. */
  static final int UNKNOWN_HOLDER = 0;

  private static final int MAX_POLL_COUNT = 8;
  private static final long POLL_INTERVAL_NANOS = 30_000;

  final Store store;
  final Set<Feature> features = EnumSet.noneOf(Feature.class);

  /** The sessions whose thread is alive. */
  final List<SessionThread> sessions = new CopyOnWriteArrayList<>();

  final AtomicLong statementCount = new AtomicLong();

  private int lastSessionId;

  StoreService(Store store) {
    this.store = store;
    features.addAll(store.listFeatures());
  }

  @Override
  public RequestHandler openSession(Connection connection) {
    return new SessionThread(this, ++lastSessionId, connection);
  }

  @Override
  public boolean supportsBatches() {
    return features.contains(Feature.BATCH);
  }

  /** Returns the reply to {@code command}, or null if it must run on the session's thread. */
  @Nullable Encodable answerQuery(Command command, int sessionId) {
    return switch (command) {
      case PING -> new Line(store.isReady() ? "+PONG" : "-ERR the store is starting");
      case SESSION -> new Line(":" + sessionId);
      case BUILD -> new Bulk(new String(store.getBuild().getBytes(UTF_8), ISO_8859_1));
      case FEATURES -> new BulkArray(features.stream().map(Feature::getProtocolName).toList());
      case TASKS -> new BulkArray(store.listTasks());
      case WAITS -> {
        awaitRunningStatements();
        yield new IntegerArray(listWaits());
      }
      default -> null;
    };
  }

  boolean hasPausedStatement() {
    return sessions.stream().anyMatch(SessionThread::isPaused);
  }

  /**
   * A client that finds a statement running sleeps for a millisecond, so it is better to wait here.
   */
  private void awaitRunningStatements() {
    int pollCount = 0;
    for (SessionThread session : sessions) {
      while (session.hasStatement() && !session.isBlocked() && pollCount++ < MAX_POLL_COUNT) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  @Override
  public List<Integer> listWaits() {
    sessions.forEach(SessionThread::repeatCancellation);
    List<SessionThread> waiters = new ArrayList<>(sessions);
    waiters.removeIf(session -> !session.isBlocked());
    if (waiters.size() > 1) {
      // A later session may have woken an earlier one just before it blocked itself.
      waiters.subList(0, waiters.size() - 1).removeIf(session -> !session.isBlocked());
    }
    // A waiter in BEGIN holds no lock, so it is in no deadlock.
    // This is a copy, because a lock timeout can end each of these transactions at any time.
    List<SessionThread> candidates =
        waiters.stream().filter(SessionThread::isInTransaction).toList();
    if (candidates.size() > 1
        && sessions.stream()
            .allMatch(session -> !session.isInTransaction() || waiters.contains(session))) {
      Collections.max(candidates, Comparator.comparingLong(SessionThread::getStatementNumber))
          .resolveDeadlock();
      waiters.removeIf(session -> !session.isBlocked());
    }
    List<Integer> sessionIds = new ArrayList<>();
    for (SessionThread waiter : waiters) {
      for (int holderId : waiter.listLockHolders()) {
        sessionIds.add(waiter.getSessionId());
        sessionIds.add(Math.max(holderId, UNKNOWN_HOLDER));
      }
    }
    return sessionIds;
  }
}
