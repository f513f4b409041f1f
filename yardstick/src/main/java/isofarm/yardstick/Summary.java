package isofarm.yardstick;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** A Markdown table with a row for each build, and totals for single and for combined bugs. */
record Summary(List<Score> scores) {
  private static final List<String> COLUMNS =
      List.of(
          "build",
          "bugs published",
          "groups per bug",
          "ambiguous groups",
          "statements",
          "flaky cases",
          "best confirmed",
          "replay hits",
          "drain timeouts",
          "drain s",
          "first case s",
          "missed");

  String formatTable() {
    var table =
        new StringBuilder(formatCells(COLUMNS) + "|" + " --- |".repeat(COLUMNS.size()) + "\n");
    scores.stream()
        .collect(groupingBy(score -> score.build().name(), TreeMap::new, toList()))
        .forEach((name, runs) -> table.append(formatRow(name, runs, formatMissedBugs(runs))));
    table.append(formatRow("all single", selectRuns(build -> build.bugNames().size() == 1), ""));
    table.append(formatRow("all combined", selectRuns(build -> build.bugNames().size() > 1), ""));
    return table.toString();
  }

  private String formatRow(String name, List<Score> runs, String missedBugs) {
    if (runs.isEmpty()) {
      return "";
    }
    List<Score.Group> groups = runs.stream().flatMap(run -> run.groups().stream()).toList();
    long publishedCount = sumValues(runs, run -> run.listPublishedBugs().size());
    return formatCells(
        List.of(
            name,
            publishedCount + "/" + sumValues(runs, run -> run.build().bugNames().size()),
            formatNumber("%.2f", (double) groups.size() / publishedCount),
            groups.stream().filter(group -> group.bugNames().size() != 1).count()
                + "/"
                + groups.size(),
            formatNumber("%.0f%%", 100 * computeMedian(runs, this::computeStatementShare)),
            sumValues(runs, Score::flakyCaseCount) + "/" + sumValues(runs, Score::caseCount),
            groups.stream().filter(group -> group.label().equals("confirmed")).count()
                + "/"
                + groups.size(),
            formatNumber(
                "%.0f%%",
                100.0
                    * sumValues(runs, Score::replayHitCount)
                    / sumValues(runs, Score::replayCount)),
            runs.stream().filter(run -> run.unfinishedTaskCount() > 0).count() + "/" + runs.size(),
            formatNumber("%.0f", computeMedian(runs, Score::drainSeconds)),
            formatNumber("%.1f", computeMedian(runs, Summary::findFirstCaseSeconds)),
            missedBugs));
  }

  private List<Score> selectRuns(Predicate<Build> filter) {
    return scores.stream().filter(score -> filter.test(score.build())).toList();
  }

  private double computeStatementShare(Score run) {
    Build cleanBuild = Build.combineBugs(run.build().engine(), List.of());
    return run.computeStatementRate()
        / computeMedian(selectRuns(cleanBuild::equals), Score::computeStatementRate);
  }

  private static double findFirstCaseSeconds(Score run) {
    return run.groups().stream()
        .mapToDouble(Score.Group::firstCaseSeconds)
        .min()
        .orElse(Double.NaN);
  }

  private static String formatMissedBugs(List<Score> runs) {
    return runs.get(0).build().bugNames().stream()
        .filter(
            bugName -> runs.stream().anyMatch(run -> !run.listPublishedBugs().contains(bugName)))
        .collect(joining(" "));
  }

  private static long sumValues(List<Score> runs, ToLongFunction<Score> measure) {
    return runs.stream().mapToLong(measure).sum();
  }

  /** Returns the median of the finite values, or NaN if there is none. */
  private static double computeMedian(List<Score> runs, ToDoubleFunction<Score> measure) {
    double[] values =
        runs.stream().mapToDouble(measure).filter(Double::isFinite).sorted().toArray();
    return values.length == 0
        ? Double.NaN
        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  private static String formatNumber(String format, double value) {
    return Double.isFinite(value) ? String.format(Locale.ROOT, format, value) : "-";
  }

  private static String formatCells(List<String> cells) {
    return "| " + String.join(" | ", cells) + " |\n";
  }
}
