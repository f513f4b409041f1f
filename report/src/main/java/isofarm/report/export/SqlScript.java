package isofarm.report.export;

import static isofarm.report.export.SqlStatement.terminateSql;

import isofarm.history.finding.Case;

/** Renders a SQL case as statements in release order, annotated with their sessions and results. */
final class SqlScript {
  private SqlScript() {}

  static String renderScript(Case exportedCase) {
    StringBuilder text = new StringBuilder(Comments.describeCase(exportedCase, "--"));
    text.append(
        "--\n-- Open one client per session on an empty database, and enter each statement in its session.\n");
    text.append("-- After a statement that blocks, go on with the next one.\n");
    for (SqlStatement statement : SqlStatement.listStatements(exportedCase.counterexample())) {
      text.append("\n-- session ")
          .append(statement.session())
          .append(": ")
          .append(statement.annotation())
          .append('\n');
      if (statement.sql() != null) {
        text.append(terminateSql(statement.sql())).append('\n');
      }
    }
    return text.toString();
  }
}
