package isofarm.report.export;

import static isofarm.report.export.SqlStatement.terminateSql;

import isofarm.config.sql.SqlSchema;
import isofarm.history.finding.Case;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders a SQL case as statements in release order, annotated with their sessions and results. */
final class SqlScript {
  private SqlScript() {}

  static String renderScript(Case exportedCase) {
    StringBuilder text = new StringBuilder(Comments.describeCase(exportedCase, "--"));
    text.append(
        "--\n-- Open one client per session on an empty database, and enter each statement in its session.\n");
    text.append("-- After a statement that blocks, go on with the next one.\n");
    SqlSchema schema = SqlSchema.forProtocol(exportedCase.origin().target().protocol());
    List<SqlStatement> statements = SqlStatement.listStatements(exportedCase);
    List<Integer> sessions =
        statements.stream().map(SqlStatement::session).distinct().sorted().toList();
    appendStatement(text, sessions.get(0), "schema", schema.createTable());
    for (int session : sessions) {
      appendStatement(text, session, "setup", SqlStatement.joinSql(schema.sessionSetup()));
    }
    for (SqlStatement statement : statements) {
      appendStatement(text, statement.session(), statement.annotation(), statement.sql());
    }
    return text.toString();
  }

  private static void appendStatement(
      StringBuilder text, int session, String annotation, @Nullable String sql) {
    text.append("\n-- session ").append(session).append(": ").append(annotation).append('\n');
    if (sql != null) {
      text.append(terminateSql(sql)).append('\n');
    }
  }
}
