package isofarm.target.sql;

import isofarm.config.InconclusiveException;
import isofarm.config.Protocol;
import isofarm.config.SqlSchema;
import isofarm.config.TargetSpec;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.process.TargetProcess;
import isofarm.target.sql.dialect.Endpoint;
import isofarm.target.sql.server.ServerCommands;
import isofarm.target.sql.server.SqlServerLauncher;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts SQL servers, or attaches to one. */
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
    Endpoint endpoint = servers.getEndpoint(process);
    try {
      ControlConnection control =
          new ControlConnection(database.dialect(), endpoint, process, statementTimeout);
      return createInstance(database, endpoint, control, process, statementTimeout);
    } catch (SQLException e) {
      throw new IOException(SqlErrors.describeError(e), e);
    }
  }

  /**
   * Connects to a server that the user started, and creates the table unless it exists.
   *
   * @param environment may name the account in ISOFARM_SQL_DATABASE, _USER and _PASSWORD
   * @param resetsData whether to remove the table's rows; otherwise it must have none
   */
  public static Instance attachInstance(
      Protocol protocol,
      InetSocketAddress address,
      Map<String, String> environment,
      Duration statementTimeout,
      boolean resetsData)
      throws InterruptedException {
    SqlDatabase database = SqlDatabase.forProtocol(protocol);
    Endpoint endpoint =
        new Endpoint(
            address,
            environment.getOrDefault("ISOFARM_SQL_DATABASE", database.commands().getDatabaseName()),
            environment.getOrDefault("ISOFARM_SQL_USER", ServerCommands.USER),
            environment.getOrDefault("ISOFARM_SQL_PASSWORD", ""));
    try {
      ControlConnection control =
          new ControlConnection(database.dialect(), endpoint, null, statementTimeout);
      Instance instance = createInstance(database, endpoint, control, null, statementTimeout);
      if (resetsData ? instance.resetData() : !control.hasRows()) {
        return instance;
      }
      instance.close();
      throw new InconclusiveException(
          "table " + SqlSchema.TABLE + " of " + endpoint + " has rows; --reset removes them");
    } catch (SQLException e) {
      throw new InconclusiveException(
          "cannot attach to "
              + endpoint
              + ": "
              + SqlErrors.describeError(e)
              + " (ISOFARM_SQL_DATABASE, ISOFARM_SQL_USER and ISOFARM_SQL_PASSWORD name the account)",
          e);
    }
  }

  private static Instance createInstance(
      SqlDatabase database,
      Endpoint endpoint,
      ControlConnection control,
      @Nullable TargetProcess process,
      Duration statementTimeout)
      throws SQLException, InterruptedException {
    try {
      control.executeSql("CREATE TABLE", database.getSchema().createTable());
      return new SqlInstance(database, endpoint, control, process, statementTimeout);
    } catch (SQLException | InterruptedException | RuntimeException e) {
      control.close();
      throw e;
    }
  }
}
