package isofarm.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import isofarm.config.CampaignFile;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.process.JavaCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connections that {@code protocol: jdbc} keeps to a server. */
class JdbcServerIT {
  @TempDir private static Path directory;
  @AutoClose private RunningServer server;
  @AutoClose private Target target;

  @BeforeEach
  void startServer() throws Exception {
    server = new RunningServer(SqlExample.POSTGRESQL.requireCampaign().target(), directory);
    String campaign =
        """
        target:
          protocol: jdbc
          driver: %s
          command: [sh, -c, 'exec sleep 600', '{port}']
          url: "jdbc:postgresql://127.0.0.1:%d/postgres?ApplicationName=shim{port}"
          settings: {user: isofarm, password: "%s", sslmode: disable}
        isolation: serializable
        """
            .formatted(
                JavaCommand.findJar(org.postgresql.Driver.class),
                server.endpoint.address().getPort(),
                server.endpoint.password());
    target =
        Targets.openTarget(
            CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), campaign))
                .target(),
            directory);
  }

  private int countConnections(String expression) throws SQLException {
    try (Connection connection = server.openConnection();
        ResultSet row =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT count(%s) FROM pg_stat_activity WHERE application_name ^@ 'shim'"
                        .formatted(expression))) {
      row.next();
      return row.getInt(1);
    }
  }

  @Test
  void disconnectClosesTheSessionsConnection() throws Exception {
    try (Instance instance = target.startInstance()) {
      Schedules.runSchedule(instance, "1 BEGIN serializable\n1 PUT x 1\n1 COMMIT");
      instance.getDriver().closeSession(1);

      await().atMost(Duration.ofMinutes(1)).until(() -> countConnections("*") == 1);
    }
  }

  @Test
  void connectionThatTheServerClosedIsNoErrorReply() throws Exception {
    try (Instance instance = target.startInstance()) {
      Schedules.runSchedule(instance, "1 BEGIN serializable\n1 PUT x 1\n1 COMMIT");
      countConnections("pg_terminate_backend(pid, 60000)");

      assertThat(Schedules.runSchedule(instance, "1 BEGIN serializable\n1 GET x"))
          .extracting(Step::reply)
          .containsExactly(Reply.OK, Reply.CLOSED);
      assertThat(instance.resetData()).isTrue();
    }
  }
}
