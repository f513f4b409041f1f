package isofarm.benchmarks.search;

import isofarm.history.run.RunStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Prints trial results as Markdown tables with a row for each bug and a column for each variant.
 */
final class ResultTables {
  private final List<Subject> subjects;
  private final List<Variant> variants;

  /** By bug and variant name. */
  private final Map<List<String>, List<TrialResult>> results;

  ResultTables(List<Subject> subjects, List<Variant> variants, List<TrialResult> results) {
    this.subjects = subjects;
    this.variants = variants;
    this.results =
        results.stream()
            .collect(Collectors.groupingBy(result -> List.of(result.bug(), result.variant())));
  }

  /** Prints the median, the worst value and the misses; a bug that is deep has an asterisk. */
  void printTable(String title, String format, ToDoubleFunction<TrialResult> metric) {
    System.out.printf("%n%s: median / worst (misses)%n%n", title);
    printRow("bug", Variant::name);
    printRow("---", variant -> "---:");
    for (Subject subject : subjects) {
      printRow(
          subject.name() + (subject.isDeep() ? " *" : ""),
          variant -> formatCell(selectTrials(subject, variant), format, metric));
    }
    printMeans("geometric mean, deep (*)", Subject::isDeep, format, metric);
    printMeans("geometric mean, all", subject -> true, format, metric);
    printRow(
        "bugs mostly missed, of " + subjects.size(),
        variant -> countSubjects(subject -> isMostlyMissed(selectTrials(subject, variant))));
    printRow(
        "bugs on which the first column is over 3x worse",
        variant ->
            countSubjects(
                subject ->
                    computeMedian(selectTrials(subject, variants.get(0)), metric)
                        > 3 * computeMedian(selectTrials(subject, variant), metric)));
  }

  void printTotals() {
    System.out.println();
    for (Variant variant : variants) {
      RunStatistics total =
          results.values().stream()
              .flatMap(List::stream)
              .filter(result -> result.variant().equals(variant.name()))
              .map(TrialResult::statistics)
              .reduce(RunStatistics.ZERO, RunStatistics::addCounts);
      System.out.printf(
          "%s: %,d statements, %,d transactions, commit rate %.2f%n",
          variant.name(),
          total.statementCount(),
          total.transactionCount(),
          total.computeCommitRate());
    }
  }

  private String countSubjects(Predicate<Subject> filter) {
    return Long.toString(subjects.stream().filter(filter).count());
  }

  private static boolean isMostlyMissed(List<TrialResult> trials) {
    return 2 * trials.stream().filter(TrialResult::isMiss).count() >= trials.size();
  }

  private void printMeans(
      String label,
      Predicate<Subject> filter,
      String format,
      ToDoubleFunction<TrialResult> metric) {
    List<Subject> selected = subjects.stream().filter(filter).toList();
    if (selected.size() < 2) {
      return;
    }
    double reference = computeGeometricMean(selected, variants.get(0), metric);
    printRow(
        label,
        variant -> {
          double mean = computeGeometricMean(selected, variant, metric);
          return String.format(format + " (%.2fx)", mean, mean / reference);
        });
  }

  private double computeGeometricMean(
      List<Subject> selected, Variant variant, ToDoubleFunction<TrialResult> metric) {
    return Math.exp(
        selected.stream()
            .mapToDouble(subject -> Math.log(computeMedian(selectTrials(subject, variant), metric)))
            .average()
            .orElseThrow());
  }

  private static String formatCell(
      List<TrialResult> trials, String format, ToDoubleFunction<TrialResult> metric) {
    long missCount = trials.stream().filter(TrialResult::isMiss).count();
    double worst = trials.stream().mapToDouble(metric).max().orElseThrow();
    return (isMostlyMissed(trials) ? ">" : "")
        + String.format(format, computeMedian(trials, metric))
        + (trials.size() == 1
            ? ""
            : " / " + (missCount > 0 ? ">" : "") + String.format(format, worst))
        + (missCount > 0 ? " (" + missCount + ")" : "");
  }

  private static double computeMedian(
      List<TrialResult> trials, ToDoubleFunction<TrialResult> metric) {
    double[] values = trials.stream().mapToDouble(metric).toArray();
    Arrays.sort(values);
    return (values[values.length / 2] + values[(values.length - 1) / 2]) / 2;
  }

  private List<TrialResult> selectTrials(Subject subject, Variant variant) {
    return results.getOrDefault(List.of(subject.name(), variant.name()), List.of());
  }

  private void printRow(String label, Function<Variant, String> formatCell) {
    System.out.println(
        variants.stream()
            .map(formatCell)
            .collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
  }
}
