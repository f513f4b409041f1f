package isofarm.report.export;

import static java.util.stream.Collectors.joining;

import isofarm.config.TargetSpec;
import isofarm.history.finding.AbsenceRule;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Outcome;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.report.table.Resources;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Renders a RESP schedule as a Python script: the resource replay.py with its data inserted. */
public final class PythonScript {
  private static final String TEMPLATE =
      Resources.readText(PythonScript.class, "replay.py")
          .replace("from deployment import Deployment\n", readModule("deployment.py"))
          .replace("from race import RaceTimer\n", "\n\n" + readModule("race.py"));
  private static final Pattern DATA_BLOCK = Pattern.compile("(?s)# BEGIN CASE.*# END CASE\n");

  private PythonScript() {}

  private static String readModule(String fileName) {
    return Resources.readText(PythonScript.class, fileName)
        .replaceFirst("(?s).*import annotations\n+", "");
  }

  static String renderScript(Case exportedCase) {
    TargetSpec target = exportedCase.origin().target();
    Counterexample counterexample = exportedCase.counterexample();
    String header =
        Comments.describeCase(exportedCase, "#")
            + "#\n# Recorded with: "
            + formatList(target.substituteSettings(), "")
            + "\n";
    return fillTemplate(
        header
            + formatAbsenceRule(exportedCase)
            + formatSettings(
                counterexample.failure().anomaly(),
                target.statementTimeout(),
                target.startTimeout()),
        target.nodes(),
        counterexample.steps(),
        counterexample.failure() instanceof Anomaly
            ? findDecisiveSteps(counterexample, Transactions.splitSteps(counterexample.steps()))
            : Set.of());
  }

  /** Renders a run that ended in a target failure, as a script that detects a crash or a hang. */
  public static String renderFailureScript(List<Step> steps) {
    return fillTemplate(
        formatAbsenceRule(AbsenceRule.MINIMUM_RUN_COUNT, "")
            + formatSettings(
                "crash or hang",
                TargetSpec.DEFAULT_STATEMENT_TIMEOUT,
                TargetSpec.DEFAULT_START_TIMEOUT),
        Transactions.splitSteps(steps).getFaults().getHighestNode(),
        steps,
        Set.of());
  }

  /** The script has no checker, so it cannot judge a schedule with larger counts. */
  private static String formatAbsenceRule(Case exportedCase) {
    OptionalInt runCount =
        AbsenceRule.countRequiredRuns(AbsenceRule.computeFloor(exportedCase.replays()));
    if (!exportedCase.origin().target().alternatives().isEmpty()) {
      return formatAbsenceRule(
          runCount.orElse(AbsenceRule.MINIMUM_RUN_COUNT),
          "only `isofarm replay` can ensure that the server has the recorded settings");
    }
    Counterexample counterexample = exportedCase.counterexample();
    int citedCount = counterexample.failure().proof().listEvidence().size();
    // A lock wait needs two operations, the waiter's and the holder's, which supply no count.
    long waitCount =
        counterexample.steps().stream()
            .filter(step -> step.isOperation() && step.isBlocked())
            .count();
    boolean isMostlyUncited =
        citedCount > 0 && counterexample.countOperations() - 2 * waitCount > 2L * citedCount;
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

  private static String fillTemplate(
      String header, int nodeCount, List<Step> steps, Set<Integer> decisiveSteps) {
    Transactions transactions = Transactions.splitSteps(steps);
    Reply[] finalReplies = steps.stream().map(Step::reply).toArray(Reply[]::new);
    for (int index = 0; index < steps.size(); index++) {
      finalReplies[transactions.getStatementStart(index)] = steps.get(index).reply();
    }
    boolean emptiesStore = steps.stream().anyMatch(step -> step.action() instanceof Action.Clear);
    // The script sends no batches, renumbers no nodes, and its wait for recovery does not probe
    // refused keys.
    boolean hasUnsupportedStep =
        steps.stream()
                .anyMatch(
                    step ->
                        step.action() instanceof Action.Batch
                            || step.action() instanceof Action.AwaitLeader
                            || step.action() instanceof Action.Rotate)
            || (steps.size() > 1
                && steps.get(steps.size() - 1).action() instanceof Action.AwaitRecovery
                && steps.get(steps.size() - 2).reply() instanceof Reply.Failure);
    Optional<RaceBlock> block = RaceBlock.fromSchedule(steps);
    StringBuilder data =
        new StringBuilder(header)
            .append(
                "NODE_TOTAL = "
                    + nodeCount
                    + "\nREPEAT_COUNT = "
                    + block.map(RaceBlock::count).orElse(0)
                    + "\nCORE_COUNT = "
                    + block.map(RaceBlock::coreCount).orElse(1)
                    + "\nHAS_UNSUPPORTED_STEP = "
                    + (hasUnsupportedStep ? "True" : "False")
                    + "\nEMPTIES_STORE = "
                    + (emptiesStore ? "True" : "False")
                    + "\nSTEPS = [\n");
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.action() instanceof Action.AwaitLeader leader
          && transactions.getFaults().hasFaultDuring(index, index)) {
        step = new Step(0, new Action.Sleep(leader.timeoutMillis()), Reply.OK, 0);
      }
      data.append(
          formatStep(
              step,
              transactions.getFaults().getNode(step.session()),
              finalReplies[index],
              decisiveSteps.contains(index),
              staysPaused(steps, index)));
    }
    return DATA_BLOCK.matcher(TEMPLATE).replaceFirst(Matcher.quoteReplacement(data + "]\n"));
  }

  /**
   * Returns the steps whose results imply the anomaly: the cited reads, and the writes and outcomes
   * of the cited transactions. Transactions that delete count too, since a delete that took effect
   * could explain an absent key.
   */
  private static Set<Integer> findDecisiveSteps(
      Counterexample counterexample, Transactions transactions) {
    Proof proof = counterexample.failure().proof();
    Set<Long> citedIds = Set.copyOf(proof.listTransactions());
    Set<Integer> decisiveSteps = new HashSet<>();
    proof
        .listEvidence()
        .forEach(
            observation -> decisiveSteps.add(transactions.getStatement(observation).stepIndex()));
    for (Transaction transaction : transactions.listTransactions()) {
      if (citedIds.contains((long) transaction.id())
          || transaction.operations().stream()
              .anyMatch(each -> each.request().verb() == Verb.DELETE)) {
        transaction
            .stepIndexes()
            .intStream()
            .filter(index -> isWriteOrSettledCommit(counterexample.steps().get(index), transaction))
            .forEach(decisiveSteps::add);
      }
    }
    return decisiveSteps;
  }

  /** A proof holds for every outcome of a commit that it does not know. */
  private static boolean isWriteOrSettledCommit(Step step, Transaction transaction) {
    return step.request().verb().isWrite()
        || (step.hasVerb(Verb.COMMIT) && transaction.outcome() != Outcome.UNKNOWN);
  }

  private static String formatStep(
      Step step, int node, Reply finalReply, boolean isDecisive, boolean staysPaused) {
    if (step.action() instanceof Action.Delay sleep) {
      return "    Step(0, [], \"+OK\", sleep=" + sleep.millis() / 1000.0 + "),\n";
    } else if (!step.action().listNodes().isEmpty()) {
      Stream<Integer> counts =
          step.action() instanceof Action.Stall stall
              ? Stream.of(stall.afterMessageCount())
              : Stream.empty();
      return "    Step(0, [], \"+OK\", action="
          + quoteString(step.action().getName())
          + ", arguments="
          + Stream.concat(step.action().listNodes().stream(), counts)
              .map(Object::toString)
              .collect(joining(", ", "(", ",)"))
          + "),\n";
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
        + (node > 1 ? ", node=" + node : "")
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
