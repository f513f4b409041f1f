package isofarm.benchmarks.execution;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import isofarm.benchmarks.Benchmarks;
import isofarm.target.CpuAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A new worker process and its stand-ins, confined to one core, against the loopback roofline of
 * that core. It uses only the command line and report.json, so it can measure any commit.
 */
@Command(
    name = "one-core",
    description = "A worker and its stand-ins on one core, against the loopback roofline.")
public final class OneCoreBenchmark implements Callable<Integer> {
  private static final long POLL_MILLIS = 50;
  private static final int ROOFLINE_PROBE_COUNT = 2;

  @Option(names = "--engine", split = ",", description = "Stand-in engines (default: all three).")
  private List<String> engines = List.of("snapshot", "serializable", "locking");

  @Option(
      names = "--standin-option",
      description = "A further stand-in argument, such as --features and then none.")
  private List<String> standinOptions = new ArrayList<>();

  @Option(
      names = "--campaign",
      description = "A campaign file to run instead of the stand-in's engines.")
  private @Nullable Path campaignFile;

  @Option(names = "--duration", description = "The fuzzing time on each engine (default: 180s).")
  private Duration duration = Duration.ofMinutes(3);

  @Option(
      names = "--warm-up",
      description = "The first part of the duration, which `sustained` omits (default: 60s).")
  private Duration warmUp = Duration.ofMinutes(1);

  @Option(names = "--operations", description = "A fixed run length (default: the search chooses).")
  private @Nullable Integer operationCount;

  @Option(names = "--core", description = "The worker's core (default: the last one).")
  private @Nullable Integer core;

  @Option(names = "--launcher", description = "The isofarm to measure (default: this checkout's).")
  private Path launcher = Benchmarks.getLauncher();

  /** The campaign's totals at the moment when a seed's result appeared. */
  private record Sample(
      double seconds, long seedCount, long transactionCount, long statementCount) {
    static final Sample START = new Sample(0, 0, 0, 0);

    static Sample readReport(Path file) throws IOException {
      JsonNode totals = Json.MAPPER.readTree(file.toFile()).get("totals");
      return new Sample(
          totals.get("fuzz_seconds").asDouble(),
          totals.get("seed_count").asLong(),
          totals.get("transaction_count").asLong(),
          totals.get("statement_count").asLong());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Integer> allowedCores = CpuAffinity.listAllowedCores();
    int workerCore = core != null ? core : allowedCores.get(allowedCores.size() - 1);
    for (String engine : campaignFile == null ? engines : List.of(campaignFile.toString())) {
      Path directory = Files.createTempDirectory("isofarm-benchmark");
      try {
        double firstRoofline = measureRoofline(workerCore);
        List<Sample> samples = runCampaign(directory, engine, workerCore);
        double roofline = (firstRoofline + measureRoofline(workerCore)) / 2;
        Sample last = samples.get(samples.size() - 1);
        printRates(engine + " from a cold start", Sample.START, last, roofline);
        samples.stream()
            .filter(sample -> sample.seconds() >= warmUp.toSeconds() && !sample.equals(last))
            .findFirst()
            .ifPresent(first -> printRates(engine + " sustained", first, last, roofline));
      } finally {
        FileUtils.deleteDirectory(directory.toFile());
      }
    }
    return 0;
  }

  private static double measureRoofline(int core) throws InterruptedException, ExecutionException {
    FutureTask<Double> probe =
        new FutureTask<>(
            () -> {
              CpuAffinity.pinCurrentThread(core);
              double sum = 0;
              for (int count = 0; count < ROOFLINE_PROBE_COUNT; count++) {
                sum += PingPongProbe.measureRoundTripRate();
              }
              return sum / ROOFLINE_PROBE_COUNT;
            });
    new Thread(probe, "roofline").start();
    return probe.get();
  }

  /** Returns a sample for each change of the seed count within the duration. */
  private List<Sample> runCampaign(Path directory, String engine, int workerCore)
      throws IOException, InterruptedException {
    Path report = directory.resolve("out/report.json");
    List<Sample> samples = new ArrayList<>(List.of(Sample.START));
    try (SingleWorkerCluster cluster = new SingleWorkerCluster(launcher, directory)) {
      Process submission =
          cluster.startCampaign(
              campaignFile == null
                  ? writeCampaign(directory, engine)
                  : campaignFile.toAbsolutePath(),
              duration,
              directory.resolve("out"),
              workerCore);
      while (!submission.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        Sample sample = Files.exists(report) ? Sample.readReport(report) : Sample.START;
        // The clock stops at the duration, while the last run may still be executing.
        if (sample.seedCount() > samples.get(samples.size() - 1).seedCount()
            && sample.seconds() < duration.toSeconds()) {
          samples.add(sample);
        }
      }
      if (submission.exitValue() != 0 || samples.size() == 1) {
        throw new InconclusiveException(
            "expected exit code 0 and a completed seed; the log is:\n" + cluster.readLog());
      }
    }
    return samples;
  }

  private Path writeCampaign(Path directory, String engine) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(launcher.toAbsolutePath().toString(), "standin"));
    command.addAll(List.of("--port", "{port}", "--data-dir", "{data_dir}", "--engine", engine));
    command.addAll(standinOptions);
    Map<String, Object> campaign = new LinkedHashMap<>();
    campaign.put("target", Map.of("command", command));
    campaign.put("isolation", engine.equals("snapshot") ? "snapshot-isolation" : "serializable");
    if (operationCount != null) {
      campaign.put("operations", operationCount);
    }
    return Files.write(directory.resolve("campaign.yaml"), Json.MAPPER.writeValueAsBytes(campaign));
  }

  private static void printRates(String name, Sample first, Sample last, double roofline) {
    double seconds = last.seconds() - first.seconds();
    double statementRate = (last.statementCount() - first.statementCount()) / seconds;
    System.out.printf(
        Locale.ROOT,
        "%-31s %3d runs, %5.2fM transactions/h, %5.0f of %5.0f statements/s, share %.3f%n",
        name,
        last.seedCount() - first.seedCount(),
        (last.transactionCount() - first.transactionCount()) * 3600 / seconds / 1e6,
        statementRate,
        roofline,
        statementRate / roofline);
  }
}
