package isofarm.report.export;

import static java.util.stream.Collectors.joining;

import isofarm.config.TargetSpec;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.report.table.Resources;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Renders a plain RESP schedule as a Python script: the resource replay.py with its data inserted.
 * Any other schedule becomes a {@link ReplayScript}.
 */
public final class PythonScript {
  private static final String TEMPLATE =
      Resources.readText(PythonScript.class, "replay.py")
          .replace(
              "from server import Server\n",
              Resources.readText(PythonScript.class, "server.py")
                  .replaceFirst("(?s).*import annotations\n+", ""));
  private static final Pattern DATA_BLOCK = Pattern.compile("(?s)# BEGIN CASE.*# END CASE\n");

  private PythonScript() {}

  static String renderScript(Case exportedCase) {
    TargetSpec target = exportedCase.origin().target();
    Counterexample counterexample = exportedCase.counterexample();
    if (target.nodes() > 1
        || (counterexample.failure() instanceof TargetFailure.Crash crash
            && (crash.hasNonFatalReport() || crash.hasOccasion()))
        || SandboxSteps.needsVirtualTime(counterexample.steps())
        || !isPlain(counterexample.steps(), failsUnderAnySeed(exportedCase.replays()))) {
      return ReplayScript.renderScript(exportedCase);
    }
    String header =
        Comments.describeCase(exportedCase, "#")
            + "#\n# Recorded with: "
            + formatList(target.substituteSettings(), "")
            + "\n";
    return fillTemplate(
        header
            + formatAbsenceRule(exportedCase)
            + formatCriteria(
                exportedCase.replays().hits() < exportedCase.replays().runs(),
                !target.limits().isEmpty(),
                ReproductionCriteria.needsCommitOrder(counterexample),
                ReproductionCriteria.findErrorIndex(counterexample))
            + formatSettings(
                counterexample.failure().anomaly(),
                target.statementTimeout(),
                target.startTimeout()),
        counterexample.steps(),
        ReproductionCriteria.findDecisiveSteps(counterexample));
  }

  /** Returns whether one client program can run {@code steps} on one server. */
  private static boolean isPlain(List<Step> steps, boolean ignoresSeed) {
    return steps.stream()
        .map(Step::action)
        .allMatch(
            action ->
                action instanceof Request
                    || action instanceof Action.Delay
                    || action instanceof Action.Disconnect
                    || action.equals(new Action.Connect(1))
                    || (action instanceof Action.Seed && ignoresSeed));
  }

  /** The script has no sandbox, so it is one more execution under another seed. */
  private static boolean failsUnderAnySeed(ReplayCounts replays) {
    ReplayCounts others = replays.neighborhood();
    return others != null && others.hits() > 0 && others.hits() == others.runs();
  }

  /** Renders a run that ended in a target failure, as a script that detects a crash or a hang. */
  public static String renderFailureScript(List<Step> steps) {
    if (!isPlain(steps, /* ignoresSeed= */ false)) {
      return ReplayScript.renderFailureScript(steps);
    }
    return fillTemplate(
        formatAbsenceRule(
                AbsenceRule.MINIMUM_RUN_COUNT,
                "no replay has shown that this run fails again; export the case of this failure")
            + formatCriteria(false, false, false, -1)
            + formatSettings(
                "crash or hang",
                TargetSpec.DEFAULT_STATEMENT_TIMEOUT,
                TargetSpec.DEFAULT_START_TIMEOUT),
        steps,
        Set.of());
  }

  /** The script has no checker, so it cannot judge a schedule with larger counts. */
  private static String formatAbsenceRule(Case exportedCase) {
    OptionalInt runCount =
        AbsenceRule.countRequiredRuns(
            AbsenceRule.computeFloor(exportedCase.replays().selectIndependentCounts()));
    if (!exportedCase.origin().target().alternatives().isEmpty()) {
      return formatAbsenceRule(
          runCount.orElse(AbsenceRule.MINIMUM_RUN_COUNT),
          "only `isofarm replay` can ensure that the server has the recorded settings");
    }
    Counterexample counterexample = exportedCase.counterexample();
    if (counterexample.failure() instanceof TargetFailure.ErrorReply error
        && error.cause().startsWith("the target sent an invalid reply")) {
      return formatAbsenceRule(
          runCount.orElse(AbsenceRule.MINIMUM_RUN_COUNT),
          "only `isofarm replay` detects every invalid or unsolicited reply");
    }
    if (counterexample.failure() instanceof TargetFailure.Crash crash
        && crash.hasSanitizerReport()) {
      return formatAbsenceRule(
          runCount.orElse(AbsenceRule.MINIMUM_RUN_COUNT),
          "only `isofarm replay` detects a sanitizer's report after which the server goes on");
    }
    int citedCount = counterexample.failure().proof().listEvidence().size();
    // A lock wait needs two operations, the waiter's and the holder's, which supply no count.
    long waitCount =
        counterexample.steps().stream()
            .filter(step -> step.isOperation() && step.isBlocked())
            .count();
    long savepointCount =
        counterexample.steps().stream()
            .filter(step -> step.isRequest() && step.request().verb().namesSavepoint())
            .count();
    boolean isMostlyUncited =
        citedCount > 0
            && counterexample.countOperations() - savepointCount - 2 * waitCount > 2L * citedCount;
    return formatAbsenceRule(
        runCount.orElse(AbsenceRule.MINIMUM_RUN_COUNT),
        runCount.isEmpty()
            ? "the hit rate of this schedule is unknown or too low to show absence"
            : isMostlyUncited
                ? "only `isofarm replay` can rule out that the build merely raised a threshold"
                : "");
  }

  private static String formatAbsenceRule(int runCount, String obstacle) {
    return "RUN_COUNT = " + runCount + "\nABSENCE_OBSTACLE = " + quoteString(obstacle) + "\n";
  }

  private static String formatCriteria(
      boolean isFlaky, boolean hasLimits, boolean needsCommitOrder, int errorIndex) {
    return "IS_FLAKY = %s\nHAS_LIMITS = %s\nNEEDS_COMMIT_ORDER = %s\nERROR_INDEX = %s\n"
        .formatted(
            isFlaky ? "True" : "False",
            hasLimits ? "True" : "False",
            needsCommitOrder ? "True" : "False",
            errorIndex);
  }

  /** Returns whether another session runs while the statement at {@code index} is paused. */
  private static boolean staysPaused(List<Step> steps, int index) {
    Step step = steps.get(index);
    return Reply.isYield(step.reply())
        && !step.isBlocked()
        && index + 1 < steps.size()
        && steps.get(index + 1).session() != step.session();
  }

  private static String formatSettings(
      String anomaly, Duration statementTimeout, Duration startTimeout) {
    return "ANOMALY = "
        + quoteString(anomaly)
        + "\nTIMEOUT = "
        + statementTimeout.toMillis() / 1000.0
        + "\nSTART_TIMEOUT = "
        + startTimeout.toMillis() / 1000.0
        + "\n";
  }

  private static String fillTemplate(String header, List<Step> steps, Set<Integer> decisiveSteps) {
    Transactions transactions = Transactions.splitSteps(steps);
    Reply[] finalReplies = steps.stream().map(Step::reply).toArray(Reply[]::new);
    for (int index = 0; index < steps.size(); index++) {
      finalReplies[transactions.getStatementStart(index)] = steps.get(index).reply();
    }
    StringBuilder data = new StringBuilder(header).append("STEPS = [\n");
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      data.append(
          formatStep(
              step, finalReplies[index], decisiveSteps.contains(index), staysPaused(steps, index)));
    }
    return DATA_BLOCK.matcher(TEMPLATE).replaceFirst(Matcher.quoteReplacement(data + "]\n"));
  }

  private static String formatStep(
      Step step, Reply finalReply, boolean isDecisive, boolean staysPaused) {
    if (step.action() instanceof Action.Delay sleep) {
      return "    Step(0, [], \"+OK\", sleep=" + sleep.millis() / 1000.0 + "),\n";
    } else if (!step.isRequest()) {
      return "    Step("
          + step.session()
          + ", [], \"+OK\""
          + (step.action() instanceof Action.Disconnect ? ", closes=True" : "")
          + "),\n";
    }
    return "    Step("
        + step.session()
        + ", "
        + formatList(step.request().listWords(), "")
        + ", "
        + formatReply(finalReply)
        + (step.delay() > 0 ? ", delay=" + step.delay() : "")
        + (step.raced() ? ", raced=True" : "")
        + (step.reply().equals(Reply.CLOSED) ? ", closes=True" : "")
        + (staysPaused ? ", pause=" + formatReply(step.reply()) : "")
        + (isDecisive ? ", decisive=True" : "")
        + "),\n";
  }

  private static String formatReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      return quoteString("+" + status.text());
    } else if (reply instanceof Reply.Failure failure) {
      return quoteString("-" + failure.text());
    } else if (reply instanceof Reply.Value value) {
      return "b" + quoteString(value.text());
    } else if (reply instanceof Reply.Rows rows) {
      return formatList(rows.keysAndValues(), "b");
    }
    return "None";
  }

  private static String formatList(List<String> words, String literalPrefix) {
    return words.stream()
        .map(word -> literalPrefix + quoteString(word))
        .collect(joining(", ", "[", "]"));
  }

  /** Returns an ASCII literal. Keys and values have one character per byte. */
  private static String quoteString(String text) {
    StringBuilder literal = new StringBuilder("\"");
    for (int offset = 0; offset < text.length(); offset++) {
      char character = text.charAt(offset);
      if (character >= ' ' && character <= '~' && character != '"' && character != '\\') {
        literal.append(character);
      } else {
        literal.append(
            String.format(Locale.ROOT, character <= 0xff ? "\\x%02x" : "\\u%04x", (int) character));
      }
    }
    return literal.append('"').toString();
  }
}
