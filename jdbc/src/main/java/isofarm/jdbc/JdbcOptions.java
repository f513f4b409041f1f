package isofarm.jdbc;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The command line and the environment of {@link JdbcShim}.
 *
 * @param port where the target protocol is served
 * @param properties the connection properties
 * @param statements the SQL templates by name; an empty one is unsupported
 * @param abortErrors a regular expression that is found in the SQLSTATE and message of a conflict
 * @param serverCommand starts the database's server; empty if the driver embeds the engine
 */
public record JdbcOptions(
    String port,
    String url,
    Map<String, String> properties,
    Map<String, String> statements,
    String abortErrors,
    List<String> serverCommand) {
  private static final String URL_VARIABLE = "ISOFARM_JDBC_URL";
  private static final String PROPERTY_VARIABLE_PREFIX = "ISOFARM_JDBC_PROPERTY_";
  private static final String STATEMENT = "--statement=";
  private static final String END_OF_OPTIONS = "--";

  public List<String> formatArguments() {
    List<String> arguments = new ArrayList<>(List.of(port, abortErrors));
    statements.forEach((name, sql) -> arguments.add(STATEMENT + name + "=" + sql));
    arguments.add(END_OF_OPTIONS);
    arguments.addAll(serverCommand);
    return arguments;
  }

  /**
   * The URL and the properties can hold passwords, and every local user can read a command line.
   */
  public Map<String, String> formatEnvironment() {
    Map<String, String> environment = new HashMap<>(Map.of(URL_VARIABLE, url));
    properties.forEach(
        (name, value) ->
            environment.put(PROPERTY_VARIABLE_PREFIX + environment.size(), name + "=" + value));
    return environment;
  }

  static JdbcOptions parseArguments(List<String> arguments, Map<String, String> environment) {
    List<String> options = arguments.subList(0, arguments.indexOf(END_OF_OPTIONS));
    return new JdbcOptions(
        options.get(0),
        Objects.requireNonNull(environment.get(URL_VARIABLE), URL_VARIABLE),
        parseEntries(
            environment.entrySet().stream()
                .filter(variable -> variable.getKey().startsWith(PROPERTY_VARIABLE_PREFIX))
                .map(Map.Entry::getValue)
                .toList(),
            ""),
        parseEntries(options, STATEMENT),
        options.get(1),
        arguments.subList(options.size() + 1, arguments.size()));
  }

  private static Map<String, String> parseEntries(List<String> options, String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .map(option -> option.substring(prefix.length()).split("=", 2))
        .collect(Collectors.toMap(entry -> entry[0], entry -> entry[1]));
  }

  /** Returns the text that {@code abortErrors} matches, or null if {@code error} is no conflict. */
  @Nullable String findAbortReason(SQLException error) {
    Matcher matcher =
        Pattern.compile(abortErrors).matcher(error.getSQLState() + " " + error.getMessage());
    return matcher.find() ? matcher.group() : null;
  }

  boolean isEmbedded() {
    return serverCommand.isEmpty();
  }

  String getStatement(String name) {
    return statements.getOrDefault(name, "");
  }

  Connection openConnection() throws SQLException {
    Properties connectionProperties = new Properties();
    connectionProperties.putAll(properties);
    return DriverManager.getConnection(url, connectionProperties);
  }

  void executeScript(Connection connection, String name) throws SQLException {
    for (String sql : getStatement(name).split(";", -1)) {
      try (Statement statement = connection.createStatement()) {
        if (!sql.isBlank()) {
          statement.execute(sql);
        }
      } catch (SQLException e) {
        throw describeStatementError(name, e);
      }
    }
  }

  static SQLException describeStatementError(String name, SQLException cause) {
    return new SQLException(
        "target.statements." + name + ": " + cause.getMessage(), cause.getSQLState(), cause);
  }
}
