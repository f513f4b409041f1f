package isofarm.benchmarks.shrinker;

import isofarm.cli.replay.LocalTarget;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.ShrinkResult;
import isofarm.shrinker.Shrinker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shrinks fuzzed findings on a noisy stand-in and audits each case on a noise-free one. */
@Command(name = "shrink-drift", description = "Audit shrunk cases of a drifting target.")
public final class DriftBenchmark implements Callable<Integer> {
  private static final int SEEDS_PER_FINDING = 200;

  @Option(names = "--drift", split = ",", description = "Percentages (default: 3,10,30).")
  private List<String> drifts = List.of("3", "10", "30");

  @Option(names = "--noise", description = "A further option of the stand-in, as --name=value.")
  private List<String> extraNoise = new ArrayList<>();

  @Option(names = "--bugs", split = ",", description = "The bugs, used in turn.")
  private List<String> bugNames =
      List.of(
          "lost-update",
          "read-skew",
          "write-skew",
          "early-lock-release",
          "abort-erases-stamp",
          "last-commit-only",
          "phantom",
          "read-only-uncertified",
          "gc-ignores-readers",
          "publish-before-install");

  @Option(names = "--count", description = "Shrinks for each percentage (default: 200).")
  private int shrinkCount = 200;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--jobs", description = "Shrinks at a time (default: 4).")
  private int jobCount = 4;

  private enum Audit {
    PASSED,
    DOES_NOT_FAIL,
    NOT_MINIMAL,
    UNPUBLISHED
  }

  private record Sample(Audit audit, ShrinkResult result) {
    boolean hasLabel(Label label) {
      return result instanceof ShrinkResult.Shrunk shrunk && shrunk.label() == label;
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    System.out.println(
        "| drift | shrinks | unpublished | does not fail | not 1-minimal | confirmed | witnessed"
            + " | flaky | median starts | median statements |");
    System.out.println("| --- ".repeat(10) + "|");
    for (String drift : drifts) {
      List<Callable<Optional<Sample>>> jobs = new ArrayList<>();
      for (int index = 0; index < shrinkCount; index++) {
        StandinBuild build =
            StandinBuild.forBugs(StandinBuild.parseBug(bugNames.get(index % bugNames.size())));
        long seed = firstSeed + (long) index * SEEDS_PER_FINDING;
        jobs.add(() -> runSample(build, drift, seed));
      }
      printRow(drift, Jobs.runJobs(jobs, jobCount).stream().flatMap(Optional::stream).toList());
    }
    return 0;
  }

  private Optional<Sample> runSample(StandinBuild quiet, String drift, long seed)
      throws IOException, InterruptedException {
    List<String> noise = new ArrayList<>(List.of("--drift", drift));
    noise.addAll(extraNoise);
    StandinBuild noisy = quiet.withNoise(noise.toArray(String[]::new));
    Optional<Finding> finding = Findings.fuzzFinding(noisy, seed, SEEDS_PER_FINDING);
    if (finding.isEmpty()) {
      return Optional.empty();
    }
    ShrinkResult result;
    try (LocalTarget target = noisy.openTarget(1)) {
      result =
          Shrinker.shrinkFinding(finding.get(), null, target.getReplayer(), ShrinkListener.NONE);
    }
    Audit audit = auditResult(quiet, finding.get(), result);
    System.err.println(
        "drift "
            + drift
            + ", "
            + quiet.bugs()
            + ", seed "
            + finding.get().origin().seed()
            + ": "
            + audit
            + ", "
            + Results.describeResult(result));
    return Optional.of(new Sample(audit, result));
  }

  private static Audit auditResult(StandinBuild quiet, Finding finding, ShrinkResult result)
      throws IOException {
    if (!(result instanceof ShrinkResult.Shrunk shrunk) || shrunk.minimality() == null) {
      return Audit.UNPUBLISHED;
    }
    CaseAudit audit = new CaseAudit(shrunk.toCase("case", "group", finding.origin(), 0));
    if (!audit.failsOn(quiet.buildCommand())) {
      return Audit.DOES_NOT_FAIL;
    }
    return audit.isMinimalOn(quiet.buildCommand()) ? Audit.PASSED : Audit.NOT_MINIMAL;
  }

  private static void printRow(String drift, List<Sample> samples) {
    System.out.printf(
        Locale.ROOT,
        "| %s%% | %d | %d | %d | %d | %d | %d | %d | %.0f | %.0f |%n",
        drift,
        samples.size(),
        countSamples(samples, sample -> sample.audit() == Audit.UNPUBLISHED),
        countSamples(samples, sample -> sample.audit() == Audit.DOES_NOT_FAIL),
        countSamples(samples, sample -> sample.audit() == Audit.NOT_MINIMAL),
        countSamples(samples, sample -> sample.hasLabel(Label.CONFIRMED)),
        countSamples(samples, sample -> sample.hasLabel(Label.WITNESSED)),
        countSamples(samples, sample -> sample.hasLabel(Label.FLAKY)),
        Results.computeMedian(samples, sample -> sample.result().cost().freshReplayCount()),
        Results.computeMedian(samples, sample -> sample.result().cost().statementCount()));
  }

  private static long countSamples(List<Sample> samples, Predicate<Sample> predicate) {
    return samples.stream().filter(predicate).count();
  }
}
