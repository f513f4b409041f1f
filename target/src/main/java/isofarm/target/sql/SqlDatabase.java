package isofarm.target.sql;

import isofarm.config.Protocol;
import isofarm.config.sql.SqlSchema;
import isofarm.target.sql.dialect.Dialect;
import isofarm.target.sql.dialect.H2Dialect;
import isofarm.target.sql.dialect.MariadbDialect;
import isofarm.target.sql.dialect.MysqlDialect;
import isofarm.target.sql.dialect.PostgresqlDialect;
import isofarm.target.sql.server.H2Commands;
import isofarm.target.sql.server.MariadbCommands;
import isofarm.target.sql.server.MysqlCommands;
import isofarm.target.sql.server.PostgresqlCommands;
import isofarm.target.sql.server.ServerCommands;

/** The parts that make up the adapter for one SQL protocol. */
public record SqlDatabase(
    Protocol protocol, Dialect dialect, ServerCommands commands, String minimumVersion) {
  public static SqlDatabase forProtocol(Protocol protocol) {
    return switch (protocol) {
      case POSTGRESQL ->
          new SqlDatabase(protocol, new PostgresqlDialect(), new PostgresqlCommands(), "11");
      case MYSQL -> new SqlDatabase(protocol, new MysqlDialect(), new MysqlCommands(), "8.0.18");
      case MARIADB ->
          new SqlDatabase(protocol, new MariadbDialect(), new MariadbCommands(), "10.6");
      case H2 -> new SqlDatabase(protocol, new H2Dialect(), new H2Commands(), "2.0");
      case RESP, JDBC ->
          throw new IllegalArgumentException("protocol " + protocol + " is not a SQL protocol");
    };
  }

  SqlSchema getSchema() {
    return SqlSchema.forProtocol(protocol);
  }
}
