package isofarm.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.config.Campaign;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.ScheduleFormat;
import isofarm.history.run.EvidenceRules;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.report.table.ControlCharacters;
import isofarm.search.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The files and the verdict of one run outside a cluster. */
final class RunOutput {

  /** The content of run.json. */
  private record RunFile(
      long seed,
      RunParameters parameters,
      String build,
      RunStatistics statistics,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String traceHash) {}

  private final Path outputDirectory;
  private final RunParameters parameters;
  private final RunOrigin origin;

  RunOutput(
      Path outputDirectory, Campaign campaign, long seed, RunParameters parameters, String build) {
    this.outputDirectory = outputDirectory;
    this.parameters = parameters;
    origin = RunOrigin.forCampaign(campaign, seed, Json.MAPPER.valueToTree(parameters), build);
  }

  FindingWriter createFindingWriter() {
    return new FindingWriter(origin, outputDirectory);
  }

  /** Writes the run's files, prints its summary and returns the exit code. */
  int reportRun(RunResult result, @Nullable String traceHash) throws IOException {
    ScheduleFormat.writeSchedule(outputDirectory.resolve("schedule.jsonl"), result.steps());
    ScheduleFormat.writeHistory(outputDirectory.resolve("history.jsonl"), result.steps());
    DurableFiles.writeAtomically(
        outputDirectory.resolve("run.json"),
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(
                new RunFile(
                    origin.seed(), parameters, origin.build(), result.statistics(), traceHash)));
    return printVerdict(result);
  }

  private int printVerdict(RunResult result) {
    RunStatistics statistics = result.statistics();
    System.out.printf(
        "seed %d: %,d statements, %,d transactions, %,d committed, %,d sightings%n",
        origin.seed(),
        statistics.statementCount(),
        statistics.transactionCount(),
        statistics.committedCount(),
        result.sightingCount());
    statistics
        .errorCounts()
        .forEach((text, count) -> System.err.printf("isofarm: %,d x -%s%n", count, text));
    statistics
        .excuseCounts()
        .forEach(
            (excuse, count) ->
                System.err.printf("isofarm: excused %,d x %s%n", count, excuse.getDescription()));
    if (statistics.refusedSuspensionCount() > 0) {
      System.err.println("isofarm: " + RunStatistics.SUSPENSION_REFUSAL);
    }
    Optional<String> deficit = EvidenceRules.findRunDeficit(statistics);
    if (result.failure() != null) {
      System.err.println("isofarm: " + ControlCharacters.escapeLine(result.failure().cause()));
      System.err.print(ControlCharacters.escapeLog(result.targetLog()).indent(2));
    } else if (deficit.isPresent()) {
      System.err.println("isofarm: " + deficit.get());
    }
    if (result.sightingCount() > 0) {
      return ExitCodes.ANOMALY;
    }
    Optional<String> undeclaredLimit = statistics.describeUndeclaredLimit();
    if (undeclaredLimit.isPresent()) {
      System.err.println("isofarm: " + undeclaredLimit.get());
      return ExitCodes.INVALID_INPUT;
    }
    return result.failure() != null || deficit.isPresent()
        ? ExitCodes.INCONCLUSIVE
        : ExitCodes.NO_ANOMALY;
  }
}
