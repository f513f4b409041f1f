package isofarm.benchmarks.databases;

import static java.util.stream.Collectors.joining;

import isofarm.base.InconclusiveException;
import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.PromisedModels;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.search.RunResult;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Fuzzes one database at one level. Each history is checked twice: as serializable, which lists
 * every anomaly, and against the model that the vendor promises.
 */
final class AnomalyRow {
  static final String HEADER =
      """
      | target | build | level | promise | commits | anomalies | against the promise | target failures |
      | --- | --- | --- | --- | ---: | --- | --- | --- |""";

  private final Database database;
  private final IsolationLevel level;
  private final Path outputDirectory;
  private final TargetSpec spec;
  private final ConsistencyModel promise;
  private final Map<String, Integer> anomalyCounts = new TreeMap<>();
  private final Map<String, Integer> violationCounts = new TreeMap<>();
  private final Map<String, Integer> failureCounts = new TreeMap<>();
  private String build = "";
  private RunStatistics statistics = RunStatistics.ZERO;

  AnomalyRow(Database database, IsolationLevel level, Path outputDirectory) {
    this.database = database;
    this.level = level;
    this.outputDirectory = outputDirectory;
    spec = database.readExample().target();
    promise = PromisedModels.getPromisedModel(spec, level, Targets::querySetting);
  }

  void fuzzDatabase(Duration duration, long firstSeed) throws InterruptedException {
    Campaign campaign =
        Campaign.forTarget(database.name(), spec, level, ConsistencyModel.SERIALIZABLE);
    try (Target target = Targets.openTemporaryTarget(spec)) {
      statistics = new SeedLoop(campaign, target, firstSeed).runSeeds(duration, this::acceptRun);
    }
  }

  private void acceptRun(RunOrigin origin, RunResult result) {
    build = origin.build();
    if (result.failure() != null) {
      failureCounts.merge(result.failure().cause(), 1, Integer::sum);
    }
    countAnomalies(origin, result.steps(), result.anomalies(), anomalyCounts, "");
    countAnomalies(
        new RunOrigin(origin.seed(), origin.parameters(), build, spec, level, promise),
        result.steps(),
        Checker.checkSteps(result.steps(), promise).anomalies(),
        violationCounts,
        "violation-");
  }

  /** Verifies and stores the first anomaly of each name. */
  private void countAnomalies(
      RunOrigin origin,
      List<Step> steps,
      List<Anomaly> anomalies,
      Map<String, Integer> counts,
      String filePrefix) {
    for (Anomaly anomaly : anomalies) {
      if (counts.merge(anomaly.anomaly(), 1, Integer::sum) == 1) {
        String fileName =
            "%s%s-%s-%s.finding".formatted(filePrefix, database.name(), level, anomaly.anomaly());
        writeFinding(outputDirectory.resolve(fileName), origin, steps, anomaly);
      }
    }
  }

  private static void writeFinding(Path file, RunOrigin origin, List<Step> steps, Anomaly anomaly) {
    int lastIndex = Transactions.splitSteps(steps).findLastProofStep(anomaly.proof());
    List<Step> prefix = steps.subList(0, lastIndex + 1);
    Optional<String> rejection = ProofVerifier.verifyProof(prefix, origin.model(), anomaly);
    if (rejection.isPresent()) {
      throw new InconclusiveException("the verifier rejected " + file + ": " + rejection.get());
    }
    try {
      FindingFormat.writeFinding(file, new Finding(origin, new Counterexample(prefix, anomaly)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String formatRow() {
    return String.format(
        Locale.ROOT,
        "| %s | %s | %s | %s | %,d | %s | %s | %s |",
        database.name(),
        build,
        level,
        promise,
        statistics.committedCount(),
        formatCounts(anomalyCounts),
        formatCounts(violationCounts),
        formatCounts(failureCounts));
  }

  private static String formatCounts(Map<String, Integer> counts) {
    return counts.isEmpty()
        ? "none"
        : counts.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .collect(joining(", "));
  }
}
