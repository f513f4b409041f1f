package isofarm.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The main job through {@code isofarm run}. Its options and output lines stay compatible, so that
 * any two commits can be compared.
 */
@Command(
    name = "campaign",
    description =
        "Time to each case of the demonstration, and checked transactions per second per core on the correct engines.")
public final class CampaignBenchmark implements Callable<Integer> {
  @Option(names = "--duration", description = "The fuzzing time on each engine (default: 20s).")
  private String duration = "20s";

  @Option(names = "--workers", description = "One-slot workers (default: 2).")
  private int workerCount = 2;

  @Option(
      names = "--parts",
      split = ",",
      description = "Some of demonstration, snapshot, locking and serializable (default: all).")
  private List<String> parts = List.of("demonstration", "snapshot", "locking", "serializable");

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (String part : parts) {
      Path directory = Files.createTempDirectory("isofarm-benchmark");
      try {
        if (part.equals("demonstration")) {
          measureDemonstration(directory);
        } else {
          measureThroughput(directory, part);
        }
      } finally {
        FileUtils.deleteDirectory(directory.toFile());
      }
    }
    return 0;
  }

  private static void measureDemonstration(Path directory)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    JsonNode report = runCampaign(directory, 1, List.of());
    System.out.printf(
        Locale.ROOT,
        "demonstration: %.1f s in all, %d cases%n",
        (System.nanoTime() - startNanos) / 1e9,
        report.get("cases").size());
    Map<String, Double> firstSeconds = new TreeMap<>();
    report
        .get("cases")
        .forEach(
            row ->
                firstSeconds.merge(
                    row.get("anomaly").asText(),
                    row.get("published_after_seconds").asDouble(),
                    Math::min));
    firstSeconds.forEach(
        (anomaly, seconds) ->
            System.out.printf(Locale.ROOT, "  %s: published after %.1f s%n", anomaly, seconds));
  }

  private void measureThroughput(Path directory, String engine)
      throws IOException, InterruptedException {
    List<String> command =
        List.of(
            Benchmarks.getLauncher().toString(),
            "standin",
            "--port",
            "{port}",
            "--data-dir",
            "{data_dir}",
            "--engine",
            engine);
    Path campaign =
        Files.write(
            directory.resolve("campaign.yaml"),
            Json.MAPPER.writeValueAsBytes(
                Map.of(
                    "target",
                    Map.of("command", command),
                    "isolation",
                    engine.equals("snapshot") ? "snapshot-isolation" : "serializable")));
    JsonNode totals =
        runCampaign(
                directory,
                0,
                List.of(
                    campaign.toString(),
                    "--duration",
                    duration,
                    "--workers",
                    String.valueOf(workerCount),
                    "--slots",
                    "1"))
            .get("totals");
    double coreSeconds = totals.get("fuzz_seconds").asDouble() * workerCount;
    System.out.printf(
        Locale.ROOT,
        "%s: %.0f transactions/s/core, %.0f statements/s/core%n",
        engine,
        totals.get("transaction_count").asLong() / coreSeconds,
        totals.get("statement_count").asLong() / coreSeconds);
  }

  /** Runs {@code isofarm run} with its output in {@code directory}, and returns report.json. */
  public static JsonNode runCampaign(Path directory, int expectedExitCode, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Benchmarks.getLauncher().toString(),
                "run",
                "--out",
                directory.resolve("out").toString()));
    command.addAll(arguments);
    Path log = directory.resolve("log");
    int exitCode =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    if (exitCode != expectedExitCode) {
      throw new InconclusiveException(
          "expected exit code "
              + expectedExitCode
              + ", got "
              + exitCode
              + ":\n"
              + Files.readString(log));
    }
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }
}
