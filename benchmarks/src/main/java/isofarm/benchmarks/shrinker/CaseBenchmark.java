package isofarm.benchmarks.shrinker;

import isofarm.cli.replay.LocalTarget;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.MinimalCase;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Shrinks fuzzed findings and reports their cost. A case of a noisy stand-in is audited on a
 * noise-free one.
 */
@Command(name = "shrink-cases", description = "Measure and audit the shrinking of fuzzed findings.")
public final class CaseBenchmark implements Callable<Integer> {
  private static final int SEEDS_PER_FINDING = 200;
  private static final int MAXIMUM_SHOWN_STEPS = 40;

  @Option(names = "--noise", description = "An option of the stand-in, such as --drift=4.")
  private List<String> noise = new ArrayList<>();

  @Option(names = "--bugs", split = ",", description = "Stand-in builds: bugs joined by +.")
  private List<String> bugLists = new ArrayList<>();

  @Parameters(description = "Campaign files of further targets, whose cases are not audited.")
  private List<Path> campaignFiles = new ArrayList<>();

  @Option(names = "--count", description = "Shrinks for each build (default: 10).")
  private int shrinkCount = 10;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--jobs", description = "Shrinks at a time (default: 1).")
  private int jobCount = 1;

  @Option(names = "--slots", description = "Parallel replays of each shrink (default: 1).")
  private int slotCount = 1;

  @Option(names = "--findings", description = "A directory in which to keep the findings.")
  private @Nullable Path findingDirectory;

  /** {@code published} is null if the shrink gave no case. */
  private record Sample(
      @Nullable Case published, boolean isRefuted, ReplayCost cost, double seconds) {
    boolean hasLabel(Label label) {
      return published != null && published.label() == label;
    }

    int countOperations() {
      return published == null ? 0 : published.counterexample().countOperations();
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    System.out.println(
        "| build | shrinks | unpublished | refuted by the audit | flaky | operations | starts | statements | seconds | worst seconds |");
    System.out.println("| --- ".repeat(10) + "|");
    for (String bugList : bugLists) {
      StandinBuild quiet =
          StandinBuild.forBugs(
              Arrays.stream(bugList.split("\\+", -1))
                  .map(StandinBuild::parseBug)
                  .toArray(Bug[]::new));
      measureBuild(bugList, quiet.withNoise(noise.toArray(String[]::new)).createCampaign(), quiet);
    }
    for (Path file : campaignFiles) {
      measureBuild(file.getFileName().toString(), CampaignFile.readCampaign(file), null);
    }
    return 0;
  }

  private void measureBuild(String name, Campaign campaign, @Nullable StandinBuild quiet)
      throws InterruptedException {
    List<Callable<Optional<Sample>>> jobs = new ArrayList<>();
    for (int index = 0; index < shrinkCount; index++) {
      long seed = firstSeed + (long) index * SEEDS_PER_FINDING;
      jobs.add(
          () -> {
            Optional<Finding> finding = Findings.fuzzFinding(campaign, seed, SEEDS_PER_FINDING);
            return finding.isEmpty()
                ? Optional.empty()
                : Optional.of(runSample(name, finding.get(), quiet));
          });
    }
    List<Sample> samples = Jobs.runJobs(jobs, jobCount).stream().flatMap(Optional::stream).toList();
    System.out.printf(
        Locale.ROOT,
        "| %s | %d | %d | %d | %d | %.0f | %.0f | %.0f | %.1f | %.1f |%n",
        name,
        samples.size(),
        samples.stream().filter(sample -> sample.published() == null).count(),
        samples.stream().filter(Sample::isRefuted).count(),
        samples.stream().filter(sample -> sample.hasLabel(Label.FLAKY)).count(),
        computeMedian(samples, Sample::countOperations),
        computeMedian(samples, sample -> sample.cost().freshReplayCount()),
        computeMedian(samples, sample -> sample.cost().statementCount()),
        computeMedian(samples, Sample::seconds),
        samples.stream().mapToDouble(Sample::seconds).max().orElse(Double.NaN));
  }

  private Sample runSample(String name, Finding finding, @Nullable StandinBuild quiet)
      throws IOException, InterruptedException {
    RunOrigin origin = finding.origin();
    String id = name + "-" + origin.seed();
    if (findingDirectory != null) {
      FindingFormat.writeFinding(findingDirectory.resolve(id + ".finding"), finding);
    }
    try (LocalTarget target = LocalTarget.openTemporary(origin.target(), slotCount, 0)) {
      Shrinker shrinker = target.createShrinker(origin, ShrinkListener.NONE);
      long startNanos = System.nanoTime();
      Optional<MinimalCase> result = shrinker.shrinkFinding(finding.counterexample(), null);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Case published =
          result
              .map(
                  each ->
                      each.schedule()
                          .toCase(id, each.cause().key(), origin, each.minimality(), seconds))
              .orElse(null);
      boolean isRefuted = published != null && quiet != null && !passesAudit(published, quiet);
      System.err.printf(
          Locale.ROOT,
          "%s: %.1f s, %s%s, %s%n",
          id,
          seconds,
          isRefuted ? "REFUTED, " : "",
          shrinker.getCost(),
          published == null ? "unpublished" : describeCase(published));
      return new Sample(published, isRefuted, shrinker.getCost(), seconds);
    }
  }

  private static boolean passesAudit(Case published, StandinBuild quiet) throws IOException {
    CaseAudit audit = new CaseAudit(published);
    boolean fails = false;
    for (int count = published.label() == Label.FLAKY ? published.replays().runs() : 1;
        count > 0 && !fails;
        count--) {
      fails = audit.failsOn(quiet.buildCommand());
    }
    return fails && audit.isMinimalOn(quiet.buildCommand());
  }

  private static String describeCase(Case published) {
    return published.group()
        + ", "
        + published.replays()
        + ", "
        + published.counterexample().countOperations()
        + " operations"
        + published.counterexample().steps().stream()
            .limit(MAXIMUM_SHOWN_STEPS)
            .map(CaseBenchmark::formatStep)
            .collect(Collectors.joining("; ", "\n    ", ""));
  }

  private static String formatStep(Step step) {
    String text =
        step.isRequest() ? String.join(" ", step.request().listWords()) : step.action().toString();
    return step.session()
        + " "
        + (step.hasVerb(Verb.BEGIN)
            ? "BEGIN"
            : text.substring(0, Math.min(text.length(), 24)).replaceAll("[^ -~]", "?"));
  }

  private static double computeMedian(List<Sample> samples, ToDoubleFunction<Sample> measure) {
    double[] values = samples.stream().mapToDouble(measure).sorted().toArray();
    return values.length == 0
        ? Double.NaN
        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }
}
