package isofarm.cli.sql;

import isofarm.config.TargetSpec;
import isofarm.target.StartSeed;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.sql.SqlDatabase;
import isofarm.target.sql.dialect.Endpoint;
import isofarm.target.sql.server.SqlServerLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** A server without the table and without the adapter, as a developer would have started it. */
final class RunningServer implements AutoCloseable {
  final Endpoint endpoint;
  private final SqlDatabase database;
  private final ProcessLauncher launcher;

  RunningServer(TargetSpec spec, Path directory) throws InterruptedException {
    database = SqlDatabase.forProtocol(spec.protocol());
    launcher = new ProcessLauncher(spec, directory, false);
    SqlServerLauncher servers = new SqlServerLauncher(spec, database.commands(), launcher);
    endpoint =
        servers.startServer(
            new StartSeed(0),
            deployment ->
                deployment.connectNode(
                    1,
                    (process, timeout) -> {
                      Endpoint candidate = servers.getEndpoint(process);
                      try {
                        database.dialect().openConnection(candidate, timeout).close();
                        return candidate;
                      } catch (SQLException e) {
                        throw new IOException(e);
                      }
                    }));
  }

  Connection openConnection() throws SQLException {
    return database.dialect().openConnection(endpoint, Duration.ofMinutes(1));
  }

  @Override
  public void close() {
    launcher.close();
  }
}
