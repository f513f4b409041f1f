package isofarm.standin.server;

import static java.util.Objects.requireNonNull;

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
  public void handleRequest(List<String> request) {
    database.countRequest();
    Command command = Command.findByName(request.get(0));
    if (command == null
        || (command.feature != null && !database.features.contains(command.feature))) {
      sendError("unknown command '" + request.get(0) + "'");
    } else if (request.size() - 1 != command.argumentCount && !declaresReadOnly(command, request)) {
      sendError(
          command + " takes " + command.argumentCount + " arguments, not " + (request.size() - 1));
    } else if ((statement != null) != (command == Command.RESUME)) {
      sendError(
          statement != null
              ? "only RESUME is valid while a statement is paused"
              : "no statement is paused");
    } else if (command == Command.RESUME) {
      continueStatement();
    } else if (command == Command.BEGIN) {
      replySink.sendReply(beginTransaction(request.get(1), declaresReadOnly(command, request)));
    } else if (command == Command.RESET) {
      removeAllKeys();
    } else if (command.statementKind != null) {
      startStatement(command.statementKind, request);
    } else {
      replySink.sendReply(executeControlCommand(command, getArgument(request, 1)));
    }
    database.continueRunnableStatements();
  }

  private boolean declaresReadOnly(Command command, List<String> request) {
    return command == Command.BEGIN
        && request.size() == 3
        && database.features.contains(Feature.READ_ONLY)
        && request.get(2).equalsIgnoreCase(Feature.READ_ONLY.getProtocolName());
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
      case WAITS -> database.listWaits();
      case TASKS -> Reply.Array.ofStrings(database.engine.getTaskNames());
      case MAINTAIN ->
          transaction == null
              ? database.runTask(argument)
              : Reply.Line.ofError("MAINTAIN inside a transaction");
      case YIELDS -> enableYields(argument);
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

  private Reply enableYields(String argument) {
    if (!argument.equalsIgnoreCase("ON")) {
      return Reply.Line.ofError("YIELDS takes ON, not '" + argument + "'");
    }
    yieldsEnabled = true;
    return Reply.Line.OK;
  }

  private void startStatement(Statement.Kind kind, List<String> request) {
    if (transaction != null) {
      statement =
          new Statement(kind, getArgument(request, 1), getArgument(request, 2), yieldsEnabled);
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
