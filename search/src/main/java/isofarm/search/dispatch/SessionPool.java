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
