package isofarm.benchmarks.shrinker;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.benchmarks.CampaignBenchmark;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs {@code isofarm run} on a stand-in with many bugs on, and attributes each published case by
 * replaying it with one bug on at a time.
 */
@Command(name = "shrink-flood", description = "Bugs published by a campaign with many bugs on.")
public final class FloodBenchmark implements Callable<Integer> {
  /** A coin-toss bug is missed by all of these once in 256 cases. */
  private static final int FLAKY_ATTEMPTS = 8;

  @Option(
      names = "--bugs",
      split = ",",
      required = true,
      description = "Bug names, or an engine's name for its development bugs.")
  private List<String> bugNames = List.of();

  @Option(names = "--reserved", description = "An engine's name also selects its reserved bugs.")
  private boolean includesReserved;

  @Option(names = "--exclude", split = ",", description = "Bugs to leave off.")
  private List<String> excludedNames = List.of();

  @Option(names = "--drift", description = "The stand-in's drift percentage (default: 3).")
  private String drift = "3";

  @Option(names = "--features", description = "The stand-in's features (default: all).")
  private @Nullable String features;

  @Option(names = "--duration", description = "The fuzzing time (default: 240s).")
  private String duration = "240s";

  @Option(names = "--drain", description = "The drain timeout (default: 60s).")
  private String drainTimeout = "60s";

  @Option(names = "--seed", description = "The campaign's seed.")
  private long seed = 1;

  @Option(names = "--keep", description = "Keep the report in this directory.")
  private @Nullable Path keptDirectory;

  /** A published case and the bugs that make it fail alone. */
  private record Attribution(Case published, List<Bug> causes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    StandinBuild build = StandinBuild.forBugs(listBugs());
    Path directory =
        keptDirectory == null
            ? Files.createTempDirectory("isofarm-benchmark")
            : Files.createDirectories(keptDirectory);
    try {
      JsonNode report = runCampaign(build, directory);
      List<Callable<Attribution>> jobs = new ArrayList<>();
      for (JsonNode row : report.get("cases")) {
        Case published = CaseFormat.readCase(directory.resolve("out/" + row.get("file").asText()));
        jobs.add(() -> attributeCase(build, published));
      }
      printResults(build, report, Jobs.runJobs(jobs, Runtime.getRuntime().availableProcessors()));
    } finally {
      if (keptDirectory == null) {
        FileUtils.deleteDirectory(directory.toFile());
      }
    }
    return 0;
  }

  private Bug[] listBugs() {
    return bugNames.stream()
        .flatMap(
            name ->
                Arrays.stream(Bug.values())
                    .filter(
                        bug ->
                            bug.getOptionName().equals(name)
                                || (bug.getEngine().getOptionName().equals(name)
                                    && (includesReserved || !bug.isReserved()))))
        .filter(bug -> !excludedNames.contains(bug.getOptionName()))
        .toArray(Bug[]::new);
  }

  private JsonNode runCampaign(StandinBuild build, Path directory)
      throws IOException, InterruptedException {
    StandinBuild noisy =
        features == null
            ? build.withNoise("--drift", drift)
            : build.withNoise("--drift", drift, "--features", features);
    Path campaign =
        noisy.writeCampaign(directory, Map.of("duration", duration, "drain_timeout", drainTimeout));
    return CampaignBenchmark.runCampaign(
        directory, 1, List.of(campaign.toString(), "--seed", Long.toString(seed)));
  }

  private static Attribution attributeCase(StandinBuild build, Case published) throws IOException {
    CaseAudit audit = new CaseAudit(published);
    List<Bug> causes = new ArrayList<>();
    for (Bug bug : build.bugs()) {
      StandinBuild single = new StandinBuild(build.engine(), List.of(bug), List.of());
      boolean isCoinToss = bug == Bug.COIN_TOSS || bug == Bug.PROCESS_COIN_TOSS;
      int attemptCount = !isCoinToss ? 1 : published.label() == Label.FLAKY ? FLAKY_ATTEMPTS : 0;
      for (int attempt = 0; attempt < attemptCount && !causes.contains(bug); attempt++) {
        if (audit.failsOn(single.buildCommand())) {
          causes.add(bug);
        }
      }
    }
    System.err.printf(
        Locale.ROOT,
        "%.0f s, %s, %s %s, %d operations, %s %s%n",
        published.publishedAfterSeconds(),
        published.group(),
        published.label(),
        published.counterexample().anomaly().anomaly(),
        published.counterexample().countOperations(),
        causes.stream().map(Bug::getOptionName).collect(joining(" ", "[", "]")),
        Results.formatSteps(published.counterexample().steps()));
    return new Attribution(published, causes);
  }

  /** A bug's groups are those of the cases that no other bug explains. */
  private static void printResults(StandinBuild build, JsonNode report, List<Attribution> cases) {
    System.out.println(
        "| bug | first case, s | operations (smallest known) | own cases | groups |");
    System.out.println("| --- ".repeat(5) + "|");
    int publishedCount = 0;
    int exclusiveCount = 0;
    for (Bug bug : build.bugs()) {
      List<Attribution> caused =
          cases.stream().filter(each -> each.causes().contains(bug)).toList();
      List<Case> own =
          caused.stream()
              .filter(each -> each.causes().size() == 1)
              .map(Attribution::published)
              .toList();
      publishedCount += caused.isEmpty() ? 0 : 1;
      exclusiveCount += own.isEmpty() ? 0 : 1;
      System.out.printf(
          Locale.ROOT,
          "| %s | %.0f | %d (%d) | %d | %s |%n",
          bug.getOptionName(),
          caused.stream()
              .mapToDouble(each -> each.published().publishedAfterSeconds())
              .min()
              .orElse(Double.NaN),
          caused.stream()
              .mapToInt(each -> each.published().counterexample().countOperations())
              .min()
              .orElse(0),
          bug.getOperationCount(),
          own.size(),
          own.stream().map(Case::group).distinct().collect(joining(" ")));
    }
    JsonNode totals = report.get("totals");
    System.out.printf(
        Locale.ROOT,
        "%n%d of %d bugs published, %d with a case of their own; %d cases, %d groups, %d pending;"
            + " %d statements, %d sightings, %d triaged%n",
        publishedCount,
        build.bugs().size(),
        exclusiveCount,
        cases.size(),
        report.get("groups").size(),
        report.get("pending").size(),
        totals.get("statement_count").asLong(),
        totals.get("sighting_count").asLong(),
        totals.get("sighting_count").asLong() - totals.get("skipped_sighting_count").asLong());
  }
}
