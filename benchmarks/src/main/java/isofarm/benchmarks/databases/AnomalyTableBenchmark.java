package isofarm.benchmarks.databases;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.benchmarks.search.PinnedPool;
import isofarm.config.IsolationLevel;
import isofarm.target.CpuAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the Markdown table of databases and levels against anomalies. */
@Command(
    name = "databases",
    description = "The anomalies of every real database at every level. Each row uses one core.")
public final class AnomalyTableBenchmark implements Callable<Integer> {
  @Parameters(paramLabel = "DATABASE", description = "Names of examples (default: all databases).")
  private List<String> names = Database.ALL.stream().map(Database::name).toList();

  @Option(names = "--duration", description = "The fuzzing time of each row (default: 1m).")
  private Duration duration = Duration.ofMinutes(1);

  @Option(names = "--seed", description = "The first seed of each row (default: random).")
  private long firstSeed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(names = "--out", description = "Where to store a finding of each anomaly in each row.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("isofarm-databases")
            : Files.createDirectories(outputDirectory);
    System.err.println("first seed: " + firstSeed + "; findings: " + directory);
    List<Callable<Map.Entry<Integer, String>>> jobs = new ArrayList<>();
    for (Database database : names.stream().map(Database::parseName).toList()) {
      for (IsolationLevel level : database.levels()) {
        int rowIndex = jobs.size();
        jobs.add(() -> Map.entry(rowIndex, measureRow(database, level, directory)));
      }
    }
    List<Map.Entry<Integer, String>> rows =
        PinnedPool.runJobs(jobs, CpuAffinity.listAllowedCores().size());
    System.out.println(AnomalyRow.HEADER);
    rows.stream()
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .forEach(System.out::println);
    return 0;
  }

  private String measureRow(Database database, IsolationLevel level, Path directory)
      throws InterruptedException {
    try {
      AnomalyRow row = new AnomalyRow(database, level, directory);
      row.fuzzDatabase(duration, firstSeed);
      return row.formatRow();
    } catch (InvalidInputException | InconclusiveException e) {
      System.err.println(database.name() + " at " + level + ": " + e.getMessage());
      return "| %s | | %s | | | not measured | | |".formatted(database.name(), level);
    }
  }
}
