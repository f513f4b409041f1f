package isofarm.benchmarks.checker;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.format.ScheduleFormat;
import isofarm.history.step.Step;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times the check that a slot runs, on prefixes of recorded runs, in a warm JVM. */
@Command(name = "checker", description = "The cost of checking prefixes of history.jsonl files.")
public final class CheckerBenchmark implements Runnable {
  private static final int FIRST_STEP_COUNT = 20;
  private static final int ROUND_COUNT = 4;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Histories that fuzz wrote.")
  private List<Path> files = List.of();

  @Option(names = "--model", description = "The model to check (default: serializable).")
  private ConsistencyModel model = ConsistencyModel.SERIALIZABLE;

  @Option(names = "--duration", description = "The least time of a round (default: 300ms).")
  private Duration duration = Duration.ofMillis(300);

  @Override
  public void run() {
    for (Path file : files) {
      List<Step> steps = ScheduleFormat.readHistory(file);
      measureMicros(steps);
      System.out.println(file);
      for (int stepCount = FIRST_STEP_COUNT; stepCount < steps.size(); stepCount *= 10) {
        printCost(steps.subList(0, stepCount));
      }
      printCost(steps);
    }
  }

  private void printCost(List<Step> steps) {
    double[] micros = new double[ROUND_COUNT];
    Arrays.setAll(micros, unused -> measureMicros(steps));
    // The first round warms up the code paths of this size.
    Arrays.sort(micros, 1, ROUND_COUNT);
    System.out.printf(
        Locale.ROOT,
        "%,10d steps, %,5d anomalies: %,10.1f us a check, %.2f us a step (%.2f-%.2f)%n",
        steps.size(),
        Checker.checkSteps(steps, model).anomalies().size(),
        micros[2],
        micros[2] / steps.size(),
        micros[1] / steps.size(),
        micros[ROUND_COUNT - 1] / steps.size());
  }

  private double measureMicros(List<Step> steps) {
    long startNanos = System.nanoTime();
    int checkCount = 0;
    do {
      Checker.checkSteps(steps, model);
      checkCount++;
    } while (System.nanoTime() - startNanos < duration.toNanos());
    return (System.nanoTime() - startNanos) / 1e3 / checkCount;
  }
}
