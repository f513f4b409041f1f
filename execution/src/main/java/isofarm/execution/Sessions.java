package isofarm.execution;

import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.Driver;
import isofarm.target.ReplyConsumer;
import isofarm.target.SessionState;
import isofarm.target.TargetClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The sessions of a run: sends their requests and collects their replies. */
final class Sessions implements ReplyConsumer {
  private final Driver driver;
  private final TargetClock clock;
  private final StatementValidator validator;

  /** Indexed by session number. */
  private final List<Session> sessions = new ArrayList<>();

  /** In release order. */
  private final List<Session> outstanding = new ArrayList<>();

  /** The sessions with an unrecorded reply, in session order. */
  private final List<Session> answered = new ArrayList<>();

  private boolean isLatestReleaseBatched;

  Sessions(Driver driver) {
    this.driver = driver;
    clock = driver.getClock();
    validator = new StatementValidator(driver.getInfo());
  }

  /** Reads the target time. */
  long getNanos() {
    return clock.getNanos();
  }

  Session getSession(int number) {
    while (sessions.size() <= number) {
      sessions.add(new Session(sessions.size()));
    }
    return sessions.get(number);
  }

  List<Session> getOutstanding() {
    return outstanding;
  }

  List<Session> getAnswered() {
    return answered;
  }

  List<Session> listActive() {
    return sessions.stream().filter(Session::isActive).toList();
  }

  /** Returns whether a session other than {@code waiter} could be holding what it waits for. */
  boolean hasPossibleHolder(Session waiter) {
    for (Session session : sessions) {
      if (session != waiter && session.isActive()) {
        return true;
      }
    }
    return false;
  }

  /** Counts the sessions whose transactions the target may still hold. */
  long countActiveOrClosed() {
    return sessions.stream().filter(each -> each.isActive() || each.state.isClosed()).count();
  }

  int getHighestNumber() {
    return sessions.size() - 1;
  }

  /** Returns how long a statement that waits for no lock may take now. */
  Duration computeTimeout() {
    return SessionState.scaleTimeout(
        driver.getStatementTimeout(), sessions.stream().map(session -> session.state));
  }

  boolean hasActiveSession() {
    return sessions.stream().anyMatch(Session::isActive);
  }

  /** Makes {@code release} outstanding, and sends it unless a batch has done so. */
  void startRelease(Release release, int stepIndex, boolean isSent) throws InterruptedException {
    Session session = getSession(release.session());
    if (session.isOutstanding || session.reply != null || session.state.isClosed()) {
      throw new IllegalStateException(
          "session " + session.number + " is busy or closed and cannot take " + release.request());
    }
    session.stepIndex = stepIndex;
    session.isRequestValid = validator.isValid(session, release.request());
    session.request = release.request();
    if (session.request.verb() != Verb.RESUME) {
      session.statement = session.request;
    }
    session.isRaced = release.raced();
    session.releaseNanos = clock.getNanos();
    if (!session.state.isInTransaction()) {
      session.beginNanos = session.releaseNanos;
    }
    isLatestReleaseBatched = isSent;
    if (!isSent) {
      driver.sendRequest(session.number, release.request());
    }
    session.isOutstanding = true;
    session.state.acceptRequest(release.request());
    outstanding.add(session);
  }

  boolean isLatestReleaseBatched() {
    return isLatestReleaseBatched;
  }

  /** Collects replies, waiting up to {@code timeoutNanos}, and returns whether there was one. */
  boolean pollReplies(long timeoutNanos) throws InterruptedException {
    return driver.pollReplies(timeoutNanos, this);
  }

  /** Closes the connection of {@code session}, which cancels its outstanding statement, if any. */
  void closeSession(Session session) throws InterruptedException {
    session.isClosedByClient = true;
    driver.closeSession(session.number);
    if (session.isOutstanding) {
      acceptReply(session.number, Reply.CLOSED);
    } else {
      session.state.acceptReply(Reply.CLOSED);
    }
  }

  /** Closes the connection as the target could: the source learns of it from the next reply. */
  void dropConnection(Session session) throws InterruptedException {
    if (session.isOutstanding) {
      closeSession(session);
    } else {
      session.isClosedByClient = true;
      driver.closeSession(session.number);
    }
  }

  @Override
  public void acceptReply(int number, Reply reply) {
    Session session = sessions.get(number);
    session.reply = reply;
    session.isOutstanding = false;
    session.state.acceptReply(reply);
    Verb verb = session.state.getStatementVerb();
    // A driver may answer BEGIN without its server.
    if (!session.state.isClosed() && (verb != Verb.BEGIN || session.idleStartNanos == 0)) {
      session.idleStartNanos = session.releaseNanos;
    }
    session.needsRollback =
        reply instanceof Reply.Failure error
            ? !ErrorReplyLog.isTransactionOutcome(verb, error)
            : session.needsRollback && verb.isOperation();
    outstanding.remove(outstanding.lastIndexOf(session));
    int index = answered.size();
    while (index > 0 && answered.get(index - 1).number > number) {
      index--;
    }
    answered.add(index, session);
  }
}
