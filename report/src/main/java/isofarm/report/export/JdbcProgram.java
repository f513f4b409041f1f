package isofarm.report.export;

import static java.util.Objects.requireNonNull;

import isofarm.config.JdbcSpec;
import isofarm.config.TargetSpec;
import isofarm.config.sql.JdbcDialect;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.report.table.Resources;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders a JDBC case as a single-file Java program, which needs only the driver. */
final class JdbcProgram {
  private static final String TEMPLATE =
      Resources.readText(JdbcProgram.class, "Replay.java.template");
  private static final int STEPS_PER_METHOD = 500;

  /** A class file's string constant has at most 65,535 bytes, and a character takes up to three. */
  private static final int MAX_LITERAL_LENGTH = 20_000;

  private JdbcProgram() {}

  static String renderProgram(Case exportedCase) {
    TargetSpec target = exportedCase.origin().target();
    JdbcSpec jdbc = requireNonNull(target.jdbc());
    JdbcDialect dialect = JdbcDialect.forSpec(jdbc);
    StringBuilder code = new StringBuilder();
    code.append("  static final String URL = ").append(quoteString(jdbc.url())).append(";\n");
    code.append("  static final String ABORT_ERRORS = ")
        .append(quoteString(dialect.abortErrors()))
        .append(";\n");
    Counterexample counterexample = exportedCase.counterexample();
    int errorIndex = ReproductionCriteria.findErrorIndex(counterexample);
    Set<Integer> decisiveSteps =
        errorIndex < 0
            ? ReproductionCriteria.findDecisiveSteps(counterexample)
            : Set.of(errorIndex);
    code.append(
        """
          static final String FAILURE = %s;
          static final String ABSENCE_OBSTACLE = %s;
          static final boolean NEEDS_COMMIT_ORDER = %s;
        """
            .formatted(
                quoteString(counterexample.failure().anomaly()),
                quoteString(describeAbsenceObstacle(exportedCase, !decisiveSteps.isEmpty())),
                ReproductionCriteria.needsCommitOrder(counterexample)));
    code.append("  static final long TIMEOUT_MILLIS = ")
        .append(target.statementTimeout().toMillis())
        .append("L;\n\n  static {\n");
    appendEntries(code, "PROPERTIES", target.settings());
    appendEntries(code, "SQL", dialect.statements());
    List<Step> steps = exportedCase.counterexample().steps();
    for (int start = 0; start < steps.size(); start += STEPS_PER_METHOD) {
      code.append(
          IntStream.range(start, Math.min(steps.size(), start + STEPS_PER_METHOD))
              .mapToObj(index -> formatStep(steps.get(index), decisiveSteps.contains(index)))
              .collect(Collectors.joining(",\n", "    addSteps(() -> List.of(\n", "));\n")));
    }
    // The compiler translates Unicode escapes in comments too, unless the backslash is doubled.
    return Comments.describeCase(exportedCase, "//").replace("\\", "\\\\")
        + "//\n"
        + TEMPLATE.replace("  // CASE", code.append("  }"));
  }

  /** Returns why one run without the failure shows nothing, or an empty string. */
  private static String describeAbsenceObstacle(Case exportedCase, boolean hasDecisiveStep) {
    if (!hasDecisiveStep
        && !(exportedCase.counterexample().failure() instanceof TargetFailure.Hang)) {
      return "only isofarm replay can detect this failure";
    }
    ReplayCounts replays = exportedCase.replays();
    return replays.hits() == 0 || replays.hits() < replays.runs()
        ? "the failure is not known to occur in every run; use isofarm replay"
        : "";
  }

  private static void appendEntries(
      StringBuilder code, String mapName, Map<String, String> entries) {
    new TreeMap<>(entries)
        .forEach(
            (name, value) ->
                code.append(
                    "    %s.put(%s, %s);\n"
                        .formatted(mapName, quoteString(name), quoteString(value))));
  }

  private static String formatStep(Step step, boolean isDecisive) {
    List<String> words =
        step.isRequest()
            ? step.request().listWords()
            : step.action() instanceof Action.Delay sleep
                ? List.of("sleep", Integer.toString(sleep.millis()))
                : List.of(step.action().getName());
    return "        new Step(%s, %s, %s, %s, %s)"
        .formatted(
            step.session(),
            step.delay(),
            isDecisive,
            quoteString(formatResult(step.reply())),
            words.stream().map(JdbcProgram::quoteString).collect(Collectors.joining(", ")));
  }

  private static String formatResult(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return status.text();
    } else if (reply instanceof Reply.Failure failure) {
      return failure.text().startsWith("ERR") ? failure.text() : failure.text().split(" ", 2)[0];
    } else if (reply instanceof Reply.Rows rows) {
      return rows.keysAndValues().toString();
    }
    return reply instanceof Reply.Value value ? "[" + value.text() + "]" : "nil";
  }

  private static String quoteString(String text) {
    if (text.length() > MAX_LITERAL_LENGTH) {
      int middle = text.length() / 2;
      return quoteString(text.substring(0, middle))
          + ".concat("
          + quoteString(text.substring(middle))
          + ")";
    }
    StringBuilder literal = new StringBuilder("\"");
    text.chars()
        .forEach(
            character ->
                literal.append(
                    character >= ' ' && character <= '~' && character != '"' && character != '\\'
                        ? Character.toString(character)
                        : String.format(
                            Locale.ROOT, character <= 0xff ? "\\%03o" : "\\u%04x", character)));
    return literal.append('"').toString();
  }
}
