package isofarm.search.dispatch;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.strategy.Task;
import isofarm.search.workload.Program;
import isofarm.search.workload.Statement;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The progress of one program, including the requests that the protocol adds to it. */
final class RunningProgram implements Task {
  private static final int NO_TRANSACTION = -1;

  final Program program;

  /** Null for a background program. */
  final @Nullable RunningStage stage;

  @Nullable Session session;

  private final List<Statement> statements;
  private final IntSupplier stepIndex;
  private int cursor;
  private double priority;
  private int wakeStep;
  private int beginStep = NO_TRANSACTION;

  /** The request that awaits a reply. */
  private @Nullable Request outstanding;

  /** The RESUME or ROLLBACK that must precede any further statement. */
  private @Nullable Request continuation;

  /** Whether the next statement has failed and its ROLLBACK has not completed. */
  private boolean isRecovering;

  RunningProgram(Program program, @Nullable RunningStage stage, IntSupplier stepIndex) {
    this.program = program;
    this.stage = stage;
    this.stepIndex = stepIndex;
    statements = program.statements();
    priority = stage == null ? Double.POSITIVE_INFINITY : 0;
  }

  @Override
  public Statement getNextStatement() {
    return statements.get(cursor);
  }

  @Override
  public int countRemainingStatements() {
    return statements.size() - cursor;
  }

  @Override
  public double getPriority() {
    return priority;
  }

  @Override
  public void setPriority(double newPriority) {
    priority = newPriority;
  }

  @Override
  public void suspendTask(int stepCount) {
    wakeStep = stepIndex.getAsInt() + stepCount;
  }

  Injector getInjector() {
    return stage == null ? Injector.NONE : stage.stage.injector();
  }

  int getWakeStep() {
    return wakeStep;
  }

  boolean isOutstanding() {
    return outstanding != null;
  }

  boolean hasContinuation() {
    return continuation != null;
  }

  boolean isRecovering() {
    return isRecovering;
  }

  boolean isInTransaction() {
    return beginStep != NO_TRANSACTION;
  }

  /** Returns the number of steps since the open transaction began. */
  int computeAge() {
    return stepIndex.getAsInt() - beginStep;
  }

  /** Returns the number of statements up to the end of the open or the next transaction. */
  int countTransactionStatements() {
    return findNextUnit() - cursor;
  }

  /** Returns the request to send on {@code assigned} and marks it outstanding. */
  Request releaseRequest(Session assigned) {
    session = assigned;
    if (assigned.isYielding && !assigned.hasSentYieldsOn) {
      assigned.hasSentYieldsOn = true;
      outstanding = Request.YIELDS_ON;
    } else {
      outstanding = continuation != null ? continuation : getNextStatement().request();
    }
    if (outstanding.verb() == Verb.BEGIN) {
      beginStep = stepIndex.getAsInt();
    }
    return outstanding;
  }

  /** Returns whether {@code reply} completed the next statement, so that the cursor advanced. */
  boolean acceptReply(Reply reply) {
    Request answered = outstanding;
    outstanding = null;
    continuation = null;
    if (Request.YIELDS_ON.equals(answered) && !reply.equals(Reply.CLOSED)) {
      return false;
    }
    if (Reply.isYield(reply)) {
      continuation = Request.RESUME;
      return false;
    }
    Verb verb = getNextStatement().request().verb();
    boolean hasFailed = isRecovering || reply instanceof Reply.Failure;
    if (!isRecovering && needsRollback(verb, reply)) {
      isRecovering = true;
      continuation = Request.ROLLBACK;
      return false;
    }
    isRecovering = false;
    cursor = hasFailed ? findNextUnit() : cursor + 1;
    if (hasFailed || verb == Verb.COMMIT || verb == Verb.ROLLBACK) {
      beginStep = NO_TRANSACTION;
    }
    if (countRemainingStatements() > 0) {
      suspendTask(getNextStatement().sleepSteps());
    }
    return true;
  }

  private static boolean needsRollback(Verb verb, Reply reply) {
    return reply instanceof Reply.Failure
        && !Reply.isAborted(reply)
        && !reply.equals(Reply.CLOSED)
        && verb != Verb.MAINTAIN
        && verb != Verb.ROLLBACK;
  }

  /** Returns the index of the next BEGIN or MAINTAIN after the cursor, or the program's length. */
  private int findNextUnit() {
    int index = cursor + 1;
    while (index < statements.size()) {
      Verb verb = statements.get(index).request().verb();
      if (verb == Verb.BEGIN || verb == Verb.MAINTAIN) {
        break;
      }
      index++;
    }
    return index;
  }
}
