package isofarm.sandbox.database;

import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;

import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Measures determinism or speed. The arguments are {@code hashes} or {@code rates}, the number of
 * runs, and either a name of {@link Database#createByName}, or the number of nodes and the command
 * of a server of the target protocol. Pin the JVM to one core to compare rates.
 */
public final class DatabaseBenchmark {
  private static final int TRANSACTION_COUNT = Integer.getInteger("transactions", 5000);

  private DatabaseBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Database database =
        arguments.length == 3
            ? Database.createByName(arguments[2])
            : new Database(
                Protocol.RESP,
                Integer.parseInt(arguments[2]),
                List.of("/bin/true"),
                List.of(arguments).subList(3, arguments.length));
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "isofarm-benchmark");
    try {
      Path template = directory.resolve("template");
      SandboxOptions options =
          SandboxOptions.ofSeed(Long.getLong("seed", 1))
              .withCpuCount(Integer.getInteger("cpus", 1))
              .withSharedPaths(List.of(Path.of(database.command().get(0))));
      options = Boolean.getBoolean("hardwareTraps") ? options.withHardwareTraps() : options;
      if (System.getProperty("trace") != null) {
        options = options.withTraceFile(Path.of(System.getProperty("trace")));
      }
      options = options.withYieldPoints(database.createTemplate(options, template));
      options =
          options.withYieldPoints(
              Sandbox.runReproducibly(
                      options, sandbox -> runWithRestarts(database, sandbox, template))
                  .yieldPoints());
      System.out.println("yield points: " + options.yieldPoints());
      int runCount = Integer.parseInt(arguments[1]);
      if (arguments[0].equals("hashes")) {
        countHashes(database, options, template, runCount);
      } else {
        for (int run = 0; run < runCount; run++) {
          compareRates(
              database, options, template, Files.createDirectory(directory.resolve("run" + run)));
        }
      }
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
      }
    }
  }

  /** Returns the replies. */
  static List<String> runWithRestarts(Database database, Sandbox sandbox, Path template)
      throws IOException, InterruptedException {
    SandboxDeployment deployment = new SandboxDeployment(sandbox);
    try {
      Workload workload = new Workload(database, deployment, template);
      workload.runTransactions(100);
      workload.restartNodes();
      workload.runTransactions(20);
      return workload.replies;
    } catch (IOException e) {
      throw new IOException(
          "the nodes' output:\n" + deployment.log.toString(StandardCharsets.UTF_8), e);
    }
  }

  /** The property {@code trace} is the prefix of a trace file for each run. */
  private static void countHashes(
      Database database, SandboxOptions options, Path template, int runCount) throws Exception {
    Map<String, Integer> counts = new TreeMap<>();
    long start = System.nanoTime();
    for (int run = 0; run < runCount; run++) {
      String prefix = System.getProperty("trace");
      try (Sandbox sandbox =
          Sandbox.create(prefix == null ? options : options.withTraceFile(Path.of(prefix + run)))) {
        List<String> replies =
            sandbox.runScript(unused -> runWithRestarts(database, sandbox, template));
        counts.merge(
            "trace %x, replies %x, learned %s"
                .formatted(
                    sandbox.getTraceHash(), replies.hashCode(), sandbox.getLearnedYieldPoints()),
            1,
            Integer::sum);
      }
    }
    System.out.println(
        counts + ", " + (System.nanoTime() - start) / runCount / MILLISECOND + " ms a run");
  }

  private static void compareRates(
      Database database, SandboxOptions options, Path template, Path directory) throws Exception {
    double nativeRate;
    try (NativeDeployment deployment = new NativeDeployment(directory)) {
      nativeRate = measureRate(new Workload(database, deployment, template));
    }
    try (Sandbox sandbox = Sandbox.create(options)) {
      Workload workload = new Workload(database, new SandboxDeployment(sandbox), template);
      long stopCount = sandbox.getStopCount();
      int replyCount = workload.replies.size();
      double rate = sandbox.runScript(unused -> measureRate(workload));
      System.out.printf(
          "statements a second: sandbox %.0f, native %.0f, ratio %.2f; %.1f stops a statement%n",
          rate,
          nativeRate,
          rate / nativeRate,
          (double) (sandbox.getStopCount() - stopCount) / (workload.replies.size() - replyCount));
    }
  }

  private static double measureRate(Workload workload) throws IOException, InterruptedException {
    workload.runTransactions(TRANSACTION_COUNT);
    long start = System.nanoTime();
    return (double) workload.runTransactions(TRANSACTION_COUNT)
        * SECOND
        / (System.nanoTime() - start);
  }
}
