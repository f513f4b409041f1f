package isofarm.benchmarks.shrinker;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Durations;
import isofarm.base.Json;
import isofarm.benchmarks.CampaignBenchmark;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.shrinker.trial.Failures;
import isofarm.standin.StandinCommand;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

/**
 * Runs a campaign with faults, and attributes each case to a bug by replaying it on builds with one
 * bug on.
 */
@Command(
    name = "fault-bugs",
    description =
        "The published case of each bug of the durable or replicated stand-in. Without --bugs, fails at a false alarm.")
public final class FaultBugBenchmark implements Callable<Integer> {
  @Option(names = "--engine", required = true, description = "durable or replicated.")
  private String engine = "";

  @Option(names = "--bugs", split = ",", description = "The bugs to turn on together.")
  private List<String> bugs = List.of();

  @Option(names = "--duration", description = "The fuzzing time (default: 3m).")
  private String duration = "3m";

  @Option(
      names = "--out",
      required = true,
      description = "A new directory for the campaign and its report.")
  private Path directory = Path.of("");

  @Unmatched private List<String> runArguments = new ArrayList<>();

  private record Attribution(Case published, List<String> bugs) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    TargetSpec spec = createSpec(bugs);
    Path campaign =
        Files.write(
            Files.createDirectories(directory).resolve("campaign.yaml"),
            Json.MAPPER.writeValueAsBytes(
                Map.of(
                    "target",
                    Map.of("command", spec.command(), "nodes", spec.nodes()),
                    "isolation",
                    "serializable",
                    "model",
                    "strict-serializable",
                    "faults",
                    spec.faults(),
                    "duration",
                    duration,
                    "drain_timeout",
                    "10s")));
    JsonNode report =
        CampaignBenchmark.runCampaign(
            directory,
            bugs.isEmpty() ? 0 : 1,
            Stream.concat(Stream.of(campaign.toString()), runArguments.stream()).toList());
    System.out.println(
        "faults: " + report.findValue("fault_counts") + ", groups: " + report.get("groups").size());
    List<Callable<Attribution>> jobs = new ArrayList<>();
    for (JsonNode row : report.get("cases")) {
      jobs.add(
          () ->
              attributeCase(
                  CaseFormat.readCase(directory.resolve("out").resolve(row.get("file").asText()))));
    }
    List<Attribution> attributions = Jobs.runJobs(jobs, Runtime.getRuntime().availableProcessors());
    attributions.stream()
        .sorted(Comparator.comparingDouble(each -> each.published().publishedAfterSeconds()))
        .forEach(FaultBugBenchmark::printAttribution);
    double limitSeconds = Durations.parseDuration(duration).toSeconds();
    Set<String> missedBugs = new TreeSet<>(bugs);
    // A case that fails on several builds counts for only one of their bugs.
    attributions.stream()
        .filter(each -> each.published().publishedAfterSeconds() <= limitSeconds)
        .sorted(Comparator.comparingInt(each -> each.bugs().size()))
        .forEach(
            each ->
                each.bugs().stream()
                    .filter(missedBugs::contains)
                    .findFirst()
                    .ifPresent(missedBugs::remove));
    System.out.printf(
        Locale.ROOT,
        "published within %s: %d of %d; missed: %s%n",
        duration,
        bugs.size() - missedBugs.size(),
        bugs.size(),
        missedBugs);
    return 0;
  }

  private static void printAttribution(Attribution attribution) {
    Case published = attribution.published();
    System.out.printf(
        Locale.ROOT,
        "%s: %.0f s, %d operations, %d faults, %s, %s%n",
        published.id(),
        published.publishedAfterSeconds(),
        published.counterexample().countOperations(),
        published.counterexample().steps().stream()
            .filter(step -> step.action().startsFault())
            .count(),
        published.label(),
        attribution.bugs());
  }

  private Attribution attributeCase(Case published) throws InterruptedException {
    List<String> failingBugs = new ArrayList<>();
    for (String bug : bugs) {
      try (Target target = Targets.openTemporaryTarget(createSpec(List.of(bug)))) {
        for (int count = published.label() == Label.FLAKY ? 4 : 1;
            count > 0 && !failingBugs.contains(bug);
            count--) {
          try (Instance instance = target.startInstance()) {
            Replay replay =
                ScheduleReplay.replaySchedule(
                    instance, published.counterexample().steps(), ReplayObserver.NONE);
            if (!Failures.listFailures(replay, published.origin().model()).isEmpty()) {
              failingBugs.add(bug);
            }
          }
        }
      }
    }
    return new Attribution(published, failingBugs);
  }

  private TargetSpec createSpec(List<String> enabledBugs) {
    boolean isReplicated = engine.equals("replicated");
    List<String> arguments = new ArrayList<>(List.of("--engine", engine));
    if (isReplicated) {
      Collections.addAll(
          arguments, "--node", "{node}", "--peer-port", "{port:peer}", "--peers", "{proxies:peer}");
    }
    enabledBugs.forEach(bug -> Collections.addAll(arguments, "--bug", bug));
    return TargetSpec.forCommand(StandinCommand.build(arguments.toArray(String[]::new)))
        .withNodesAndFaults(
            isReplicated ? 3 : 1,
            isReplicated ? List.of(FaultType.values()) : List.of(FaultType.KILL));
  }
}
