package isofarm.benchmarks.faultbugs;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.benchmarks.baseline.BaselineCommand;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs the fault search and the baseline alternately. Each bug is on alone, because the baseline's
 * histories cannot be replayed to attribute them.
 */
@Command(
    name = "fault-comparison",
    description =
        "Seconds until isofarm and random-faults each detect a bug of a persistent engine.")
public final class FaultComparisonBenchmark implements Callable<Integer> {
  @Parameters(paramLabel = "BUG", arity = "1..*", description = "Names, development or reserved.")
  private List<String> bugNames = List.of();

  @Option(names = "--runs", description = "The runs of each tool on each bug (default: 3).")
  private int runCount = 3;

  @Option(names = "--timeout", description = "The limit on each run (default: 3m).")
  private Duration timeout = Duration.ofMinutes(3);

  @Option(names = "--interval", description = "The --interval of random-faults (default: 500ms).")
  private Duration interval = Duration.ofMillis(500);

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Bug> bugs = FaultBuild.parseBugs(bugNames, EngineKind::isPersistent);
    for (int run = 0; run < runCount; run++) {
      for (Bug bug : bugs) {
        FaultBuild build = new FaultBuild(bug.getEngine(), List.of(bug));
        Path directory = Files.createTempDirectory("isofarm-fault-comparison");
        JsonNode report =
            build.runCampaign(
                directory, timeout, List.of(), current -> !current.get("cases").isEmpty());
        System.out.printf(
            "%s: finding %s, case %s, random-faults %s%n",
            bug.getOptionName(),
            formatSeconds(findEarliest(report, "acknowledged_after_seconds")),
            formatSeconds(findEarliest(report, "published_after_seconds")),
            formatSeconds(
                BaselineCommand.measureDetection(
                    build.createCampaign(directory), interval, timeout)));
        FileUtils.deleteDirectory(directory.toFile());
      }
    }
    return 0;
  }

  private static OptionalDouble findEarliest(JsonNode report, String fieldName) {
    return report.findValues(fieldName).stream()
        .filter(JsonNode::isNumber)
        .mapToDouble(JsonNode::asDouble)
        .min();
  }

  private static String formatSeconds(OptionalDouble seconds) {
    return seconds.isEmpty() ? "none" : String.format(Locale.ROOT, "%.1f", seconds.getAsDouble());
  }
}
