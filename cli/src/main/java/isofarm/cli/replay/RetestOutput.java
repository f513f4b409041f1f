package isofarm.cli.replay;

import static isofarm.report.table.ControlCharacters.escapeLine;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.report.ci.JunitSuite;
import isofarm.report.ci.JunitSuite.Result;
import isofarm.report.ci.JunitSuite.TestCase;
import isofarm.report.text.CaseText;
import isofarm.shrinker.retest.RetestResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The verdicts of {@code retest} by case and by group. */
public record RetestOutput(String build, List<Entry> entries, int pendingCount, int skippedCount) {
  /**
   * One retested case.
   *
   * @param path names a case that belongs to no report, and so to no group
   */
  public record Entry(Case retestedCase, @Nullable String path, RetestResult result) {
    String getName() {
      return path == null ? retestedCase.id() : path;
    }

    String getGroup() {
      return path == null ? retestedCase.group() : path;
    }
  }

  /** A group has the first of these that one of its cases has. */
  private static final List<CaseVerdict> PRECEDENCE =
      List.of(
          CaseVerdict.STILL_FAILING,
          CaseVerdict.INCONCLUSIVE,
          CaseVerdict.ABSENT,
          CaseVerdict.FIXED);

  public int getExitCode() {
    Set<CaseVerdict> verdicts = EnumSet.noneOf(CaseVerdict.class);
    entries.forEach(entry -> verdicts.add(entry.result().verdict()));
    if (entries.stream().anyMatch(entry -> entry.result().reproduction() != null)) {
      return ExitCodes.ANOMALY;
    }
    return verdicts.contains(CaseVerdict.INCONCLUSIVE) || skippedCount > 0
        ? ExitCodes.INCONCLUSIVE
        : ExitCodes.NO_ANOMALY;
  }

  public String renderJson() {
    ObjectNode root = Json.MAPPER.createObjectNode();
    root.put("format", 1).put("build", build).put("pending_count", pendingCount);
    ArrayNode groups = root.putArray("groups");
    collectGroupVerdicts()
        .forEach(
            (group, verdicts) ->
                groups
                    .addObject()
                    .put("id", group)
                    .put("verdict", chooseVerdict(verdicts).toString())
                    .put("split", isSplit(verdicts)));
    ArrayNode cases = root.putArray("cases");
    for (Entry entry : entries) {
      ObjectNode result = Json.MAPPER.valueToTree(entry.result());
      cases
          .addObject()
          .put("id", entry.getName())
          .put("group", entry.getGroup())
          .put("anomaly", entry.retestedCase().counterexample().failure().anomaly())
          .setAll(result);
    }
    return root.toPrettyString() + "\n";
  }

  /** Returns a test for each case. The exit code is 0 exactly if all of them pass. */
  public String renderJunit(String campaignName, double elapsedSeconds) {
    List<TestCase> tests = new ArrayList<>();
    for (Entry entry : entries) {
      Result result =
          entry.result().reproduction() != null
              ? Result.FAILURE
              : entry.result().verdict() == CaseVerdict.INCONCLUSIVE ? Result.ERROR : Result.PASSED;
      String message = describeEntry(entry);
      tests.add(
          new TestCase(
              entry.getName(),
              result,
              message,
              result == Result.PASSED ? message : CaseText.describeCase(entry.retestedCase())));
    }
    if (skippedCount > 0) {
      tests.add(new TestCase("pending findings", Result.ERROR, skippedCount + " have no file", ""));
    }
    return new JunitSuite(campaignName, elapsedSeconds, tests).renderXml();
  }

  public String renderText() {
    StringBuilder text = new StringBuilder("Build " + escapeLine(build) + "\n");
    if (entries.stream().anyMatch(entry -> entry.path() != null)) {
      entries.forEach(entry -> text.append(describeEntry(entry)).append('\n'));
      return text.toString();
    }
    collectGroupVerdicts()
        .forEach(
            (group, verdicts) -> {
              text.append("Group ")
                  .append(escapeLine(group))
                  .append(": ")
                  .append(chooseVerdict(verdicts));
              text.append(
                  isSplit(verdicts) ? " (only some cases; they have different causes)\n" : "\n");
              entries.stream()
                  .filter(entry -> entry.getGroup().equals(group))
                  .forEach(entry -> text.append("  ").append(describeEntry(entry)).append('\n'));
            });
    if (entries.isEmpty()) {
      text.append("The report has no failing case.\n");
    }
    if (skippedCount > 0) {
      text.append("Pending findings that have no file and were not retested: ")
          .append(skippedCount)
          .append('\n');
    }
    return text.toString();
  }

  private static String describeEntry(Entry entry) {
    return escapeLine(
        entry.getName()
            + " ("
            + entry.retestedCase().counterexample().failure().anomaly()
            + "): "
            + entry.result().verdict()
            + "; "
            + entry.result().reason());
  }

  private Map<String, Set<CaseVerdict>> collectGroupVerdicts() {
    Map<String, Set<CaseVerdict>> groups = new LinkedHashMap<>();
    for (Entry entry : entries) {
      groups
          .computeIfAbsent(entry.getGroup(), group -> EnumSet.noneOf(CaseVerdict.class))
          .add(entry.result().verdict());
    }
    return groups;
  }

  private static CaseVerdict chooseVerdict(Set<CaseVerdict> verdicts) {
    return verdicts.stream().min(Comparator.comparingInt(PRECEDENCE::indexOf)).orElseThrow();
  }

  private static boolean isSplit(Set<CaseVerdict> verdicts) {
    return verdicts.contains(CaseVerdict.STILL_FAILING)
        && (verdicts.contains(CaseVerdict.FIXED) || verdicts.contains(CaseVerdict.ABSENT));
  }
}
