package isofarm.search.dispatch;

import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The idle sessions. Each pause point costs a RESUME, so some sessions never enable them and serve
 * the programs that do not ask to pause.
 */
final class SessionPool {
  private final SeededRandom random;

  /** The most recently used session is last. */
  private final List<Session> idleSessions = new ArrayList<>();

  /** The extra sessions that are connected but not in use. */
  private final List<Session> reserve = new ArrayList<>();

  private int extraCount;
  private int lastNumber;
  private int yieldingQuota;

  SessionPool(int sessionCount, SeededRandom random) {
    this.random = random;
    for (int number = sessionCount; number > 0; number--) {
      idleSessions.add(new Session(number));
    }
    lastNumber = sessionCount;
    yieldingQuota = sessionCount / 2;
  }

  int countIdleSessions() {
    return idleSessions.size();
  }

  /**
   * Adds or withdraws idle sessions towards {@code count} extra ones, and leaves {@code
   * minimumIdle}.
   */
  void adjustExtraSessions(int count, int minimumIdle) {
    for (; extraCount < count; extraCount++) {
      idleSessions.add(
          0, reserve.isEmpty() ? new Session(++lastNumber) : reserve.remove(reserve.size() - 1));
    }
    for (; extraCount > count && idleSessions.size() > minimumIdle; extraCount--) {
      reserve.add(idleSessions.remove(0));
    }
  }

  /** Takes an idle session, of the requested kind if possible. */
  Session acquireSession(boolean yielding, boolean mostRecent) {
    int idleCount = idleSessions.size();
    int startIndex = mostRecent ? idleCount - 1 : random.drawIndex(idleCount);
    for (int offset = 0; offset < idleCount; offset++) {
      int index = Math.floorMod(startIndex - offset, idleCount);
      if (idleSessions.get(index).isYielding == yielding) {
        return idleSessions.remove(index);
      }
    }
    Session session = idleSessions.remove(startIndex);
    if (yielding && yieldingQuota > 0) {
      yieldingQuota--;
      session.isYielding = true;
    }
    return session;
  }

  void releaseSession(Session session) {
    idleSessions.add(session);
  }

  /** Replaces a session whose connection was lost with one that has a new number. */
  void replaceSession(Session session) {
    if (session.isYielding) {
      yieldingQuota++;
    }
    idleSessions.add(new Session(++lastNumber));
  }
}
