package isofarm.target.sql;

import isofarm.base.InvalidInputException;
import isofarm.config.Protocol;
import isofarm.config.TargetSpec;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.ReplyMask;
import isofarm.target.Server;
import isofarm.target.ServerConnector;
import isofarm.target.StartSeed;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.sandbox.SandboxLauncher;
import isofarm.target.sql.dialect.InnodbDialect;
import isofarm.target.sql.server.SandboxSqlServers;
import isofarm.target.sql.server.ServerCommands;
import isofarm.target.sql.server.SqlServerLauncher;
import isofarm.target.sql.server.SqlServers;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Starts SQL servers. */
public final class SqlInstanceFactory implements InstanceFactory {
  /** No connection (class 08; H2's 90067), or PostgreSQL is starting up. */
  private static final Pattern NOT_READY_STATE = Pattern.compile("08...|90067|57P03");

  private final SqlDatabase database;
  private final SqlServers servers;
  private final Duration statementTimeout;
  private final boolean isReplicated;
  private final List<String> disabledFeatures;

  /**
   * PostgreSQL's BEGIN takes no snapshot and no lock, so its own JDBC driver defers it too. With
   * faults, the reply must show whether the server is available.
   */
  private final boolean defersBegin;

  private volatile boolean hasConnected;

  @FunctionalInterface
  private interface SqlConnector<T> {
    T connectToServer(Server process) throws SQLException, InterruptedException;
  }

  public SqlInstanceFactory(TargetSpec spec, ProcessLauncher launcher) {
    this(spec, commands -> new SqlServerLauncher(spec, commands, launcher));
  }

  public SqlInstanceFactory(TargetSpec spec, SandboxLauncher launcher) {
    this(spec, commands -> new SandboxSqlServers(spec, commands, launcher));
  }

  private SqlInstanceFactory(TargetSpec spec, Function<ServerCommands, SqlServers> serverFactory) {
    database = SqlDatabase.forProtocol(spec.protocol());
    servers = serverFactory.apply(database.commands());
    statementTimeout = spec.statementTimeout();
    disabledFeatures = spec.disabledFeatures();
    isReplicated = spec.nodes() > 1 && spec.protocol() == Protocol.POSTGRESQL;
    defersBegin =
        spec.protocol() == Protocol.POSTGRESQL
            && spec.command().isEmpty()
            && spec.faults().isEmpty();
  }

  @Override
  public Instance startInstance() throws InterruptedException {
    return startInstance(new StartSeed(0));
  }

  @Override
  public Instance startInstance(StartSeed seed) throws InterruptedException {
    return servers.startServer(
        seed, deployment -> Instance.connectInstance(deployment, adaptConnector(this::openDriver)));
  }

  private Driver openDriver(Server process) throws SQLException, InterruptedException {
    SqlDriver driver =
        SqlDriver.openDriver(
            database, servers.getEndpoint(process), process, statementTimeout, isReplicated);
    driver.disableFeatures(disabledFeatures);
    if (defersBegin) {
      driver.deferBeginStatements();
    }
    return driver;
  }

  /**
   * Starts a MySQL or MariaDB server, asks whether the variable {@code name} is ON, and stops it.
   */
  public boolean querySetting(String name) throws InterruptedException {
    return servers.startServer(
        new StartSeed(0),
        deployment -> {
          try (deployment) {
            return deployment.connectNode(1, adaptConnector(server -> querySetting(server, name)));
          }
        });
  }

  private boolean querySetting(Server server, String name) throws SQLException {
    try (Connection connection =
        database.dialect().openConnection(servers.getEndpoint(server), statementTimeout)) {
      return InnodbDialect.isSettingEnabled(connection, name);
    }
  }

  private <T> ServerConnector<T> adaptConnector(SqlConnector<T> connector) {
    return (process, timeout) -> {
      try {
        T result = connector.connectToServer(process);
        hasConnected = true;
        return result;
      } catch (SQLException e) {
        if (hasConnected
            || e.getSQLState() == null
            || NOT_READY_STATE.matcher(e.getSQLState()).matches()) {
          throw new IOException(SqlErrors.describeError(e, ReplyMask.forProcess(process)), e);
        }
        throw new InvalidInputException(
            "the server refused the connection: %s; check target.settings, and that %s is version %s or later"
                .formatted(
                    SqlErrors.describeError(e, ReplyMask.forProcess(process)),
                    database.protocol(),
                    database.minimumVersion()),
            e);
      }
    };
  }
}
