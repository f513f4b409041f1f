package isofarm.execution.replay;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.SessionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one session of a schedule, and the repairs that keep them valid when the target
 * answers differently from the recording.
 */
final class SessionScript {
  static final int NO_STEP = -1;

  /** From this length on, one chance abort in 200 statements disturbs every second replay. */
  private static final int MINIMUM_STEPS_FOR_RETRIES = 140;

  private static final int MAXIMUM_RETRY_COUNT = 3;

  private final List<Step> schedule;
  private final Deque<Integer> remainingIndexes = new ArrayDeque<>();

  private int session;
  private SessionState state = new SessionState();
  private boolean isOutstanding;
  private boolean needsYieldsOn;
  private int node = 1;
  private boolean isConnected;
  private boolean isNodeKilled;

  /** The schedule's latest step that was released or dropped. */
  private int currentIndex = NO_STEP;

  /** Whether the current transaction failed although its recording went on. */
  private boolean hasUnexpectedFailure;

  private int retriedBeginIndex = NO_STEP;
  private int retryCount;

  SessionScript(List<Step> schedule, int session) {
    this.schedule = schedule;
    this.session = session;
  }

  void addStep(int scheduleIndex) {
    remainingIndexes.add(scheduleIndex);
  }

  int getSession() {
    return session;
  }

  SessionState getState() {
    return state;
  }

  boolean isOutstanding() {
    return isOutstanding;
  }

  int getCurrentIndex() {
    return currentIndex;
  }

  /** Returns the schedule index of the next step, or {@link #NO_STEP}. */
  int getNextIndex() {
    return remainingIndexes.isEmpty() ? NO_STEP : remainingIndexes.getFirst();
  }

  /**
   * Returns whether the next step is a disconnect that cancelled the current statement in the
   * recording.
   */
  boolean isCancelledByNextStep() {
    return isDisconnectNext()
        && currentIndex != NO_STEP
        && schedule.get(currentIndex).reply().equals(Reply.CLOSED);
  }

  /** Returns whether step {@code index} is next, and the session is neither blocked nor paused. */
  boolean isReadyFor(int index) {
    return getNextIndex() == index && !isOutstanding && !state.isPaused();
  }

  private boolean isDisconnectNext() {
    return !remainingIndexes.isEmpty()
        && schedule.get(getNextIndex()).action() instanceof Action.Disconnect;
  }

  /** Returns null for {@link #NO_STEP} and for a step that is not a request. */
  private @Nullable Verb findVerb(int index) {
    return index != NO_STEP && schedule.get(index).action() instanceof Request request
        ? request.verb()
        : null;
  }

  /** Returns the request that brings the session to its recorded state right now, or null. */
  @Nullable Request findImmediateRepair() {
    if (!acceptsRepair() || currentIndex == NO_STEP || isDisconnectNext()) {
      return null;
    }
    Reply recordedReply = schedule.get(currentIndex).reply();
    Verb nextVerb = findVerb(getNextIndex());
    if (state.isPaused()) {
      return nextVerb != Verb.RESUME && !Reply.isYield(recordedReply) ? Request.RESUME : null;
    }
    if (!state.isInTransaction() || nextVerb == Verb.ROLLBACK) {
      return null;
    }
    // A transaction that the target aborted in the recording must not keep its locks now.
    boolean hasEndedInRecording =
        Reply.isAborted(recordedReply) || recordedReply.equals(Reply.CLOSED);
    return hasUnexpectedFailure || (hasEndedInRecording && !isTransactional(nextVerb))
        ? Request.ROLLBACK
        : null;
  }

  /** Returns the action that must precede the next step, or null. */
  @Nullable Action findPrecedingRepair() {
    Verb nextVerb = findVerb(getNextIndex());
    if (nextVerb != null && !isConnected && node != 1) {
      return new Action.Connect(node);

    } else if (nextVerb == null || nextVerb == Verb.RESUME || isNodeKilled) {
      return null;
    } else if (state.isPaused()) {
      return Request.RESUME;
    } else if (isTransactional(nextVerb)) {
      return null;
    } else if (state.isInTransaction() && nextVerb != Verb.YIELDS) {
      return Request.ROLLBACK;
    }
    return needsYieldsOn ? Request.YIELDS_ON : null;
  }

  /** Advances to the next step, and returns whether it can still run. */
  boolean advanceStep() {
    currentIndex = remainingIndexes.removeFirst();
    Verb verb = findVerb(currentIndex);
    if (verb == null) {
      return true;
    } else if (verb == Verb.RESUME) {
      return state.isPaused();
    } else if (verb == Verb.ROLLBACK) {
      return state.isInTransaction() || !hasUnexpectedFailure;
    } else if (isTransactional(verb)) {
      return state.isInTransaction() && !hasUnexpectedFailure;
    }
    hasUnexpectedFailure = false;
    return true;
  }

  private static boolean isTransactional(@Nullable Verb verb) {
    return verb != null && (verb.isOperation() || verb == Verb.COMMIT || verb == Verb.ROLLBACK);
  }

  /** A kill has already ended the transaction and the paused statement. */
  boolean acceptsRepair() {
    return !isOutstanding && !isNodeKilled;
  }

  /**
   * Returns whether the next step starts anew, and the recording had a connection for it that a
   * kill has closed now.
   */
  boolean needsNewConnection() {
    Verb nextVerb = findVerb(getNextIndex());
    return isNodeKilled
        && nextVerb != null
        && nextVerb != Verb.RESUME
        && !isTransactional(nextVerb)
        && !schedule.get(getNextIndex()).reply().equals(Reply.CLOSED);
  }

  /** Sets the node to which the session connects if it has no connect step. */
  void setDefaultNode(int defaultNode) {
    node = defaultNode;
  }

  void acceptConnect(int newNode) {
    node = isConnected ? node : newNode;
    isConnected = true;
  }

  void acceptKill(int killedNode) {
    isNodeKilled |= isConnected && node == killedNode;
  }

  void acceptRelease(Request request) {
    isConnected = true;
    isOutstanding = true;
    needsYieldsOn &= request.verb() != Verb.YIELDS;
    state.acceptRequest(request);
  }

  void acceptReply(Reply reply) {
    isOutstanding = false;
    state.acceptReply(reply);
    if (reply instanceof Reply.Failure && currentIndex != NO_STEP) {
      hasUnexpectedFailure |=
          !Traces.areEquivalentReplies(reply, schedule.get(currentIndex).reply());
    }
    if (Reply.isAborted(reply)
        && hasUnexpectedFailure
        && schedule.size() >= MINIMUM_STEPS_FOR_RETRIES) {
      retryBlindWriter();
    }
  }

  /**
   * Runs the aborted transaction again if it only writes and no other step interrupts it. Such
   * transactions build up the state of a long case, and their number matters.
   */
  private void retryBlindWriter() {
    int beginIndex = skipOwnWrites(currentIndex - 1, -1);
    int commitIndex = skipOwnWrites(currentIndex, 1);
    if (findOwnVerb(beginIndex) != Verb.BEGIN || findOwnVerb(commitIndex) != Verb.COMMIT) {
      return;
    }
    retryCount = beginIndex == retriedBeginIndex ? retryCount + 1 : 1;
    retriedBeginIndex = beginIndex;
    for (int index = currentIndex;
        index >= beginIndex && retryCount <= MAXIMUM_RETRY_COUNT;
        index--) {
      remainingIndexes.addFirst(index);
    }
  }

  private int skipOwnWrites(int startIndex, int direction) {
    int index = startIndex;
    for (Verb verb = findOwnVerb(index);
        verb != null && verb.isWrite();
        verb = findOwnVerb(index)) {
      index += direction;
    }
    return index;
  }

  /** Returns the verb of step {@code index} if it is this session's and was answered with OK. */
  private @Nullable Verb findOwnVerb(int index) {
    boolean isOwn =
        0 <= index
            && index < schedule.size()
            && schedule.get(index).session() == schedule.get(currentIndex).session()
            && schedule.get(index).reply().equals(Reply.OK);
    return isOwn ? findVerb(index) : null;
  }

  /** Continues on a new connection after the old one was lost. */
  void reconnectAs(int newSession) {
    session = newSession;
    isConnected = false;
    isNodeKilled = false;
    needsYieldsOn |= state.hasYieldsOn();
    state = new SessionState();
  }
}
