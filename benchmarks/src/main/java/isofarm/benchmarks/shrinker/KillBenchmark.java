package isofarm.benchmarks.shrinker;

import isofarm.base.InconclusiveException;
import isofarm.benchmarks.Benchmarks;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.shrinker.schedule.ScheduleOrder;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Shrinks the bug that needs hundreds of commits with {@code isofarm shrink}, sends it SIGKILL at
 * random moments, audits the stored checkpoint after each, and audits the final case.
 */
@Command(name = "shrink-kill", description = "Kill and resume a long shrink, and audit its files.")
public final class KillBenchmark implements Callable<Integer> {
  private static final int SEED_COUNT = 200;

  @Option(names = "--kills", description = "The number of kills (default: 20).")
  private int killCount = 20;

  @Option(names = "--max-seconds", description = "The longest time before a kill (default: 15).")
  private int maximumSeconds = 15;

  @Option(names = "--seed", description = "The first seed.")
  private long seed = 1;

  private final StandinBuild build = StandinBuild.forBugs(Bug.TIMESTAMP_WRAPAROUND);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Finding finding = Findings.fuzzFinding(build.createCampaign(), seed, SEED_COUNT).orElseThrow();
    Path directory = Files.createTempDirectory("isofarm-benchmark");
    try {
      Path findingFile = directory.resolve("long.finding");
      FindingFormat.writeFinding(findingFile, finding);
      Path output = directory.resolve("out");
      ProcessBuilder shrink =
          new ProcessBuilder(
                  Benchmarks.getLauncher().toString(),
                  "shrink",
                  findingFile.toString(),
                  "--campaign",
                  build.writeCampaign(directory).toString(),
                  "--out",
                  output.toString())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .redirectOutput(directory.resolve("stdout").toFile());
      killRepeatedly(shrink, finding, output);

      long startNanos = System.nanoTime();
      if (findFile(output.resolve("cases")).isEmpty() && shrink.start().waitFor() != 1) {
        throw new InconclusiveException("the last shrink published no case");
      }
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Case published = CaseFormat.readCase(findFile(output.resolve("cases")).orElseThrow());
      CaseAudit audit = new CaseAudit(published);
      System.out.print(Files.readString(directory.resolve("stdout")));
      System.out.printf(
          Locale.ROOT,
          "%s case of %d operations after %.0f s more; fails: %s; 1-minimal: %s%n",
          published.label(),
          published.counterexample().countOperations(),
          seconds,
          audit.failsOn(build.buildCommand()),
          audit.isMinimalOn(build.buildCommand()));
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
    return 0;
  }

  private void killRepeatedly(ProcessBuilder shrink, Finding finding, Path output)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Counterexample previous = finding.counterexample();
    System.out.println("| kill | stored operations | grew | fails |");
    System.out.println("| --- ".repeat(4) + "|");
    for (int kill = 1; kill <= killCount; kill++) {
      Process process = shrink.start();
      if (process.waitFor(random.nextInt(1000 * maximumSeconds), TimeUnit.MILLISECONDS)) {
        return;
      }
      process.destroyForcibly().waitFor();
      Counterexample stored =
          findFile(output.resolve("pending"))
              .map(file -> FindingFormat.readFinding(file).counterexample())
              .orElse(finding.counterexample());
      Case unlabeled =
          new Case(
              "", "", finding.origin(), stored, Label.FLAKY, new ReplayCounts(0, 0), null, 0, "");
      System.out.printf(
          Locale.ROOT,
          "| %d | %d | %s | %s |%n",
          kill,
          stored.countOperations(),
          ScheduleOrder.isSmaller(previous.steps(), stored.steps()),
          new CaseAudit(unlabeled).failsOn(build.buildCommand()));
      previous = stored;
    }
  }

  /** Ignores the temporary file of a write that a kill interrupted. */
  private static Optional<Path> findFile(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().matches(".*\\.(finding|json)")).findFirst();
    }
  }
}
