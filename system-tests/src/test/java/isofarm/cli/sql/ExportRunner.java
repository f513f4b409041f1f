package isofarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.sql.dialect.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Runs exported cases without the adapter or the executor. */
final class ExportRunner {
  private static final String ISOLATIONTESTER =
      "/opt/isofarm-databases/postgresql/lib/pgxs/src/test/isolation/isolationtester";
  private static final Pattern BLOCK =
      Pattern.compile("^-- session (\\d+): (.*)\n(.*)", Pattern.MULTILINE);

  /** The script's reader cannot see when a statement has begun to wait, and neither can this. */
  private static final long BLOCKING_DELAY_MILLIS = 1_000;

  private static final String ERROR = "error";

  private ExportRunner() {}

  /** Returns the result of each read and each failed step, in the form of {@link #runScript}. */
  static List<String> listRecordedResults(List<Step> steps) {
    List<String> results = new ArrayList<>();
    for (Step step : steps) {
      if (step.reply() instanceof Reply.Value value) {
        results.add(List.of(value.text()).toString());
      } else if (step.reply() instanceof Reply.Rows rows) {
        results.add(rows.keysAndValues().toString());
      } else if (!(step.reply() instanceof Reply.Status)) {
        results.add(step.reply().equals(Reply.NIL) ? "[]" : ERROR);
      }
    }
    return results;
  }

  /** Follows the instructions of a SQL export, and returns each query's columns and each error. */
  static List<String> runScript(String script, RunningServer server) throws SQLException {
    Map<String, Connection> connections = new HashMap<>();
    List<CompletableFuture<String>> results = new ArrayList<>();
    Map<String, CompletableFuture<String>> latestResults = new HashMap<>();
    for (MatchResult block : BLOCK.matcher(script).results().toList()) {
      String session = block.group(1);
      String sql = block.group(3);
      if (sql.isEmpty()) {
        latestResults.get(session).join();
        continue;
      }
      if (!connections.containsKey(session)) {
        connections.put(session, server.openConnection());
      }
      Connection connection = connections.get(session);
      CompletableFuture<String> result =
          CompletableFuture.supplyAsync(
              () -> executeSql(connection, sql), task -> new Thread(task).start());
      results.add(result);
      latestResults.put(session, result);
      if (block.group(2).contains("blocks")) {
        assertThat(
                result
                    .copy()
                    .completeOnTimeout("blocked", BLOCKING_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                    .join())
            .isEqualTo("blocked");
      } else {
        result.join();
      }
    }
    for (Connection connection : connections.values()) {
      connection.close();
    }
    return results.stream().map(CompletableFuture::join).filter(text -> !text.isEmpty()).toList();
  }

  private static String executeSql(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      for (boolean hasRows = statement.execute(sql);
          !hasRows;
          hasRows = statement.getMoreResults()) {
        if (statement.getUpdateCount() < 0) {
          return "";
        }
      }
      List<String> columns = new ArrayList<>();
      ResultSet rows = statement.getResultSet();
      while (rows.next()) {
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
          columns.add(rows.getString(index));
        }
      }
      return columns.toString();
    } catch (SQLException e) {
      return ERROR;
    }
  }

  /** Returns the output of PostgreSQL's isolationtester. */
  static String runSpec(String spec, RunningServer server, Path directory)
      throws IOException, InterruptedException {
    Endpoint endpoint = server.endpoint;
    ProcessBuilder builder =
        new ProcessBuilder(
                ISOLATIONTESTER,
                "host=127.0.0.1 port=%d dbname=%s user=%s"
                    .formatted(endpoint.address().getPort(), endpoint.database(), endpoint.user()))
            .redirectInput(Files.writeString(directory.resolve("case.spec"), spec).toFile())
            .redirectErrorStream(true);
    builder.environment().put("PGPASSWORD", endpoint.password());
    Process tester = builder.start();
    String output = new String(tester.getInputStream().readAllBytes(), UTF_8);
    assertThat(tester.waitFor()).as(output).isZero();
    return output;
  }
}
