package isofarm.report.export;

import isofarm.config.Protocol;
import isofarm.config.sql.SqlSchema;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.report.timeline.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a SQL export, or the late reply of a blocked one.
 *
 * @param name unique among the statements of a case
 * @param sql null for a late reply, and for a step that sent no statement
 * @param annotation the recorded request and result, on one line
 */
record SqlStatement(int session, String name, @Nullable String sql, String annotation) {
  private static final Reply DEADLOCK_VICTIM = new Reply.Failure(SqlSchema.DEADLOCK_VICTIM_REPLY);

  /** Only this session's timer expires, so PostgreSQL aborts the recorded victim. */
  private static final String VICTIM_PREFIX = "SET LOCAL deadlock_timeout = '10ms'; ";

  /** Returns the statements in release order, followed by a ROLLBACK of each open transaction. */
  static List<SqlStatement> listStatements(Case exportedCase) {
    Counterexample counterexample = exportedCase.counterexample();
    int spareSession = counterexample.steps().stream().mapToInt(Step::session).max().orElse(0) + 1;
    Timeline timeline = Timeline.layOutUnfolded(counterexample);
    List<SqlStatement> statements = new ArrayList<>();
    // In the order of their latest statements, so that a holder ends before its waiters.
    Map<Integer, String> rollbacks = new LinkedHashMap<>();
    for (Timeline.Event event : timeline.listEvents()) {
      Step step = counterexample.steps().get(event.stepNumber() - 1);
      // A step without a session is listed in the previous statement's.
      int session =
          event.session() == 0 && !statements.isEmpty()
              ? statements.get(statements.size() - 1).session()
              : Math.max(1, event.session());
      String sql = event.kind() == Timeline.Kind.WOKEN ? null : step.sql();
      if (sql != null && step.reply().equals(DEADLOCK_VICTIM)) {
        sql = VICTIM_PREFIX + sql;
      }
      if (step.action() instanceof Action.Disconnect) {
        // The adapter also rolls back a prepared transaction, which a disconnect alone would not.
        sql = rollbacks.remove(session);
      } else if (step.action() instanceof Action.Clear && rollbacks.isEmpty()) {
        sql = "TRUNCATE TABLE " + SqlSchema.TABLE;
      } else if (step.action() instanceof Action.Delay delay
          && exportedCase.origin().target().protocol() == Protocol.POSTGRESQL) {
        // isolationtester can wait only in a statement, and each session of the case may be
        // blocked.
        session = spareSession;
        sql = "DO $$ BEGIN PERFORM pg_sleep(" + delay.millis() + " / 1000.0); END $$";
      }
      String name = "s" + session + "_" + event.stepNumber();
      statements.add(new SqlStatement(session, name, sql, timeline.describeEvent(event)));
      if (!step.isRequest()) {
        continue;
      }
      Verb verb = step.request().verb();
      boolean staysOpen = verb == Verb.BEGIN || verb.isOperation();
      rollbacks.remove(session);
      if (staysOpen && event.isFailure() && !step.reply().equals(Reply.CLOSED)) {
        // The adapter rolls back after an error without a step of its own.
        statements.add(
            new SqlStatement(session, name + "_rollback", "ROLLBACK", "after the error"));
      } else if (Reply.isYield(step.reply())) {
        rollbacks.put(session, "ROLLBACK PREPARED " + SqlSchema.formatTransactionId(session));
      } else if (staysOpen && !step.reply().equals(Reply.CLOSED)) {
        rollbacks.put(session, "ROLLBACK");
      }
    }
    rollbacks.forEach(
        (session, sql) ->
            statements.add(
                new SqlStatement(session, "s" + session + "_end", sql, "after the case")));
    return statements;
  }

  /** Returns {@code statements} as one line. */
  static String joinSql(List<String> statements) {
    return terminateSql(String.join("; ", statements));
  }

  static String terminateSql(String sql) {
    return sql.stripTrailing().endsWith(";") ? sql : sql + ";";
  }
}
