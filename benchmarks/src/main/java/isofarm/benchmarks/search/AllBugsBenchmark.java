package isofarm.benchmarks.search;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.benchmarks.CampaignBenchmark;
import isofarm.checker.Checker;
import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.config.Json;
import isofarm.history.finding.Case;
import isofarm.history.format.CaseFormat;
import isofarm.history.step.Step;
import isofarm.scheduler.replay.ReplayMode;
import isofarm.standin.StandinCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs a campaign on an engine with all its bugs on, and attributes each published case by
 * replaying it with one bug on at a time.
 */
@Command(
    name = "search-all-bugs",
    showDefaultValues = true,
    description = "Seconds until isofarm run publishes each bug, with all bugs of an engine on.")
public final class AllBugsBenchmark implements Callable<Integer> {
  /** Some bugs strike only in half of all replays. */
  private static final int REPLAY_COUNT = 3;

  @Option(names = "--engine", required = true, description = "The stand-in's engine.")
  private String engine = "";

  @Option(names = "--sets", split = ",", description = "Some of development and reserved.")
  private List<String> bugSets = List.of("development");

  @Option(names = "--bugs", description = "A regular expression that selects bugs by name.")
  private String bugPattern = ".*";

  @Option(names = "--standin-argument", description = "An additional argument of the stand-in.")
  private List<String> standinArguments = new ArrayList<>();

  @Option(names = "--drift", description = "The stand-in's drift percentage.")
  private String drift = "3";

  @Option(names = "--duration", description = "The fuzzing time.")
  private String duration = "4m";

  @Option(names = "--drain-timeout", description = "The time for shrinking after that.")
  private String drainTimeout = "1m";

  @Option(names = "--out", required = true, description = "A new directory for the campaign.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Subject> subjects =
        Subject.listStandinBugs(standinArguments).stream()
            .filter(subject -> subject.campaign().name().equals(engine))
            .filter(
                subject -> bugSets.contains(subject.set()) && subject.name().matches(bugPattern))
            .toList();
    JsonNode report = runCampaign(subjects);
    List<Case> cases = new ArrayList<>();
    for (JsonNode row : report.path("cases")) {
      Path file = directory.resolve("out").resolve(row.path("file").asText());
      cases.add(CaseFormat.readCase(file));
    }
    cases.sort(Comparator.comparingDouble(Case::publishedAfterSeconds));
    System.out.printf(
        "%s: %d cases, %d pending, %,d statements%n",
        engine,
        cases.size(),
        report.path("pending").size(),
        report.path("totals").path("statement_count").asLong());
    List<Callable<String>> jobs = new ArrayList<>();
    subjects.forEach(subject -> jobs.add(() -> describeFirstCase(subject, cases)));
    PinnedPool.runJobs(jobs, Runtime.getRuntime().availableProcessors()).stream()
        .sorted()
        .forEach(System.out::println);
    return 0;
  }

  private JsonNode runCampaign(List<Subject> subjects) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            StandinCommand.build(
                "--engine",
                engine,
                "--drift",
                drift,
                "--bug",
                subjects.stream().map(Subject::name).collect(Collectors.joining(","))));
    command.addAll(standinArguments);
    Path campaignFile = Files.createDirectories(directory).resolve("campaign.yaml");
    Files.write(
        campaignFile,
        Json.MAPPER.writeValueAsBytes(
            Map.of(
                "target",
                Map.of("command", command),
                "isolation",
                engine.equals("snapshot") ? "snapshot-isolation" : "serializable",
                "duration",
                duration,
                "drain_timeout",
                drainTimeout)));
    return CampaignBenchmark.runCampaign(directory, 1, List.of(campaignFile.toString()));
  }

  private static String describeFirstCase(Subject subject, List<Case> cases)
      throws IOException, InterruptedException, ExecutionException {
    Campaign campaign = subject.campaign();
    try (LocalTarget target = LocalTarget.openTemporary(campaign.target(), 1, 0)) {
      for (Case published : cases) {
        if (isReproduced(published, target)) {
          return String.format(
              Locale.ROOT,
              "%s: %.0f s, %s, %d operations",
              subject.name(),
              published.publishedAfterSeconds(),
              published.label(),
              published.counterexample().countOperations());
        }
      }
    }
    return subject.name() + ": not published";
  }

  private static boolean isReproduced(Case published, LocalTarget target)
      throws InterruptedException, ExecutionException {
    for (int index = 0; index < REPLAY_COUNT; index++) {
      List<Step> steps =
          target
              .getReplayer()
              .replaySchedule(published.counterexample().steps(), ReplayMode.FRESH)
              .get()
              .steps();
      if (!Checker.checkSteps(steps, published.origin().model()).anomalies().isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
