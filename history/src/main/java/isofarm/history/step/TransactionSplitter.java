package isofarm.history.step;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows each session through the protocol's state machine. Wherever the protocol leaves the
 * effect of a statement open, the transaction's outcome is {@link Outcome#UNKNOWN}.
 */
final class TransactionSplitter {
  private static final int NO_STEP = -1;

  private final List<Step> steps;
  private final int[] transactionIndexOfStep;
  private final int[] statementStartOfStep;
  private final List<Builder> builders = new ArrayList<>();
  private final DeferredKills deferredKills = new DeferredKills();
  private final FaultLog faults = new FaultLog();
  private final Int2ObjectOpenHashMap<Session> sessions = new Int2ObjectOpenHashMap<>();

  private static final class Session {
    @Nullable Builder lastTransaction;
    int pausedStepIndex = NO_STEP;
    int node = 1;
  }

  private static final class Builder {
    final int index;
    final int session;
    final IntArrayList stepIndexes = new IntArrayList();
    final IntArrayList operationIndexPairs = new IntArrayList();
    Outcome outcome = Outcome.ABORTED;
    boolean isOpen = true;

    /** After a failed statement, {@code +OK} to COMMIT does not say which writes took effect. */
    boolean hasFailedStatement;

    /** Whether a disconnect or a kill ended the connection, so that no later COMMIT arrives. */
    boolean isDisconnected;

    @Nullable SavepointStack savepoints;

    int endIndex;

    Builder(int index, int session) {
      this.index = index;
      this.session = session;
    }

    void close(Outcome finalOutcome) {
      outcome = finalOutcome;
      isOpen = false;
    }

    /** Returns false if {@code request} is a ROLLBACKTO that names no savepoint. */
    boolean applySavepointCommand(Request request) {
      savepoints = savepoints == null ? new SavepointStack() : savepoints;
      if (request.verb() == Verb.SAVEPOINT) {
        savepoints.addSavepoint(request.first(), 0);
      }
      return savepoints.rollBackTo(request.first()) != SavepointStack.NOT_FOUND;
    }

    Transaction build(List<Step> steps) {
      stepIndexes.trim();
      return new Transaction(
          stepIndexes.getInt(0),
          session,
          stepIndexes,
          new StatementList(steps, operationIndexPairs.toIntArray()),
          outcome,
          endIndex);
    }
  }

  TransactionSplitter(List<Step> steps) {
    this.steps = steps;
    transactionIndexOfStep = new int[steps.size()];
    statementStartOfStep = new int[steps.size()];
    Arrays.fill(transactionIndexOfStep, -1);
  }

  Transactions splitSteps() {
    for (int index = 0; index < steps.size(); index++) {
      acceptStep(index, steps.get(index));
    }
    sessions.values().forEach(this::cancelPausedStatement);
    List<Transaction> transactions = new ArrayList<>(builders.size());
    for (Builder builder : builders) {
      transactions.add(builder.build(steps));
    }
    return new Transactions(
        steps,
        Collections.unmodifiableList(transactions),
        transactionIndexOfStep,
        statementStartOfStep,
        faults);
  }

  private void acceptStep(int index, Step step) {
    if (!step.isRequest()) {
      faults.recordAction(index, step);
      acceptAction(step);
      // A paused commit may keep later commits invisible for any time.
      if (step.action() instanceof Action.Quiesce period
          && sessions.values().stream().allMatch(each -> each.pausedStepIndex == NO_STEP)) {
        faults.recordQuietPeriod(index, period);
      }
      statementStartOfStep[index] = index;
      return;
    }
    Session session = getSession(step);
    int start = index;
    Builder owner;
    if (step.request().verb() == Verb.RESUME && session.pausedStepIndex != NO_STEP) {
      start = session.pausedStepIndex;
      owner = findOwner(start);
    } else {
      cancelPausedStatement(session);
      owner = chooseOwner(session, step);
    }
    statementStartOfStep[index] = start;
    boolean isPaused = Reply.isYield(step.reply());
    session.pausedStepIndex = isPaused ? start : NO_STEP;
    if (owner == null) {
      return;
    }
    transactionIndexOfStep[index] = owner.index;
    owner.stepIndexes.add(index);
    boolean isReplyInPrefix = step.delay() < steps.size() - index;
    owner.endIndex =
        Math.max(owner.endIndex, isReplyInPrefix ? index + step.delay() : steps.size() - 1);
    if (!isPaused) {
      finishStatement(owner, start, index, isReplyInPrefix ? step.reply() : Reply.CLOSED);
    }
  }

  private Session getSession(Step step) {
    return sessions.computeIfAbsent(step.session(), unused -> new Session());
  }

  private void acceptAction(Step step) {
    if (step.action() instanceof Action.Connect connect) {
      getSession(step).node = connect.node();
    } else if (step.action() instanceof Action.Disconnect) {
      disconnectSession(getSession(step));
    } else if (step.action() instanceof Action.NodeAction action
        && deferredKills.recordAction(action)) {
      sessions.values().stream()
          .filter(session -> session.node == action.node())
          .forEach(this::disconnectSession);
    }
  }

  private void disconnectSession(Session session) {
    cancelPausedStatement(session);
    if (session.lastTransaction != null) {
      session.lastTransaction.isDisconnected = true;
    }
  }

  private @Nullable Builder findOwner(int stepIndex) {
    int index = transactionIndexOfStep[stepIndex];
    return index < 0 ? null : builders.get(index);
  }

  private @Nullable Builder chooseOwner(Session session, Step step) {
    Verb verb = step.request().verb();
    Builder last = session.lastTransaction;
    boolean isOpen = last != null && last.isOpen;
    if (verb == Verb.MAINTAIN || verb == Verb.YIELDS || verb == Verb.RESUME) {
      return null;
    }
    if (verb == Verb.BEGIN) {
      if (last != null && last.isOpen) {
        if (step.reply() instanceof Reply.Failure) {
          return last;
        }
        last.close(Outcome.UNKNOWN);
      }
      return openTransaction(session, step);
    }
    if (!isOpen && verb.isOperation() && (last == null || !isRefusal(step.reply()))) {
      // A target that accepts a statement outside a transaction may have committed it.
      Builder implicit = openTransaction(session, step);
      implicit.close(isRefusal(step.reply()) ? Outcome.ABORTED : Outcome.UNKNOWN);
      return implicit;
    }
    return last;
  }

  private static boolean isRefusal(Reply reply) {
    return reply instanceof Reply.Failure && !reply.equals(Reply.CLOSED);
  }

  private Builder openTransaction(Session session, Step step) {
    Builder builder = new Builder(builders.size(), step.session());
    builders.add(builder);
    session.lastTransaction = builder;
    return builder;
  }

  private void cancelPausedStatement(Session session) {
    int start = session.pausedStepIndex;
    Builder owner = start == NO_STEP ? null : findOwner(start);
    if (owner != null) {
      int lastIndex = owner.stepIndexes.getInt(owner.stepIndexes.size() - 1);
      finishStatement(owner, start, lastIndex, Reply.CLOSED);
    }
    session.pausedStepIndex = NO_STEP;
  }

  private void finishStatement(Builder owner, int start, int replyIndex, Reply reply) {
    Request request = steps.get(start).request();
    Verb verb = request.verb();
    // A statement that was refused after the end of a transaction is not one of its operations.
    if (verb.isOperation() && (owner.isOpen || start == owner.stepIndexes.getInt(0))) {
      owner.operationIndexPairs.add(start);
      owner.operationIndexPairs.add(reply.equals(Reply.CLOSED) ? ~replyIndex : replyIndex);
    }
    if (!owner.isOpen) {
      return;
    }
    if (Reply.isAborted(reply) || (verb == Verb.ROLLBACK && !(reply instanceof Reply.Failure))) {
      owner.close(Outcome.ABORTED);
    } else if (verb == Verb.COMMIT && owner.isDisconnected && reply.equals(Reply.CLOSED)) {
      owner.close(Outcome.ABORTED);
    } else if (verb == Verb.COMMIT) {
      boolean isCommitted = reply.equals(Reply.OK) && !owner.hasFailedStatement;
      owner.close(isCommitted ? Outcome.COMMITTED : Outcome.UNKNOWN);
    } else if (verb == Verb.BEGIN && start == owner.stepIndexes.getInt(0) && isRefusal(reply)) {
      owner.close(Outcome.ABORTED);
    } else if (!isExpectedReply(verb, reply)
        || (verb.namesSavepoint() && !owner.applySavepointCommand(request))) {
      owner.hasFailedStatement = true;
    }
  }

  private static boolean isExpectedReply(Verb verb, Reply reply) {
    return switch (verb) {
      case GET, GETFORUPDATE -> reply instanceof Reply.Value || reply instanceof Reply.Nil;
      case PUTIF -> reply.equals(Reply.MATCHED) || reply.equals(Reply.MISMATCHED);
      case SCAN -> reply instanceof Reply.Rows rows && rows.keysAndValues().size() % 2 == 0;
      default -> !(reply instanceof Reply.Failure);
    };
  }
}
