package isofarm.search.dispatch;

import isofarm.execution.Release;
import isofarm.history.step.Reply;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs programs on a pool of sessions, one statement at a time, in the caller's order. */
public final class ProgramRunner {
  /** The progress of one program. */
  public final class Cursor {
    private final RunningProgram task;

    private Cursor(Program program) {
      task = new RunningProgram(program, null, () -> 0);
    }

    public int countRemainingStatements() {
      return task.countRemainingStatements();
    }

    /** Returns null if the program is finished, is blocked, or has no session. */
    public @Nullable Release releaseStatement() {
      Session session = task.session;
      if (task.isOutstanding()
          || task.countRemainingStatements() == 0
          || (session == null && sessions.countIdleSessions() == 0)) {
        return null;
      } else if (session == null) {
        session = sessions.acquireSession(false, false);
        cursorsBySession.put(session.number, this);
        openCursors.add(this);
      }
      return new Release(session.number, task.releaseRequest(session));
    }
  }

  private final SessionPool sessions;
  private final Map<Integer, Cursor> cursorsBySession = new HashMap<>();
  private final List<Cursor> openCursors = new ArrayList<>();

  public ProgramRunner(int sessionCount, SeededRandom random) {
    sessions = new SessionPool(sessionCount, random);
  }

  public Cursor createCursor(Program program) {
    return new Cursor(program);
  }

  /** Returns the programs that have a session, in the order of their starts. */
  public List<Cursor> listOpenCursors() {
    return List.copyOf(openCursors);
  }

  public void acceptReply(int sessionNumber, Reply reply) {
    Cursor cursor = Objects.requireNonNull(cursorsBySession.get(sessionNumber));
    Session session = Objects.requireNonNull(cursor.task.session);
    var unused = cursor.task.acceptReply(reply);
    if (reply.equals(Reply.CLOSED)) {
      sessions.replaceSession(session);
    } else if (cursor.countRemainingStatements() == 0) {
      sessions.releaseSession(session);
    } else {
      return;
    }
    cursor.task.session = null;
    cursorsBySession.remove(sessionNumber);
    openCursors.remove(cursor);
  }

  /** Replaces every session after a kill, which has ended the open transactions. */
  public void replaceSessions() {
    List<Session> idleSessions = new ArrayList<>();
    while (sessions.countIdleSessions() > 0) {
      idleSessions.add(sessions.acquireSession(false, true));
    }
    idleSessions.forEach(sessions::replaceSession);
    for (Cursor cursor : listOpenCursors()) {
      if (!cursor.task.isOutstanding()) {
        acceptReply(Objects.requireNonNull(cursor.task.session).number, Reply.CLOSED);
      }
    }
  }
}
