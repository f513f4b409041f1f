package isofarm.benchmarks.grouping;

import isofarm.base.Json;
import isofarm.benchmarks.grouping.BuildResult.ClassifiedCase;
import isofarm.cli.replay.LocalTarget;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.ReducedFinding;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.trial.Failures;
import isofarm.target.Instance;
import isofarm.target.TargetInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fuzzes, reduces and classifies, and finds the bug of each case on builds with one bug. */
@Command(name = "groups", description = "Count the groups of each bug, and the bugs of each group.")
public final class GroupingBenchmark implements Callable<Integer> {
  @Parameters(
      paramLabel = "CAMPAIGN",
      description = "A build with one bug; or A+B.yaml, with A.yaml and B.yaml beside it.")
  private List<Path> campaignFiles = new ArrayList<>();

  @Option(names = "--cases", description = "Sightings per bug (default: ${DEFAULT-VALUE}).")
  private int casesPerBug = 40;

  @Option(names = "--duration", description = "Fuzzing per bug (default: 5s).")
  private Duration duration = Duration.ofSeconds(5);

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--jobs", description = "Builds at a time (default: ${DEFAULT-VALUE}).")
  private int jobCount = 4;

  @Option(names = "--corpus", description = "A directory that keeps sightings between runs.")
  private @Nullable Path corpusDirectory;

  @Option(names = "--timeout", description = "The time limit for one sighting (default: 30s).")
  private Duration timeout = Duration.ofSeconds(30);

  @Option(names = "--verbose", description = "Print each reduced schedule to standard error.")
  private boolean isVerbose;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newFixedThreadPool(jobCount);
    try {
      List<Future<BuildResult>> futures =
          campaignFiles.stream()
              .map(Build::readBuild)
              .map(build -> threads.submit(() -> measureBuild(build)))
              .toList();
      System.out.println(
          "| build | bugs | as best case | groups | variants | sightings | reduced | median ms |"
              + " mean ms | mean replays | keys |");
      System.out.println("| --- ".repeat(11) + "|");
      List<BuildResult> results = new ArrayList<>();
      for (Future<BuildResult> future : futures) {
        BuildResult result = future.get();
        printRow(result.name(), List.of(result), result.formatGroups());
        results.add(result);
      }
      printRow("total", results, "");
      return 0;
    } finally {
      threads.shutdownNow();
    }
  }

  private static void printRow(String name, List<BuildResult> results, String keys) {
    List<BuildResult.Cost> costs =
        results.stream().flatMap(result -> result.costs().stream()).toList();
    long[] nanos = costs.stream().mapToLong(BuildResult.Cost::nanos).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "| %s | %d | %d | %d | %d | %d | %d | %.0f | %.0f | %.0f | %s |%n",
        name,
        sumResults(results, BuildResult::countBugsWithCase),
        sumResults(results, BuildResult::countBugsWithBestCase),
        sumResults(results, result -> result.listGroups().size()),
        sumResults(results, BuildResult::countVariants),
        costs.size(),
        sumResults(results, result -> result.cases().size()),
        nanos.length == 0 ? 0 : nanos[nanos.length / 2] / 1e6,
        LongStream.of(nanos).average().orElse(0) / 1e6,
        costs.stream().mapToLong(BuildResult.Cost::replayCount).average().orElse(0),
        keys);
  }

  private static long sumResults(List<BuildResult> results, ToLongFunction<BuildResult> measure) {
    return results.stream().mapToLong(measure).sum();
  }

  private BuildResult measureBuild(Build build) throws IOException, InterruptedException {
    List<ClassifiedCase> cases = new ArrayList<>();
    List<BuildResult.Cost> costs = new ArrayList<>();
    try (LocalTarget target = build.openTarget()) {
      Instance instance = target.getPool().acquireResetInstance();
      TargetInfo info = instance.getInfo();
      var classifier =
          new CauseClassifier(build.campaign().model(), build.campaign().isolation(), info);
      target.getPool().releaseInstance(instance);
      for (Counterexample sighting : loadSightings(build, target)) {
        TimedReplayer replayer = new TimedReplayer(target.getReplayer(), timeout);
        Optional<ReducedFinding> reduced = Optional.empty();
        try {
          reduced =
              new Shrinker(
                      build.campaign().model(), info, classifier, replayer, ShrinkListener.NONE)
                  .reduceFinding(sighting, 0);
        } catch (CancellationException e) {
          // The sighting counts as not reduced.
        }
        costs.add(replayer.getCost());
        reduced.ifPresent(
            each ->
                cases.add(
                    new ClassifiedCase(each.counterexample(), each.cause(), new ArrayList<>())));
        if (isVerbose) {
          System.err.println(
              String.join(
                  "\t",
                  build.name(),
                  sighting.failure().anomaly(),
                  replayer.getCost().toString(),
                  reduced.map(GroupingBenchmark::formatFinding).orElse("not reduced")));
        }
      }
    }
    if (build.singleBugBuilds().isEmpty()) {
      cases.forEach(each -> each.bugNames().add(build.name()));
    }
    for (Build single : build.singleBugBuilds()) {
      attributeCases(single, cases);
    }
    return new BuildResult(build.name(), cases, costs);
  }

  private static String formatFinding(ReducedFinding reduced) {
    return reduced.counterexample().steps().stream()
        .map(
            step ->
                step.session()
                    + " "
                    + (step.isRequest()
                        ? String.join(" ", step.request().listWords()) + " " + step.reply()
                        : step.action())
                    + (step.raced() ? " raced" : step.isBlocked() ? " blocked" : ""))
        .collect(
            Collectors.joining(
                "; ",
                reduced.cause().key()
                    + "\t"
                    + reduced.cause().title()
                    + "\t"
                    + reduced.cause().description()
                    + "\t",
                ""));
  }

  private List<Counterexample> loadSightings(Build build, LocalTarget target)
      throws IOException, InterruptedException {
    String fileName = Integer.toHexString(build.name().hashCode()) + "-" + firstSeed + ".json";
    Path file =
        corpusDirectory == null ? null : Files.createDirectories(corpusDirectory).resolve(fileName);
    if (file != null && Files.exists(file)) {
      return List.of(Json.MAPPER.readValue(file.toFile(), Counterexample[].class));
    }
    int bugCount = Math.max(1, build.singleBugBuilds().size());
    List<Counterexample> cases =
        Corpus.collectSightings(
            build, target, firstSeed, casesPerBug * bugCount, duration.multipliedBy(bugCount));
    if (file != null) {
      Json.MAPPER.writeValue(file.toFile(), cases);
    }
    return cases;
  }

  private static void attributeCases(Build single, List<ClassifiedCase> cases) {
    try (LocalTarget target = single.openTarget()) {
      for (ClassifiedCase each : cases) {
        Replay replay =
            target
                .getReplayer()
                .replaySchedule(each.counterexample().steps(), ReplayMode.ACCELERATED)
                .join();
        if (!Failures.listFailures(replay, single.campaign().model()).isEmpty()) {
          each.bugNames().add(single.name());
        }
      }
    }
  }
}
