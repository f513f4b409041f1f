package isofarm.benchmarks.execution;

import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import isofarm.benchmarks.Benchmarks;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The wall time of the commands that execute statements without a cluster. */
@Command(
    name = "commands",
    description = "doctor, fuzz, proxy and replay on small and large inputs. Needs redis-cli.")
public final class CommandsBenchmark implements Callable<Integer> {
  /**
   * Eight redis-cli processes that update single keys. Arguments: port, transactions per process.
   */
  private static final String CLIENT_SCRIPT =
      """
      for client in 1 2 3 4 5 6 7 8; do
        awk -v c=$client -v n=$1 'BEGIN { for (i = 0; i < n; i++) { key = int(i / 100) * 50 + (7 * i + c * c) % 50
          printf "BEGIN serializable\\nGET k%d\\nPUT k%d %d-%d\\nCOMMIT\\n",
            key, key, c, i } }' | redis-cli -p $0 >/dev/null &
      done
      wait
      """;

  /** Appends a write skew to the history, so that its finding is as long as the run. */
  private static final String WRITE_SKEW_SCRIPT =
      """
      for round in 1 2 3 4 5 6 7 8; do
        for keys in 'x y' 'y x'; do
          printf "BEGIN serializable\\nGET %s$round\\nPUT %s$round 1\\nCOMMIT\\n" $keys | redis-cli -p $0 >/dev/null &
        done
        wait
      done
      """;

  @Option(names = "--launcher", description = "The isofarm to measure (default: this checkout's).")
  private Path launcher = Benchmarks.getLauncher();

  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    directory = Files.createTempDirectory("isofarm-benchmark");
    try {
      Path correct = writeCampaign("--engine serializable", Map.of());
      timeCommand("doctor", 0, "doctor", correct);
      timeCommand(
          "doctor, blocking, no features",
          0,
          "doctor",
          writeCampaign("--engine locking --features none", Map.of()));
      for (int operationCount : List.of(4_000, 200_000)) {
        timeCommand(
            "fuzz, " + operationCount + " operations",
            0,
            "fuzz",
            correct,
            "--seed",
            1,
            "--operations",
            operationCount,
            "--out",
            "fuzz");
      }
      measureProxyAndReplay(5);
      measureProxyAndReplay(5_000);
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
    return 0;
  }

  private void measureProxyAndReplay(int transactionsPerClient)
      throws IOException, InterruptedException {
    List<String> client =
        List.of(
            "sh",
            "-c",
            CLIENT_SCRIPT + WRITE_SKEW_SCRIPT,
            "{port}",
            String.valueOf(transactionsPerClient));
    Path campaign =
        writeCampaign(
            "--engine serializable --bug write-skew",
            Map.of("client_command", client, "strategy", "uniform"));
    String size = (8 * transactionsPerClient + 16) + " transactions";
    Path output = directory.resolve("proxy" + transactionsPerClient);
    timeCommand("proxy, " + size, 1, "proxy", campaign, "--out", output);
    File finding =
        Collections.max(
            FileUtils.listFiles(output.toFile(), new String[] {"finding"}, true),
            Comparator.comparingLong(File::length));
    timeCommand("replay, " + size, 1, "replay", finding, "--campaign", campaign, "--runs", 1);
    timeCommand(
        "replay 10 times, " + size, 1, "replay", finding, "--campaign", campaign, "--runs", 10);
  }

  private Path writeCampaign(String standinArguments, Map<String, Object> settings)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
    command.addAll(
        List.of(("standin --port {port} --data-dir {data_dir} " + standinArguments).split(" ")));
    Map<String, Object> campaign = new HashMap<>(settings);
    campaign.put("target", Map.of("command", command));
    campaign.put("isolation", "serializable");
    return Files.write(
        Files.createTempFile(directory, "campaign", ".yaml"),
        Json.MAPPER.writeValueAsBytes(campaign));
  }

  private void timeCommand(String name, int expectedExitCode, Object... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(launcher.toAbsolutePath().toString());
    List.of(arguments).forEach(argument -> builder.command().add(argument.toString()));
    Path log = directory.resolve("log");
    builder.directory(directory.toFile()).redirectErrorStream(true).redirectOutput(log.toFile());
    long startNanos = System.nanoTime();
    int exitCode = builder.start().waitFor();
    if (exitCode != expectedExitCode) {
      throw new InconclusiveException(
          name
              + ": expected exit code "
              + expectedExitCode
              + ", got "
              + exitCode
              + ":\n"
              + Files.readString(log));
    }
    System.out.printf(Locale.ROOT, "%-37s %6.2f s%n", name, (System.nanoTime() - startNanos) / 1e9);
  }
}
