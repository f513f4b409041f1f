package isofarm.benchmarks.fault.check;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The violations that the checks found, how often each rule applied, and measured times. */
public final class Verdict {
  private static final int PRINTED_VIOLATIONS_PER_RULE = 20;

  private final boolean isRecordComplete;
  private final List<String> violations = new ArrayList<>();
  private final Map<String, Long> checkCounts = new TreeMap<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final Map<String, List<Double>> seconds = new TreeMap<>();

  Verdict(boolean isRecordComplete) {
    this.isRecordComplete = isRecordComplete;
  }

  /** Counts one application of {@code rule}, and a violation unless {@code holds}. */
  public void checkRule(String rule, boolean holds, Object... evidence) {
    checkCounts.merge(rule, 1L, Long::sum);
    if (!holds) {
      violations.add(rule + ": " + Arrays.toString(evidence));
    }
  }

  /** Checks a rule that a missing worker log could make fail. */
  void checkRuleOnCompleteRecord(String rule, boolean holds, Object... evidence) {
    if (isRecordComplete) {
      checkRule(rule, holds, evidence);
    }
  }

  public void countEvents(String name, long count) {
    eventCounts.merge(name, count, Long::sum);
  }

  void addTime(String name, long micros) {
    seconds.computeIfAbsent(name, unused -> new ArrayList<>()).add(micros / 1e6);
  }

  public List<String> listViolations() {
    return List.copyOf(violations);
  }

  public long getEventCount(String name) {
    return eventCounts.getOrDefault(name, 0L);
  }

  public List<Double> listSeconds(String name) {
    return seconds.getOrDefault(name, List.of()).stream().sorted().toList();
  }

  public void printVerdict(PrintStream output) {
    output.println("Checks");
    checkCounts.forEach((rule, count) -> output.printf("%10d  %s%n", count, rule));
    output.println("Events");
    eventCounts.forEach((name, count) -> output.printf("%10d  %s%n", count, name));
    output.printf("Seconds%n%10s %8s %8s %8s %8s%n", "count", "least", "p50", "p99", "worst");
    for (String name : seconds.keySet()) {
      List<Double> sorted = listSeconds(name);
      output.printf(
          "%10d %8.2f %8.2f %8.2f %8.2f  %s%n",
          sorted.size(),
          sorted.get(0),
          findQuantile(sorted, 0.5),
          findQuantile(sorted, 0.99),
          findQuantile(sorted, 1),
          name);
    }
    for (String rule : checkCounts.keySet()) {
      violations.stream()
          .filter(violation -> violation.startsWith(rule + ": "))
          .limit(PRINTED_VIOLATIONS_PER_RULE)
          .forEach(violation -> output.println("VIOLATION " + violation));
    }
    output.println(violations.size() + " violations");
  }

  private static double findQuantile(List<Double> sorted, double quantile) {
    return sorted.get((int) Math.ceil(quantile * sorted.size()) - 1);
  }
}
