package isofarm.cli.command;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import isofarm.base.InconclusiveException;
import isofarm.checker.CheckResult;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.cli.ExitCodes;
import isofarm.history.format.HistoryFiles;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks one history file. */
@Command(description = "Check a history: isofarm's, Jepsen's or PolySI's, plain or gzip.")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A history, case or finding file.")
  private Path file = Path.of("");

  @Option(
      names = {"--model", "--consistency-models"},
      required = true,
      paramLabel = "MODEL",
      description =
          "One or several, separated by commas: read-uncommitted, read-committed, monotonic-atomic-view, read-atomic, repeatable-read, snapshot-isolation, serializable, strong-session-snapshot-isolation, strong-session-serializable, strong-snapshot-isolation, strict-serializable. read-uncommitted and read-committed also take the prefixes strong-session- and strong-.")
  private List<String> modelNames = new ArrayList<>();

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean printsJson;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description = "Write each proof to DIR as text, JSON and SVG.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = PositiveCount.class,
      description = "The number of proofs per signature (default: ${DEFAULT-VALUE}).")
  private int signatureLimit = 3;

  @Option(names = "--timings", description = "Print the time of each phase to standard error.")
  private boolean printsTimings;

  @Override
  public Integer call() throws IOException {
    ModelSelection selection = ModelSelection.parseNames(modelNames);
    long startNanos = System.nanoTime();
    History history = HistoryFiles.readHistory(file);
    if (history.requiresSessionOrder()) {
      selection = selection.addSessionOrder();
    }
    long readNanos = System.nanoTime();
    CheckResult result = selection.checkHistory(history, signatureLimit);
    long checkNanos = System.nanoTime();
    verifyProofs(history, result);

    if (printsTimings) {
      System.err.printf(
          "read %d ms, check %d ms, verify %d ms%n",
          NANOSECONDS.toMillis(readNanos - startNanos),
          NANOSECONDS.toMillis(checkNanos - readNanos),
          NANOSECONDS.toMillis(System.nanoTime() - checkNanos));
    }
    List<String> warnings = new ArrayList<>(result.omissions());
    warnings.addAll(history.listWarnings());
    warnings.forEach(warning -> System.err.println("warning: " + warning));
    CheckOutput output =
        new CheckOutput(
            restoreInitialValues(history, result), selection, history.detectWorkload(), warnings);
    if (outputDirectory != null) {
      output.writeProofs(outputDirectory);
    }
    System.out.println(printsJson ? output.formatJson() : output.formatText());
    if (!result.anomalies().isEmpty()) {
      return ExitCodes.ANOMALY;
    }
    return result.isConclusive() ? ExitCodes.NO_ANOMALY : ExitCodes.INCONCLUSIVE;
  }

  private static CheckResult restoreInitialValues(History history, CheckResult result) {
    return result.mapAnomalies(
        anomaly ->
            Stream.of(
                anomaly.withProof(
                    anomaly.proof().mapReferences(id -> id, history::restoreInitialValue))));
  }

  private static void verifyProofs(History history, CheckResult result) {
    if (result.anomalies().isEmpty()) {
      return;
    }
    ProofVerifier verifier = ProofVerifier.forHistory(history);
    for (Anomaly anomaly : result.anomalies()) {
      Optional<String> rejection = verifier.verifyProof(anomaly.weakestViolatedModel(), anomaly);
      if (rejection.isPresent()) {
        throw new InconclusiveException(
            "internal error: the verifier rejected " + anomaly + ": " + rejection.get());
      }
    }
  }
}
