package isofarm.target.sql;

import isofarm.base.InconclusiveException;
import isofarm.config.Protocol;
import isofarm.config.sql.SqlSchema;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.ReplyMask;
import isofarm.target.sql.dialect.Endpoint;
import isofarm.target.sql.server.ServerCommands;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Connects to a SQL server that the user started, and creates the table unless it exists. */
public final class AttachedSqlServer implements InstanceFactory {
  private final SqlDatabase database;
  private final Endpoint endpoint;
  private final Duration statementTimeout;
  private final boolean resetsData;
  private @Nullable SqlDriver latestDriver;

  /**
   * Creates a factory for the server at {@code endpoint}.
   *
   * @param resetsData whether each instance removes the table's rows; otherwise it must have none
   */
  public AttachedSqlServer(
      Protocol protocol, Endpoint endpoint, Duration statementTimeout, boolean resetsData) {
    database = SqlDatabase.forProtocol(protocol);
    this.endpoint = endpoint;
    this.statementTimeout = statementTimeout;
    this.resetsData = resetsData;
  }

  /** Returns {@code address} with the account that the environment names. */
  public static Endpoint readEndpoint(Protocol protocol, InetSocketAddress address) {
    Map<String, String> environment = System.getenv();
    return new Endpoint(
        address,
        environment.getOrDefault(
            "ISOFARM_SQL_DATABASE", SqlDatabase.forProtocol(protocol).commands().getDatabaseName()),
        environment.getOrDefault("ISOFARM_SQL_USER", ServerCommands.USER),
        environment.getOrDefault("ISOFARM_SQL_PASSWORD", ""),
        Map.of());
  }

  /** Closes the previous instance, whose open transactions would block TRUNCATE. */
  @Override
  public synchronized Instance startInstance() throws InterruptedException {
    if (latestDriver != null) {
      latestDriver.close();
    }
    SqlDriver driver = connectDriver();
    latestDriver = driver;
    if (resetsData ? driver.resetData() : !driver.hasRows()) {
      return new Instance(driver);
    }
    driver.close();
    throw new InconclusiveException(
        "table " + SqlSchema.TABLE + " of " + endpoint + " has rows; --reset removes them");
  }

  private SqlDriver connectDriver() throws InterruptedException {
    try {
      return SqlDriver.openDriver(database, endpoint, null, statementTimeout, false);
    } catch (SQLException e) {
      throw new InconclusiveException(
          "cannot attach to "
              + endpoint
              + ": "
              + SqlErrors.describeError(e, ReplyMask.NONE)
              + " (ISOFARM_SQL_DATABASE, ISOFARM_SQL_USER and ISOFARM_SQL_PASSWORD name the account)",
          e);
    }
  }
}
