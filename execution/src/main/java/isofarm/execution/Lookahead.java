package isofarm.execution;

import static java.util.Objects.requireNonNull;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.BatchStep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a generator ahead of the target, so that its statements can be sent in batches. Each
 * statement is <em>assumed</em>: the generator is told {@code +OK} before the statement is sent.
 * The first one that the {@link ReplyPredictor} cannot predict ends the window and gets its real
 * reply.
 *
 * <p>If an assumed statement
 *
 * <ul>
 *   <li>fails, the rest of its transaction is skipped, and the generator gets the failure at its
 *       next statement in that transaction, if there is one;
 *   <li>blocks, the session's later statements wait in order, and the generator sees its next one
 *       as blocked;
 *   <li>pauses, it is resumed at once.
 * </ul>
 */
public final class Lookahead implements StatementSource {
  /** A round trip then costs each statement under 0.2 microseconds. */
  private static final int MAX_WINDOW_SIZE = 128;

  private static final Reply ROLLED_BACK = new Reply.Failure("ABORTED after an error");

  private static final class Entry {
    final Release release;
    final SessionView session;
    ReplyPredictor.@Nullable Context context;
    @Nullable IntConsumer indexConsumer;
    boolean isAssumed;

    /** Whether this disconnect is to cancel a lock wait, and so must not be held behind one. */
    boolean isCancellation;

    Entry(Release release, SessionView session) {
      this.release = release;
      this.session = session;
    }
  }

  private static final class SessionView {
    // The state that the generator sees.
    Verb plannedVerb = Verb.ROLLBACK;
    boolean hasYieldsOn;
    String pausePoint = "";
    boolean isAwaitingReply;

    // The state of the target.
    Verb releasedVerb = Verb.ROLLBACK;
    @Nullable Entry outstanding;

    /** The failure of an assumed statement, until its transaction has been skipped. */
    @Nullable Reply hiddenFailure;

    /** Whether the ROLLBACK after an assumed statement's error is still to complete. */
    boolean isRecovering;

    boolean hasHiddenWait() {
      return outstanding != null && outstanding.isAssumed;
    }
  }

  private final StatementSource source;
  private final boolean sendsBatches;
  private final ReplyPredictor predictor = new ReplyPredictor();
  private final List<SessionView> sessions = new ArrayList<>();
  private final Deque<Entry> window = new ArrayDeque<>();
  private final List<SessionView> restartedSessions = new ArrayList<>();
  private @Nullable IntConsumer pendingIndexConsumer;

  /** The context of the latest release, until its quiescence has trained it. */
  private ReplyPredictor.@Nullable Context releasedContext;

  private int releasedSession;
  private int expectedReplyCount;
  private int deviationCount;
  private int releaseCount;
  private int outstandingCount;

  /** The run is the same whether or not it {@code sendsBatches}. */
  public Lookahead(StatementSource source, boolean sendsBatches) {
    this.source = source;
    this.sendsBatches = sendsBatches;
  }

  /** Passes the step index of the generator's next release to {@code consumer}, once it has one. */
  public void resolveNextStepIndex(IntConsumer consumer) {
    pendingIndexConsumer =
        pendingIndexConsumer == null ? consumer : pendingIndexConsumer.andThen(consumer);
  }

  @Override
  public @Nullable Release chooseRelease() {
    if (releasedContext != null) {
      releasedContext.recordOutcome(expectedReplyCount == 0 || deviationCount > 0);
      releasedContext = null;
    }
    Entry entry = pollEntry();
    while (entry == null && fillWindow()) {
      entry = pollEntry();
    }
    if (entry == null) {
      return null;
    }
    releaseCount++;
    if (entry.release.isRequest()) {
      Verb verb = entry.release.request().verb();
      if (verb != Verb.RESUME) {
        entry.session.releasedVerb = verb;
      }
      entry.session.outstanding = entry;
      entry.session.hiddenFailure = null;
      outstandingCount++;
      releasedContext = entry.release.raced() ? null : entry.context;
      releasedSession = entry.release.session();
      expectedReplyCount = 0;
      deviationCount = 0;
    }
    return entry.release;
  }

  /** Removes and returns the first entry that can be released, and drops skipped ones before it. */
  private @Nullable Entry pollEntry() {
    for (Iterator<Entry> entries = window.iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.indexConsumer != null) {
        entry.indexConsumer.accept(releaseCount);
        entry.indexConsumer = null;
      }
      if (entry.session.hasHiddenWait() && !entry.isCancellation) {
        if (!entry.isAssumed) {
          source.acceptHeldRequest(entry.release.session());
        }
        continue;
      }
      entries.remove();
      if (!isSkipped(entry)) {
        return entry;
      } else if (entry.release.isRequest()) {
        source.acceptSkippedRequest(entry.release.request());
        if (!entry.isAssumed) {
          forwardReply(entry, requireNonNull(entry.session.hiddenFailure));
        }
      }
    }
    return null;
  }

  private static boolean isSkipped(Entry entry) {
    Reply failure = entry.session.hiddenFailure;
    return failure != null
        && (failure.equals(Reply.CLOSED)
            || (entry.release.isRequest()
                && BatchStep.continuesTransaction(entry.release.request().verb())));
  }

  /** Returns whether the generator had a release. */
  private boolean fillWindow() {
    for (int count = 0; count < MAX_WINDOW_SIZE; count++) {
      Release release = source.chooseRelease();
      if (release == null) {
        return count > 0;
      }
      Entry entry = new Entry(release, getSession(release.session()));
      entry.indexConsumer = pendingIndexConsumer;
      pendingIndexConsumer = null;
      window.add(entry);
      if (release.action() instanceof Action.Disconnect) {
        predictor.endTransaction(release.session());
        entry.isCancellation = entry.session.isAwaitingReply;
      }
      entry.isAssumed = release.isRequest() && predictSuccess(entry);
      if (!entry.isAssumed) {
        break;
      }
      forwardReply(entry, Reply.OK);
    }
    return true;
  }

  private boolean predictSuccess(Entry entry) {
    SessionView session = entry.session;
    Request request = entry.release.request();
    if (request.verb() != Verb.RESUME) {
      session.plannedVerb = request.verb();
    }
    session.isAwaitingReply = true;
    session.hasYieldsOn |= request.verb() == Verb.YIELDS;
    entry.context =
        predictor.addRequest(
            entry.release.session(),
            request,
            session.hasYieldsOn,
            session.pausePoint,
            outstandingCount > 0);
    if (session.hasHiddenWait() || isSkipped(entry)) {
      return false;
    }
    // The window has no earlier entry of a failed transaction, since it is filled only when
    // drained.
    session.hiddenFailure = null;
    return entry.context.isPredictable() && !entry.release.raced() && !source.needsReply();
  }

  @Override
  public boolean addPlannedSteps(List<BatchStep> steps) {
    if (!sendsBatches) {
      return false;
    }
    restartedSessions.clear();
    for (Entry entry : window) {
      Release release = entry.release;
      if (!release.isRequest() || release.raced() || entry.session.isRecovering) {
        break;
      }
      boolean isWaiting = entry.session.outstanding != null && release.session() != releasedSession;
      if (!isWaiting && (!isSkipped(entry) || restartedSessions.contains(entry.session))) {
        if (entry.session.hiddenFailure != null) {
          restartedSessions.add(entry.session);
        }
        steps.add(new BatchStep(release.session(), release.request()));
      }
    }
    return true;
  }

  @Override
  public void acceptReply(int sessionNumber, Reply reply) {
    SessionView session = sessions.get(sessionNumber);
    Entry entry = requireNonNull(session.outstanding);
    session.outstanding = null;
    outstandingCount--;
    boolean isPaused = Reply.isYield(reply);
    boolean isError = reply instanceof Reply.Failure && !Reply.isAborted(reply);
    if (sessionNumber != releasedSession || isPaused || isError) {
      deviationCount++;
    } else {
      expectedReplyCount++;
    }
    if (!entry.isAssumed) {
      forwardReply(entry, reply);
    } else if (isPaused) {
      addRepair(entry, Request.RESUME);
    } else if (Reply.isAborted(reply) || Reply.CLOSED.equals(reply)) {
      session.hiddenFailure = reply;
      session.isRecovering = false;
    } else if (session.isRecovering) {
      session.hiddenFailure = ROLLED_BACK;
      session.isRecovering = false;
    } else if (isError
        && session.releasedVerb != Verb.MAINTAIN
        && session.releasedVerb != Verb.ROLLBACK) {
      session.isRecovering = true;
      addRepair(entry, Request.ROLLBACK);
    }
  }

  private void addRepair(Entry cause, Request request) {
    Entry repair = new Entry(new Release(cause.release.session(), request), cause.session);
    repair.isAssumed = true;
    window.addFirst(repair);
  }

  private void forwardReply(Entry entry, Reply reply) {
    SessionView session = entry.session;
    session.isAwaitingReply = false;
    if (reply instanceof Reply.Status status && Reply.isYield(reply)) {
      session.pausePoint = status.text();
    } else if (reply instanceof Reply.Failure
        || session.plannedVerb == Verb.COMMIT
        || session.plannedVerb == Verb.ROLLBACK) {
      predictor.endTransaction(entry.release.session());
    }
    source.acceptReply(entry.release.session(), reply);
  }

  @Override
  public void acceptSlowDeadlock() {
    source.acceptSlowDeadlock();
  }

  private SessionView getSession(int number) {
    while (sessions.size() <= number) {
      sessions.add(new SessionView());
    }
    return sessions.get(number);
  }
}
