package isofarm.report.html;

import static java.util.stream.Collectors.joining;

import isofarm.api.report.ProgressSample;
import isofarm.report.table.Formats;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A cumulative count over time.
 *
 * @param points SVG coordinates in a square of side 100, starting at the bottom left
 */
public record Chart(String title, String maximum, String duration, String points) {
  /** Returns a chart for each count that is not zero. */
  public static List<Chart> plotProgress(List<ProgressSample> samples) {
    if (samples.isEmpty()) {
      return List.of();
    }
    return Stream.of(
            plotSeries("Patterns covered", samples, ProgressSample::patternCount),
            plotSeries("Transactions checked", samples, ProgressSample::transactionCount),
            plotSeries("Cases published", samples, ProgressSample::caseCount),
            plotSeries("Groups with a case", samples, ProgressSample::groupCount))
        .filter(chart -> !chart.maximum().equals("0"))
        .toList();
  }

  private static Chart plotSeries(
      String title, List<ProgressSample> samples, ToLongFunction<ProgressSample> series) {
    long maximum = samples.stream().mapToLong(series).max().orElseThrow();
    double seconds = samples.get(samples.size() - 1).elapsedSeconds();
    String points =
        samples.stream()
            .map(
                sample ->
                    String.format(
                        Locale.ROOT,
                        "%.2f,%.2f",
                        seconds > 0 ? 100 * sample.elapsedSeconds() / seconds : 100,
                        100 - 100.0 * series.applyAsLong(sample) / Math.max(1, maximum)))
            .collect(joining(" ", "0,100 ", ""));
    return new Chart(title, Formats.formatCount(maximum), Formats.formatSeconds(seconds), points);
  }
}
