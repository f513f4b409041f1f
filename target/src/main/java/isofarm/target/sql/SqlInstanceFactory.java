package isofarm.target.sql;

import isofarm.config.TargetSpec;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.process.TargetProcess;
import isofarm.target.sql.server.SqlServerLauncher;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;

/** Starts SQL servers. */
public final class SqlInstanceFactory implements InstanceFactory {
  private final SqlDatabase database;
  private final SqlServerLauncher servers;
  private final Duration statementTimeout;

  public SqlInstanceFactory(TargetSpec spec, ProcessLauncher launcher) {
    database = SqlDatabase.forProtocol(spec.protocol());
    servers = new SqlServerLauncher(spec, database.commands(), launcher);
    statementTimeout = spec.statementTimeout();
  }

  @Override
  public Instance startInstance() throws InterruptedException {
    return servers.startServer((process, timeout) -> connectToProcess(process));
  }

  private Instance connectToProcess(TargetProcess process)
      throws IOException, InterruptedException {
    try {
      return SqlInstance.openInstance(
          database, servers.getEndpoint(process), process, statementTimeout);
    } catch (SQLException e) {
      throw new IOException(SqlErrors.describeError(e), e);
    }
  }
}
