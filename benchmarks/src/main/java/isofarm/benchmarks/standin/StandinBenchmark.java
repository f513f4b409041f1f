package isofarm.benchmarks.standin;

import static isofarm.benchmarks.standin.ServerProcess.encodeRequest;

import isofarm.standin.StandinCommand;
import isofarm.standin.StandinMain;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times fresh stand-in instances and a raw ping-pong server alternately, warm-up included. */
@Command(
    name = "standin",
    description =
        "Start time, throughput and memory of the stand-in. Pin it to one core with taskset.")
public final class StandinBenchmark implements Callable<Integer> {
  private static final int START_COUNT = 21;
  private static final int DISTINCT_TRANSACTION_COUNT = 5000;
  private static final int KEY_COUNT = 1000;

  @Option(names = "--statements", description = "Statements per instance (default: 150000).")
  private int statementCount = 150_000;

  @Option(names = "--rounds", description = "Instances per server (default: 3).")
  private int roundCount = 3;

  @Option(names = "--jvm-option", description = "Overrides one of the servers' JVM options.")
  private List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Path dataDirectory = Files.createTempDirectory("standin-benchmark");
    try {
      measureStartTime(buildCommand(dataDirectory, "serializable"));
      for (int round = 0; round < roundCount; round++) {
        double pingPongRate =
            measureThroughput("ping-pong", buildPingPongCommand(dataDirectory), "serializable");
        for (String engine : List.of("snapshot", "serializable", "locking")) {
          String level = engine.equals("snapshot") ? "snapshot-isolation" : "serializable";
          double rate = measureThroughput(engine, buildCommand(dataDirectory, engine), level);
          System.out.printf("%s / ping-pong: %.2f%n", engine, rate / pingPongRate);
        }
      }
    } finally {
      Files.deleteIfExists(dataDirectory.resolve("statistics.txt"));
      Files.delete(dataDirectory);
    }
    return 0;
  }

  private List<String> buildCommand(Path dataDirectory, String engine) {
    List<String> command = new ArrayList<>(StandinCommand.build("--engine", engine));
    command.replaceAll(
        word -> word.replace("{port}", "0").replace("{data_dir}", dataDirectory.toString()));
    command.addAll(command.indexOf("-cp"), jvmOptions);
    return command;
  }

  private List<String> buildPingPongCommand(Path dataDirectory) {
    List<String> command = buildCommand(dataDirectory, "snapshot");
    command.set(command.indexOf("-cp") + 1, System.getProperty("java.class.path"));
    command.set(command.indexOf(StandinMain.class.getName()), PingPongServer.class.getName());
    return command;
  }

  private static void measureStartTime(List<String> command) throws IOException {
    double[] millis = new double[START_COUNT];
    for (int index = 0; index < START_COUNT; index++) {
      long startNanos = System.nanoTime();
      try (ServerProcess server = new ServerProcess(command)) {
        server.executeRequest(encodeRequest("PING"));
        millis[index] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    Arrays.sort(millis);
    System.out.printf(
        "start to first reply: minimum %.0f ms, median %.0f ms, maximum %.0f ms%n",
        millis[0], millis[START_COUNT / 2], millis[START_COUNT - 1]);
  }

  /** Prints and returns the statements per second of one fresh instance. */
  private double measureThroughput(String name, List<String> command, String level)
      throws IOException {
    List<ByteBuffer> requests = generateRequests(level);
    try (ServerProcess server = new ServerProcess(command)) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < statementCount; index++) {
        server.executeRequest(requests.get(index % requests.size()));
      }
      double rate = statementCount * 1e9 / (System.nanoTime() - startNanos);
      System.out.printf(
          "%s: %.0f statements/s, %.0f MiB resident%n",
          name, rate, server.readPeakResidentMebibytes());
      return rate;
    }
  }

  /** Returns transactions of two reads and two writes on skewed keys. */
  private static List<ByteBuffer> generateRequests(String level) {
    SplittableRandom random = new SplittableRandom(1);
    List<ByteBuffer> requests = new ArrayList<>();
    for (int transaction = 0; transaction < DISTINCT_TRANSACTION_COUNT; transaction++) {
      requests.add(encodeRequest("BEGIN", level));
      for (int pair = 0; pair < 2; pair++) {
        requests.add(encodeRequest("GET", drawKey(random)));
        requests.add(encodeRequest("PUT", drawKey(random), Integer.toString(requests.size())));
      }
      requests.add(encodeRequest("COMMIT"));
    }
    return requests;
  }

  private static String drawKey(SplittableRandom random) {
    return "k" + (int) Math.pow(KEY_COUNT, random.nextDouble());
  }
}
