package isofarm.benchmarks.search;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import isofarm.benchmarks.CampaignBenchmark;
import isofarm.benchmarks.search.mutant.Fault;
import isofarm.benchmarks.search.mutant.MutantDriver;
import isofarm.benchmarks.search.mutant.MutantServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.StreamSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a default campaign on mutants that need more than an order of plain statements. */
@Command(
    name = "reach",
    showDefaultValues = true,
    description = "Seconds to the first published case of mutants of each kind.")
public final class ReachBenchmark implements Callable<Integer> {
  /** Every third mutant of a kind is reserved for final measurements. */
  private static final Map<String, List<String>> MUTANTS_BY_KIND =
      new TreeMap<>(
          Map.of(
              "values",
              List.of(
                  "commit-misses-write/value-restored",
                  "commit-drops-write/own-empty-value",
                  "validation-misses-read/value-unchanged",
                  "update-misses-write/equal-writes",
                  "reads-newer-version/appended-after-DELETE",
                  "certifier-misses-edge/appended-after-PUT"),
              "clients",
              List.of(
                  "reads-uncommitted/key-disconnect-meanwhile",
                  "ignores-exclusive-lock/key-cancel-meanwhile",
                  "update-misses-write/key-cancel-meanwhile",
                  "certifier-misses-edge/own-declared-read-only",
                  "commit-misses-write/other-read-committed",
                  "ignores-shared-lock/other-after-read-committed"),
              "timers",
              List.of(
                  "reads-newer-version/idle-millis>100",
                  "commit-misses-write/idle-millis>500",
                  "ignores-shared-lock/idle-millis>250"),
              "order",
              List.of(
                  "snapshot-misses-own-commit/other-writes>24",
                  "snapshot-misses-other-commit/other-DELETE",
                  "snapshot-misses-other-commit/own-declared-read-only"),
              "thresholds",
              List.of(
                  "update-misses-write/commits-after-other>2048",
                  "commit-misses-write/open>128",
                  "reads-newer-version/tombstones>2048",
                  "ignores-exclusive-lock/other-operations>2048",
                  "commit-misses-write/large-store-emptied",
                  "certifier-misses-edge/inserts-meanwhile>512")));

  @Option(names = "--reserved", description = "Run the reserved mutants instead of the others.")
  private boolean isReserved;

  @Option(names = "--bugs", description = "A regular expression that selects mutants by name.")
  private String bugPattern = ".*";

  @Option(names = "--duration", description = "The fuzzing time, and the drain timeout.")
  private String duration = "60s";

  @Option(names = "--out", required = true, description = "The directory for the campaigns.")
  private Path outputDirectory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (Map.Entry<String, List<String>> kind : MUTANTS_BY_KIND.entrySet()) {
      for (String name : kind.getValue()) {
        if (name.matches(bugPattern) && isReserved == (kind.getValue().indexOf(name) % 3 == 2)) {
          System.out.printf("| %s | %s | %s |%n", kind.getKey(), name, measureMutant(name));
        }
      }
    }
    return 0;
  }

  private String measureMutant(String name) throws IOException, InterruptedException {
    Path directory = Files.createDirectories(outputDirectory.resolve(name.replaceAll("\\W", "-")));
    Fault fault = MutantDriver.parseFault(name);
    Map<String, Object> campaign =
        Map.of(
            "target", Map.of("command", MutantServer.buildCommand(name)),
            "isolation", fault.getLevel().toString(),
            "model", fault.getViolatedModel().toString(),
            "duration", duration,
            "drain_timeout", duration);
    Path file =
        Files.write(directory.resolve("campaign.yaml"), Json.MAPPER.writeValueAsBytes(campaign));
    JsonNode report;
    try {
      report = CampaignBenchmark.runCampaign(directory, 1, List.of(file.toString()));
    } catch (InconclusiveException e) {
      return "no finding";
    }
    return StreamSupport.stream(report.get("cases").spliterator(), false)
        .min(Comparator.comparingDouble(row -> row.get("published_after_seconds").asDouble()))
        .map(
            row ->
                String.format(
                    Locale.ROOT,
                    "%.0f s, %s, %d groups",
                    row.get("published_after_seconds").asDouble(),
                    row.get("label").asText(),
                    report.get("groups").size()))
        .orElse("a finding, but no case");
  }
}
