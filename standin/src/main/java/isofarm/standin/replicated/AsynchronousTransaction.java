package isofarm.standin.replicated;

import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import org.jspecify.annotations.Nullable;

/** A transaction whose statements block until a callback supplies their replies. */
abstract class AsynchronousTransaction extends Transaction {
  final ReplicatedEngine engine;

  private boolean hasStartedStatement;
  private @Nullable Reply reply;

  AsynchronousTransaction(ReplicatedEngine engine, int sessionId) {
    super(sessionId, engine.getLockTable());
    this.engine = engine;
  }

  /** Starts {@code statement}, which must lead to one call of {@link #completeStatement}. */
  abstract void startStatement(Statement statement);

  @Override
  protected final Outcome executeActive(Statement statement) {
    Reply completedReply = reply;
    if (completedReply != null) {
      hasStartedStatement = false;
      reply = null;
      return completedReply;
    }
    if (!hasStartedStatement) {
      hasStartedStatement = true;
      startStatement(statement);
      engine.drainInbox();
    }
    return Outcome.Blocked.ON_LOCK;
  }

  /** Does nothing if the statement already has a reply, as it does after an abort. */
  final void completeStatement(Reply statementReply) {
    if (hasStartedStatement && reply == null) {
      reply = statementReply;
      lockTable.markRunnable(this);
    }
  }

  /** Completes the statement and ends the transaction. */
  final void completeTransaction(Reply statementReply) {
    completeStatement(statementReply);
    finishTransaction();
  }

  @Override
  protected final void discardWrites(String abortReason) {
    // The superclass replaces this reply with the abort.
    completeStatement(Reply.Line.OK);
  }

  @Override
  protected final void unregisterTransaction() {}
}
