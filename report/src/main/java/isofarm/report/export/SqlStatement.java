package isofarm.report.export;

import isofarm.history.finding.Counterexample;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.report.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a SQL export, or the late reply of a blocked one.
 *
 * @param name unique among the statements of a case
 * @param sql null for a late reply, and for a step that sent no statement
 * @param annotation the recorded request and result, on one line
 */
record SqlStatement(int session, String name, @Nullable String sql, String annotation) {
  static List<SqlStatement> listStatements(Counterexample counterexample) {
    Timeline timeline = Timeline.layOutUnfolded(counterexample);
    List<SqlStatement> statements = new ArrayList<>();
    for (Timeline.Event event : timeline.listEvents()) {
      Step step = counterexample.steps().get(event.stepNumber() - 1);
      String name = "s" + event.session() + "_" + event.stepNumber();
      String sql = event.kind() == Timeline.Kind.WOKEN ? null : step.sql();
      statements.add(new SqlStatement(event.session(), name, sql, timeline.describeEvent(event)));
      // The adapter rolls back after an error without a step of its own.
      if (event.isFailure()
          && Reply.isAborted(step.reply())
          && step.request().verb() != Verb.COMMIT) {
        statements.add(
            new SqlStatement(event.session(), name + "_rollback", "ROLLBACK", "after the error"));
      }
    }
    return statements;
  }

  static String terminateSql(String sql) {
    return sql.stripTrailing().endsWith(";") ? sql : sql + ";";
  }
}
