package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.CampaignFile;
import isofarm.config.Protocol;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.sql.AttachedSqlServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two-phase commits of PostgreSQL that are interrupted. */
class PreparedTransactionIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir private Path directory;
  private RunningServer server;
  private Connection connection;
  private Instance instance;

  @BeforeEach
  void startServer() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("c.yaml"),
            """
            target:
              protocol: postgresql
              bin_dir: %s
              settings: {fsync: "on", commit_delay: 100000, commit_siblings: 0, log_min_duration_statement: 50}
            isolation: read-committed
            """
                .formatted(SqlExample.POSTGRESQL.requireCampaign().target().binDir()));
    server = new RunningServer(CampaignFile.readCampaign(file).target(), directory);
    connection = server.openConnection();
    instance =
        new AttachedSqlServer(Protocol.POSTGRESQL, server.endpoint, TIMEOUT, false).startInstance();
  }

  @AfterEach
  void stopServer() throws Exception {
    if (server != null) {
      instance.close();
      connection.close();
      server.close();
    }
  }

  /** The timeout expires during the delayed sync, or on a slow machine before the commit. */
  @Test
  void replyAgreesWithTheOutcomeOfACommitThatTimedOut() throws Exception {
    createDeferredTrigger("PERFORM set_config('statement_timeout', '60ms', false)");
    assertThat(commitWrite()).matches(Reply::isYield);

    Reply reply = callRequest(Request.RESUME);
    instance.getDriver().checkHealth();

    if (hasRow("isofarm_kv")) {
      assertThat(reply).isIn(Reply.OK, Reply.CLOSED);
    } else {
      assertThat(reply).matches(each -> Reply.isAborted(each) || each.equals(Reply.CLOSED));
    }
    assertThat(hasRow("pg_prepared_xacts")).isFalse();
  }

  @Test
  void cancelledPreparationHasAnUnknownOutcome() throws Exception {
    createDeferredTrigger("RAISE query_canceled");

    assertThat(commitWrite()).isEqualTo(Reply.CLOSED);
  }

  @Test
  void preparedTransactionOfAClosedSessionIsRolledBack() throws Exception {
    assertThat(commitWrite()).matches(Reply::isYield);
    assertThat(
            hasRow(
                "(SELECT pg_terminate_backend(pid, 60000) AS has_ended FROM pg_stat_activity"
                    + " WHERE starts_with(query, 'PREPARE TRANSACTION')) AS sessions"))
        .isTrue();

    assertThat(callRequest(Request.RESUME)).isEqualTo(Reply.CLOSED);
    instance.getDriver().checkHealth();

    assertThat(hasRow("pg_prepared_xacts")).isFalse();
    assertThat(hasRow("isofarm_kv")).isFalse();
  }

  private void createDeferredTrigger(String statement) throws SQLException {
    connection
        .createStatement()
        .execute(
            """
            CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NULL; END$$;
            CREATE CONSTRAINT TRIGGER run AFTER INSERT ON isofarm_kv DEFERRABLE INITIALLY DEFERRED
              FOR EACH ROW EXECUTE FUNCTION run()"""
                .formatted(statement));
  }

  private boolean hasRow(String source) throws SQLException {
    return connection.createStatement().executeQuery("SELECT 1 FROM " + source).next();
  }

  private Reply commitWrite() throws InterruptedException {
    callRequest(Request.YIELDS_ON);
    callRequest(new Request(Verb.BEGIN, "read-committed", ""));
    callRequest(new Request(Verb.PUT, "x", "1"));
    return callRequest(Request.COMMIT);
  }

  private Reply callRequest(Request request) throws InterruptedException {
    instance.getDriver().sendRequest(1, request);
    List<Reply> replies = new ArrayList<>();
    instance.getDriver().pollReplies(TIMEOUT.toNanos(), (session, reply) -> replies.add(reply));
    assertThat(replies).hasSize(1);
    return replies.get(0);
  }
}
