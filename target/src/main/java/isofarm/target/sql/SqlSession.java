package isofarm.target.sql;

import static java.util.Objects.requireNonNull;

import isofarm.config.IsolationLevel;
import isofarm.config.sql.SqlSchema;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.target.ReplyMask;
import isofarm.target.SessionState;
import isofarm.target.Transport;
import isofarm.target.routing.Redirects;
import isofarm.target.sql.channel.SqlChannel;
import isofarm.target.sql.channel.SqlResult;
import isofarm.target.sql.dialect.Dialect;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives one connection the semantics of a target-protocol session.
 *
 * <p>Databases differ in whether an error ends the statement or the transaction, and some start a
 * new transaction with the next statement. So every error is followed by ROLLBACK, and data
 * statements are refused until the next BEGIN.
 */
final class SqlSession {
  /** Joins the values of several rows for one key, which the checker then reports as garbage. */
  private static final String ROW_SEPARATOR = " | ";

  private static final String CANCELLED_STATE = "57014";
  private static final String UNDEFINED_OBJECT_STATE = "42704";

  private static final Reply PREPARED = new Reply.Status("YIELD prepared");
  private static final Reply DEADLOCK_VICTIM = new Reply.Failure(SqlSchema.DEADLOCK_VICTIM_REPLY);

  final int number;

  /** The server's identifier of this session. */
  final long sessionId;

  final SqlChannel channel;
  SessionState state = new SessionState();

  /** Set between the cancellation of a deadlock victim and its reply. */
  boolean isVictim;

  /** Set if the connection has ended while its transaction may have been prepared. */
  boolean mayHaveLeftPrepared;

  private final Dialect dialect;
  private final ReplyMask mask;
  private final StatementFormatter formatter;
  private final boolean supportsPrepare;
  private final ReplicationRole role;
  private boolean isAwaitingResult;
  private boolean hasRolledBack;

  /** Whether the latest error of a COMMIT PREPARED was a cancellation. */
  private boolean wasCancelled;

  private String deferredSql = "";

  /** The reply to the outstanding request; an error's reply still awaits the ROLLBACK. */
  private @Nullable Reply reply;

  /** Takes over {@code connection}. */
  SqlSession(
      int number,
      Connection connection,
      SqlDatabase database,
      StatementFormatter formatter,
      boolean supportsPrepare,
      ReplicationRole role,
      Transport transport,
      ReplyMask mask)
      throws SQLException {
    this.number = number;
    this.mask = mask;
    this.role = role;
    this.formatter = formatter;
    this.supportsPrepare = supportsPrepare;
    dialect = database.dialect();
    try {
      sessionId = setUpConnection(connection, database);
      channel = dialect.openChannel(connection, transport);
    } catch (SQLException e) {
      SqlErrors.closeQuietly(connection);
      throw e;
    }
  }

  /** Returns the session's identifier. */
  private static long setUpConnection(Connection connection, SqlDatabase database)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(String.join("; ", database.getSchema().sessionSetup()));
      ResultSet row = statement.executeQuery(database.dialect().getSessionIdQuery());
      row.next();
      return row.getLong(1);
    }
  }

  /** A request that {@code isDeferred} succeeds at once, and is sent with the next one. */
  void sendRequest(Request request, boolean isDeferred) {
    reply = findRefusal(request.verb());
    if (reply == null && role == ReplicationRole.STANDBY && needsPrimary(request)) {
      reply = Redirects.createRefusal(1);
    }
    state.acceptRequest(request);
    String sql = reply == null ? formatSql(request) : null;
    if (sql != null && isDeferred) {
      deferredSql = sql + "; ";
      reply = Reply.OK;
    } else if (sql != null) {
      sendSql(sql);
    } else if (reply == null) {
      reply =
          supportsPrepare && request.equals(Request.YIELDS_ON)
              ? Reply.OK
              : new Reply.Failure("ERR unsupported " + request.verb() + " request");
    }
  }

  /** A hot standby runs only read-only transactions, and none of them at serializable. */
  private static boolean needsPrimary(Request request) {
    return request.verb() == Verb.MAINTAIN
        || (request.verb() == Verb.BEGIN
            && (!TransactionMode.fromRequest(request).isReadOnly()
                || request.first().equalsIgnoreCase(IsolationLevel.SERIALIZABLE.toString())));
  }

  /** Turns pause points off. Requires an idle session. */
  void resetState() {
    state = new SessionState();
  }

  private @Nullable Reply findRefusal(Verb verb) {
    if ((verb == Verb.RESUME) != state.isPaused()) {
      return new Reply.Failure(
          "ERR " + verb + (state.isPaused() ? " at" : " outside") + " a pause point");
    }
    boolean needsTransaction = verb.isOperation() || verb == Verb.COMMIT || verb == Verb.RESUME;
    return verb == Verb.ROLLBACK || needsTransaction == state.isInTransaction()
        ? null
        : new Reply.Failure(
            "ERR " + verb + (state.isInTransaction() ? " inside" : " outside") + " a transaction");
  }

  private @Nullable String formatSql(Request request) {
    if (state.isPaused()) {
      return StatementFormatter.formatCommitPrepared(number);
    }
    return mayBePrepared()
        ? StatementFormatter.formatPrepare(number)
        : formatter.formatSql(request);
  }

  /** Returns whether the transaction may be prepared, and so may outlive the connection. */
  boolean mayBePrepared() {
    return state.hasYieldsOn()
        && state.isInTransaction()
        && state.getStatementVerb() == Verb.COMMIT;
  }

  private void sendSql(String sql) {
    isAwaitingResult = true;
    channel.sendSql(deferredSql + sql);
    deferredSql = "";
  }

  /** Returns the reply to the outstanding request, or null if it has none yet. */
  @Nullable Reply pollReply() {
    while (isAwaitingResult) {
      SqlResult result = channel.pollResult();
      if (result == null) {
        return null;
      }
      isAwaitingResult = false;
      acceptResult(result);
    }
    isVictim = false;
    state.acceptReply(requireNonNull(reply));
    if (hasRolledBack) {
      hasRolledBack = false;
      state.acceptRequest(Request.ROLLBACK);
      state.acceptReply(Reply.OK);
    }
    return reply;
  }

  /**
   * A ROLLBACK that fails tells a lost connection from every other error. A server can report a
   * cancellation after the statement has taken effect, so that of a commit is no abort.
   */
  private void acceptResult(SqlResult result) {
    SQLException error = result.error();
    if (reply == null && error == null) {
      reply = convertResult(result);
    } else if (error == null) {
      hasRolledBack = true;
    } else if (reply == null && state.isPaused()) {
      reply = convertError(error);
      wasCancelled = isCancelledCommit(error);
      sendSql("ROLLBACK PREPARED " + SqlSchema.formatTransactionId(number));
    } else if (reply == null && !isCancelledCommit(error)) {
      reply = convertError(error);
      sendSql("ROLLBACK");
    } else if (reply != null
        && state.isPaused()
        && UNDEFINED_OBJECT_STATE.equals(error.getSQLState())) {
      // The transaction is no longer prepared, and only its commit was requested.
      if (wasCancelled) {
        reply = Reply.OK;
      } else {
        hasRolledBack = true;
      }
    } else {
      mayHaveLeftPrepared = mayBePrepared();
      channel.close();
      reply = Reply.CLOSED;
    }
  }

  private boolean isCancelledCommit(SQLException error) {
    return state.getStatementVerb() == Verb.COMMIT && CANCELLED_STATE.equals(error.getSQLState());
  }

  private Reply convertResult(SqlResult result) {
    List<String> cells = result.cells();
    return switch (state.getStatementVerb()) {
      case GET, GETFORUPDATE ->
          cells.isEmpty() ? Reply.NIL : new Reply.Value(String.join(ROW_SEPARATOR, cells));
      case SCAN -> new Reply.Rows(cells);
      case PUTIF -> result.affectedRowCount() == 0 ? Reply.MISMATCHED : Reply.MATCHED;
      case DELETE -> result.affectedRowCount() == 0 ? Reply.UNCHANGED : Reply.ROW_DELETED;
      case PUT ->
          result.affectedRowCount() == 0 && dialect.skipsEqualValues() ? Reply.UNCHANGED : Reply.OK;
      default -> mayBePrepared() && !state.isPaused() ? PREPARED : Reply.OK;
    };
  }

  private Reply convertError(SQLException error) {
    if (!dialect.isConflict(error)) {
      return new Reply.Failure("ERR " + SqlErrors.describeError(error, mask));
    }
    return isVictim
        ? DEADLOCK_VICTIM
        : new Reply.Failure("ABORTED " + SqlErrors.describeError(error, mask));
  }
}
