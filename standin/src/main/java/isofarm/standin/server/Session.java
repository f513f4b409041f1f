package isofarm.standin.server;

import static java.util.Objects.requireNonNull;

import isofarm.shim.Command;
import isofarm.shim.server.RequestHandler;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.Outcome;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Statement;
import isofarm.standin.engine.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The protocol state machine of one connection. */
public final class Session implements RequestHandler {
  private final Database database;
  private final int sessionId;
  private final ReplySink replySink;
  private boolean yieldsEnabled;
  private @Nullable Transaction transaction;

  /** The statement that is blocked or paused. */
  private @Nullable Statement statement;

  Session(Database database, int sessionId, ReplySink replySink) {
    this.database = database;
    this.sessionId = sessionId;
    this.replySink = replySink;
  }

  @Nullable Transaction getTransaction() {
    return transaction;
  }

  @Override
  public int getSessionId() {
    return sessionId;
  }

  @Override
  public void handleRequest(List<String> request) {
    database.countRequest();
    Command command;
    try {
      command = Command.parseRequest(request, database.features, statement != null);
    } catch (IllegalArgumentException e) {
      sendError(String.valueOf(e.getMessage()));
      return;
    }
    Statement.Kind statementKind = findStatementKind(command);
    if (command == Command.RESUME) {
      continueStatement();
    } else if (command == Command.BEGIN) {
      replySink.sendReply(beginTransaction(request.get(1), Command.declaresReadOnly(request)));
    } else if (command == Command.RESET) {
      removeAllKeys();
    } else if (statementKind != null) {
      startStatement(statementKind, request);
    } else {
      replySink.sendReply(executeControlCommand(command, getArgument(request, 1)));
    }
    database.continueRunnableStatements();
  }

  /** Returns null unless {@code command} executes inside a transaction. */
  static Statement.@Nullable Kind findStatementKind(Command command) {
    return switch (command) {
      case GET -> Statement.Kind.GET;
      case PUT -> Statement.Kind.PUT;
      case APPEND -> Statement.Kind.APPEND;
      case DELETE -> Statement.Kind.DELETE;
      case SCAN -> Statement.Kind.SCAN;
      case DELETERANGE -> Statement.Kind.DELETE_RANGE;
      case PUTIF -> Statement.Kind.PUT_IF;
      case SAVEPOINT -> Statement.Kind.SAVEPOINT;
      case ROLLBACKTO -> Statement.Kind.ROLLBACK_TO;
      case GETFORUPDATE -> Statement.Kind.GET_FOR_UPDATE;
      case COMMIT -> Statement.Kind.COMMIT;
      case ROLLBACK -> Statement.Kind.ROLLBACK;
      default -> null;
    };
  }

  private static String getArgument(List<String> request, int index) {
    return index < request.size() ? request.get(index) : "";
  }

  private void sendError(String reason) {
    replySink.sendReply(Reply.Line.ofError(reason));
  }

  private Reply executeControlCommand(Command command, String argument) {
    return switch (command) {
      case PING ->
          database.engine.isReady() ? new Reply.Line("+PONG") : Reply.Line.ofError("starting");
      case BUILD -> new Reply.Bulk(database.buildIdentifier);
      case FEATURES -> database.listFeatures();
      case SESSION -> Reply.Line.ofInteger(sessionId);
      case WAITS -> Reply.Array.ofIntegers(database.listWaits());
      case TASKS -> Reply.Array.ofStrings(database.engine.getTaskNames());
      case MAINTAIN ->
          transaction == null
              ? database.runTask(argument)
              : Reply.Line.ofError("MAINTAIN inside a transaction");
      case YIELDS -> enableYields();
      default -> throw new IllegalArgumentException("not a control command: " + command);
    };
  }

  private Reply beginTransaction(String levelName, boolean isReadOnly) {
    if (transaction != null) {
      return Reply.Line.ofError("BEGIN inside a transaction");
    }
    IsolationLevel level = IsolationLevel.findByName(levelName);
    if (level == null || !database.engineKind.supportsLevel(level)) {
      return Reply.Line.ofError(
          "the "
              + database.engineKind.getOptionName()
              + " engine does not support isolation level '"
              + levelName
              + "'");
    }
    transaction = database.engine.beginTransaction(sessionId, level);
    if (isReadOnly) {
      transaction.declareReadOnly();
    }
    return Reply.Line.OK;
  }

  private void removeAllKeys() {
    Reply refusal = database.removeAllKeys();
    Transaction reset = refusal == null ? database.engine.beginRemoteReset(sessionId) : null;
    if (reset == null) {
      replySink.sendReply(refusal == null ? Reply.Line.OK : refusal);
    } else {
      transaction = reset;
      startStatement(Statement.Kind.COMMIT, List.of());
    }
  }

  private Reply enableYields() {
    yieldsEnabled = true;
    return Reply.Line.OK;
  }

  private void startStatement(Statement.Kind kind, List<String> request) {
    if (transaction != null) {
      statement = Statement.fromRequest(kind, request, yieldsEnabled);
      continueStatement();
    } else if (kind == Statement.Kind.ROLLBACK) {
      replySink.sendReply(Reply.Line.OK);
    } else {
      sendError(request.get(0) + " outside a transaction");
    }
  }

  /** Executes the current statement, and replies unless it blocks. */
  void continueStatement() {
    Transaction current = requireNonNull(transaction);
    Outcome outcome = current.executeStatement(requireNonNull(statement));
    if (outcome instanceof Reply reply) {
      statement = null;
      if (current.isFinished()) {
        transaction = null;
      }
      replySink.sendReply(reply);
    } else if (outcome instanceof Outcome.Paused paused) {
      replySink.sendReply(new Reply.Line("+YIELD " + paused.point().getProtocolName()));
    }
  }

  /**
   * Aborts the open transaction, if any. Its outstanding or next statement reports {@code reason}.
   */
  public void abortTransaction(String reason) {
    if (transaction != null) {
      transaction.abortTransaction(reason);
      database.continueRunnableStatements();
    }
  }

  @Override
  public void closeSession() {
    database.removeSession(sessionId);
    if (transaction != null && transaction.isPastCommitPoint()) {
      transaction.executeStatement(new Statement(Statement.Kind.COMMIT, "", "", false));
    }
    abortTransaction("connection closed");
  }
}
