package isofarm.sandbox.database;

import isofarm.sandbox.Sandbox;
import isofarm.sandbox.SandboxOptions;
import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.Preemptions;
import isofarm.sandbox.preempt.SiteKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Measures what preemptions cost. It takes the arguments of {@link DatabaseBenchmark} that describe
 * the database, and arms a new preemption for each transaction. All trace hashes must be equal. The
 * property {@code frames} prints the observed locations.
 */
public final class PreemptionBenchmark {
  private static final int TRANSACTION_COUNT = Integer.getInteger("transactions", 500);

  private final Database database;
  private final Path template;
  private final SandboxOptions options;
  private final Map<String, Hit> hitsByLocation = new LinkedHashMap<>();
  private long hitCount;

  private PreemptionBenchmark(Database database, Path template) throws Exception {
    this.database = database;
    this.template = template;
    SandboxOptions initial =
        SandboxOptions.ofSeed(1).withSharedPaths(List.of(Path.of(database.command().get(0))));
    options = initial.withYieldPoints(database.createTemplate(initial, template));
  }

  public static void main(String[] arguments) throws Exception {
    Database database =
        arguments.length == 1
            ? Database.createByName(arguments[0])
            : new Database(
                Protocol.RESP,
                Integer.parseInt(arguments[0]),
                List.of("/bin/true"),
                List.of(arguments).subList(1, arguments.length));
    Path directory = Files.createTempDirectory("isofarm-benchmark");
    try {
      PreemptionBenchmark benchmark = new PreemptionBenchmark(database, directory.resolve("data"));
      for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
        benchmark.measureModes();
      }
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
      }
    }
  }

  private void measureModes() throws Exception {
    measureMode("plain", preemptions -> null);
    measureSelector("synchronization", EnumSet.complementOf(EnumSet.of(SiteKind.SHARED_ACCESS)));
    List<Hit> hits = new ArrayList<>(hitsByLocation.values());
    String location = hits.isEmpty() ? "" : hits.get(hits.size() / 2).location();
    measureSelector("all kinds", EnumSet.allOf(SiteKind.class));
    measureMode("one location", preemptions -> preemptions.armLocation(0, location, 1 << 30, 0));
  }

  private void measureSelector(String name, Set<SiteKind> kinds) throws Exception {
    measureMode(name, preemptions -> preemptions.armSelector(0, kinds, this::recordHit, 0));
  }

  private boolean recordHit(Hit hit) {
    hitCount++;
    hitsByLocation.putIfAbsent(hit.location(), hit);
    return false;
  }

  private void measureMode(String name, Function<Preemptions, Preemption> arming) throws Exception {
    hitCount = 0;
    hitsByLocation.clear();
    try (Sandbox sandbox = Sandbox.create(options)) {
      long creationTime = System.nanoTime();
      Workload workload = new Workload(database, new SandboxDeployment(sandbox), template);
      long startTime = System.nanoTime();
      long stopCount = sandbox.getStopCount();
      double statementCount = sandbox.runScript(unused -> runWorkload(sandbox, workload, arming));
      System.out.printf(
          "%-16s start %d ms; a statement: %.0f us, %.1f stops, %.1f hits; %d locations; trace %x %s%n",
          name,
          (startTime - creationTime) / 1_000_000,
          (System.nanoTime() - startTime) / 1e3 / statementCount,
          (sandbox.getStopCount() - stopCount) / statementCount,
          hitCount / statementCount,
          hitsByLocation.size(),
          sandbox.getTraceHash(),
          sandbox.getLearnedYieldPoints());
      for (Hit hit : Boolean.getBoolean("frames") ? hitsByLocation.values() : List.<Hit>of()) {
        List<Frame> frames = sandbox.getLocations().describeLocation(hit.location());
        System.out.printf(
            "  %s client=%s locks=%d %s%n",
            hit.kind(),
            hit.isClientThread(),
            hit.lockCount(),
            frames.stream()
                .filter(frame -> !frame.isLibrary())
                .map(frame -> frame.function() + ":" + frame.line())
                .toList());
      }
    }
  }

  private static int runWorkload(
      Sandbox sandbox, Workload workload, Function<Preemptions, Preemption> arming)
      throws IOException, InterruptedException {
    int statementCount = 0;
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      Preemption preemption = arming.apply(sandbox.getPreemptions());
      statementCount += workload.runTransaction(index);
      if (preemption != null) {
        preemption.endPreemption();
      }
    }
    return statementCount;
  }
}
