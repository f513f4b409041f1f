package isofarm.benchmarks.shrinker;

import static java.util.stream.Collectors.joining;

import isofarm.cli.replay.LocalTarget;
import isofarm.history.finding.Finding;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SearchGuide;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkResult;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.Triage;
import isofarm.shrinker.TriageResult;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Fuzzes and triages on one slot, shrinks the smallest finding of each shape, and attributes each
 * case by replaying it with one bug on at a time.
 */
@Command(name = "shrink-groups", description = "Count the shapes and groups of each bug.")
public final class GroupingBenchmark implements Callable<Integer> {
  @Option(
      names = "--builds",
      split = ",",
      description = "Bug names, joined by + within a build; or development (default) or reserved.")
  private List<String> buildNames = List.of("development");

  @Option(names = "--duration", description = "Fuzzing and triage per build (default: 20s).")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--jobs", description = "Builds at a time (default: 4).")
  private int jobCount = 4;

  @Option(names = "--max-operations", description = "Skip bugs with larger cases (default: 100).")
  private int maximumOperations = 100;

  @Option(names = "--shapes-only", description = "List the shapes, and shrink none of them.")
  private boolean listsShapesOnly;

  @Option(names = "--noise", description = "An option of the stand-in, as --name=value.")
  private List<String> noise = new ArrayList<>();

  /** The counts of one build's fuzzing phase. */
  private static final class Flood {
    final Map<String, Finding> findings = new LinkedHashMap<>();
    final Map<String, TriageResult.Offer> offers = new TreeMap<>();
    final Map<String, Integer> sightingCounts = new TreeMap<>();
    long triagedCount;
    long skippedCount;
    long triageNanos;
  }

  private record Row(String bug, Flood flood, SortedSet<String> groups) {}

  @Override
  public Integer call() throws InterruptedException {
    List<Callable<List<Row>>> jobs = new ArrayList<>();
    listBuilds().forEach(build -> jobs.add(() -> measureBuild(build)));
    List<Row> rows = Jobs.runJobs(jobs, jobCount).stream().flatMap(List::stream).toList();
    System.out.println("| bug | triaged | skipped | ms each | shapes | groups | group keys |");
    System.out.println("| --- ".repeat(7) + "|");
    for (Row row : rows) {
      Flood flood = row.flood();
      System.out.printf(
          Locale.ROOT,
          "| %s | %d | %d | %.0f | %d | %d | %s |%n",
          row.bug(),
          flood.triagedCount,
          flood.skippedCount,
          flood.triageNanos / 1e6 / Math.max(1, flood.triagedCount),
          flood.findings.size(),
          row.groups().size(),
          String.join(", ", row.groups()));
    }
    List<Row> found = rows.stream().filter(row -> !row.groups().isEmpty()).toList();
    System.out.printf(
        Locale.ROOT,
        "%n%d of %d bugs found; median %.1f shapes and %.1f groups%n",
        found.size(),
        rows.size(),
        Results.computeMedian(found, row -> row.flood().findings.size()),
        Results.computeMedian(found, row -> row.groups().size()));
    return 0;
  }

  private List<StandinBuild> listBuilds() {
    List<StandinBuild> builds = new ArrayList<>();
    for (String name : buildNames) {
      if (name.equals("development") || name.equals("reserved")) {
        Arrays.stream(Bug.values())
            .filter(bug -> bug.isReserved() == name.equals("reserved"))
            .filter(bug -> bug.getOperationCount() <= maximumOperations)
            .forEach(bug -> builds.add(StandinBuild.forBugs(bug)));
      } else {
        builds.add(
            StandinBuild.forBugs(
                Arrays.stream(name.split("\\+")).map(StandinBuild::parseBug).toArray(Bug[]::new)));
      }
    }
    return builds;
  }

  private List<Row> measureBuild(StandinBuild build) throws IOException, InterruptedException {
    try (LocalTarget target = build.withNoise(noise.toArray(String[]::new)).openTarget(1)) {
      Flood flood = fuzzAndTriage(build, target);
      List<Row> rows =
          build.bugs().stream()
              .map(bug -> new Row(bug.getOptionName(), flood, new TreeSet<>()))
              .toList();
      if (listsShapesOnly) {
        System.err.println(build.bugs() + describeShapes(flood));
        return rows;
      }
      for (Map.Entry<String, Finding> entry : flood.findings.entrySet()) {
        Finding finding = entry.getValue();
        ShrinkResult result =
            Shrinker.shrinkFinding(finding, null, target.getReplayer(), ShrinkListener.NONE);
        List<Row> causes = new ArrayList<>();
        if (result instanceof ShrinkResult.Shrunk shrunk && shrunk.minimality() != null) {
          causes =
              attributeCase(
                  build, rows, new CaseAudit(shrunk.toCase("case", "group", finding.origin(), 0)));
          causes.forEach(row -> row.groups().add(shrunk.groupKey()));
        }
        System.err.println(
            causes.stream().map(Row::bug).collect(joining("+", "[", "] "))
                + entry.getKey()
                + " -> "
                + Results.describeResult(result));
      }
      return rows;
    }
  }

  private static String describeShapes(Flood flood) {
    return flood.offers.values().stream()
        .map(
            offer ->
                "\n  "
                    + flood.sightingCounts.get(offer.shape())
                    + " "
                    + offer.shape()
                    + (offer.reduced() == null ? "" : Results.formatSteps(offer.reduced().steps())))
        .collect(joining());
  }

  private static List<Row> attributeCase(StandinBuild build, List<Row> rows, CaseAudit audit)
      throws IOException {
    List<Row> causes = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      StandinBuild single =
          new StandinBuild(build.engine(), List.of(build.bugs().get(index)), List.of());
      if (rows.size() == 1 || audit.failsOn(single.buildCommand())) {
        causes.add(rows.get(index));
      }
    }
    return causes;
  }

  /** Triage gets as much time as the run that it follows. */
  private Flood fuzzAndTriage(StandinBuild build, LocalTarget target) throws InterruptedException {
    Flood flood = new Flood();
    SearchGuide guide = new SearchGuide(build.createCampaign());
    Triage triage = new Triage(build.createCampaign().model(), System::nanoTime);
    long deadline = System.nanoTime() + duration.toNanos();
    for (long seed = firstSeed; System.nanoTime() < deadline; seed++) {
      long runStart = System.nanoTime();
      RunResult run = build.runSeed(target, guide, seed, RunListener.NONE);
      long triageStart = System.nanoTime();
      List<TriageResult.Offer> offers = new ArrayList<>();
      TriageResult result =
          triage.triageSightings(
              run.steps(),
              run.anomalies(),
              target.getReplayer(),
              Duration.ofNanos(triageStart - runStart),
              offers::addAll);
      offers.addAll(result.offers());
      flood.triageNanos += System.nanoTime() - triageStart;
      flood.skippedCount += result.skippedCount();
      for (TriageResult.Offer offer : offers) {
        flood.triagedCount += offer.sightingCount();
        flood.sightingCounts.merge(offer.shape(), offer.sightingCount(), Integer::sum);
        TriageResult.Offer known = flood.offers.get(offer.shape());
        if (known == null || offer.countReducedOperations() < known.countReducedOperations()) {
          flood.offers.put(offer.shape(), offer);
          flood.findings.put(offer.shape(), build.createFinding(seed, offer.prefix()));
        }
      }
    }
    return flood;
  }
}
