package isofarm.report.export;

import static isofarm.report.export.SqlStatement.terminateSql;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import isofarm.config.Protocol;
import isofarm.config.sql.SqlSchema;
import isofarm.history.finding.Case;
import isofarm.history.step.Action;
import java.util.List;
import java.util.TreeMap;

/** Renders a PostgreSQL case in the input format of src/test/isolation/isolationtester. */
final class IsolationSpec {
  private static final SqlSchema SCHEMA = SqlSchema.forProtocol(Protocol.POSTGRESQL);

  private IsolationSpec() {}

  static String renderSpec(Case exportedCase) {
    List<SqlStatement> statements =
        SqlStatement.listStatements(exportedCase).stream()
            .filter(statement -> statement.sql() != null)
            .toList();
    StringBuilder text = new StringBuilder(Comments.describeCase(exportedCase, "#"));
    exportedCase.counterexample().steps().stream()
        .filter(step -> step.action().startsFault() || step.action() instanceof Action.Preempt)
        .findFirst()
        .ifPresent(
            step ->
                text.append("\nsetup ")
                    .append(
                        formatBlock(
                            "DO $$ BEGIN RAISE 'isolationtester cannot run the step %s; use isofarm replay'; END $$"
                                .formatted(step.action().getName()))));
    text.append("\nsetup ").append(formatBlock(SCHEMA.createTable()));
    text.append("teardown ").append(formatBlock("DROP TABLE " + SqlSchema.TABLE));
    statements.stream()
        .collect(groupingBy(SqlStatement::session, TreeMap::new, toList()))
        .forEach((session, steps) -> appendSession(text, session, steps));
    String names =
        statements.stream().map(statement -> '"' + statement.name() + '"').collect(joining(" "));
    return text.append("\npermutation ").append(names).append('\n').toString();
  }

  private static void appendSession(StringBuilder text, int session, List<SqlStatement> steps) {
    text.append("\nsession \"s").append(session).append("\"\n");
    text.append("setup ").append(formatBlock(SqlStatement.joinSql(SCHEMA.sessionSetup())));
    for (SqlStatement step : steps) {
      text.append("# ").append(step.annotation()).append('\n');
      text.append("step \"")
          .append(step.name())
          .append("\" ")
          .append(formatBlock(requireNonNull(step.sql())));
    }
  }

  /** A block ends at its first closing brace, which can occur only inside a bytea literal. */
  private static String formatBlock(String sql) {
    return "{ " + terminateSql(sql).replace("}", "\\175") + " }\n";
  }
}
