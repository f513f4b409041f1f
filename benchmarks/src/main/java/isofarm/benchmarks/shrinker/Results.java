package isofarm.benchmarks.shrinker;

import static java.util.stream.Collectors.joining;

import isofarm.history.step.Step;
import isofarm.shrinker.ShrinkResult;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Summaries of shrink results. */
final class Results {
  private static final int MAXIMUM_SHOWN_STEPS = 40;

  private Results() {}

  static String describeResult(ShrinkResult result) {
    String cost =
        result.cost().freshReplayCount()
            + " starts, "
            + result.cost().statementCount()
            + " statements";
    if (!(result instanceof ShrinkResult.Shrunk shrunk)) {
      return "not reproducible; " + cost;
    }
    List<Step> steps = shrunk.counterexample().steps();
    return shrunk.groupKey()
        + ", "
        + shrunk.label()
        + " "
        + shrunk.replays().hits()
        + "/"
        + shrunk.replays().runs()
        + ", "
        + shrunk.counterexample().countOperations()
        + " operations; "
        + cost
        + formatSteps(steps);
  }

  /** Returns a second line with {@code steps}, or nothing if they are too many. */
  static String formatSteps(List<Step> steps) {
    return steps.size() > MAXIMUM_SHOWN_STEPS
        ? ""
        : steps.stream().map(Results::formatStep).collect(joining("; ", "\n    ", ""));
  }

  private static String formatStep(Step step) {
    List<String> words = step.request().listWords();
    String request = words.get(0).equals("BEGIN") ? "BEGIN" : String.join(" ", words);
    return step.session()
        + " "
        + request.substring(0, Math.min(request.length(), 24)).replaceAll("[^ -~]", "?");
  }

  static <T> double computeMedian(List<T> samples, ToDoubleFunction<T> measure) {
    double[] values = samples.stream().mapToDouble(measure).sorted().toArray();
    return values.length == 0
        ? Double.NaN
        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }
}
