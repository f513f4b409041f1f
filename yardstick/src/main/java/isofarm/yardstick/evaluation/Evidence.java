package isofarm.yardstick.evaluation;

import isofarm.base.InvalidInputException;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.ScheduleFormat;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A schedule that a campaign left on the way from a sighting to a case.
 *
 * @param stage where a bug was lost if this is the most advanced schedule that shows it
 * @param outcome what the triage log says about it; empty without a log
 * @param cause the cause of a reduced schedule in the triage log; otherwise empty
 */
record Evidence(Loss.Stage stage, Path file, String outcome, String cause, Supplier<Probe> probe) {
  /** Blobs do not say whether they are reduced. Most cases have 2 to 10 operations. */
  private static final int MAX_REDUCED_OPERATION_COUNT = 12;

  /** Reads the pending findings of {@code report}, and the blobs of its cluster's first replica. */
  static List<Evidence> readStoredFindings(Report report) throws IOException {
    var evidence = new ArrayList<Evidence>();
    Set<ByteBuffer> contents = new HashSet<>();
    List<Path> files = new ArrayList<>(report.listPendingFiles("file"));
    files.addAll(report.listPendingFiles("history_file"));
    Set<Path> pendingFiles = Set.copyOf(files);
    files.addAll(listFiles(report.directory().resolve("cluster/r1/blobs"), ""));
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      if (FindingFormat.hasFindingMagic(content) && contents.add(ByteBuffer.wrap(content))) {
        classifyFinding(content, pendingFiles.contains(file))
            .ifPresent(stage -> evidence.add(forFinding(stage, file)));
      }
    }
    return evidence;
  }

  private static Optional<Loss.Stage> classifyFinding(byte[] content, boolean isPending) {
    try {
      if (FindingFormat.decodeFinding(content).counterexample().countOperations()
          <= MAX_REDUCED_OPERATION_COUNT) {
        return Optional.of(isPending ? Loss.Stage.NOT_PUBLISHED : Loss.Stage.MERGED);
      }
      return Optional.of(isPending ? Loss.Stage.NOT_EXAMINED : Loss.Stage.SLIPPED);
    } catch (InvalidInputException notFinding) {
      // A bundle has the same magic number.
      return Optional.empty();
    }
  }

  /** Reads every sighting in the output of {@code isofarm fuzz}. */
  static List<Evidence> readSample(Path historyFile, ConsistencyModel model) throws IOException {
    var evidence = new ArrayList<Evidence>();
    List<Step> history = ScheduleFormat.readHistory(historyFile);
    Transactions transactions = Transactions.splitSteps(history);
    for (Anomaly anomaly : Checker.checkSteps(history, model).anomalies()) {
      evidence.add(
          new Evidence(
              Loss.Stage.NOT_EXAMINED,
              historyFile,
              "",
              "",
              () -> Probe.forSighting(history, transactions, anomaly)));
    }
    // Only these files name the crashes and error replies.
    for (Path file : listFiles(historyFile.resolveSibling(""), ".finding")) {
      evidence.add(forFinding(Loss.Stage.NOT_EXAMINED, file));
    }
    return evidence;
  }

  private static Evidence forFinding(Loss.Stage stage, Path file) {
    return new Evidence(
        stage,
        file,
        "",
        "",
        () -> {
          Counterexample found = FindingFormat.readFinding(file).counterexample();
          return Probe.forSighting(
              found.steps(), Transactions.splitSteps(found.steps()), found.failure());
        });
  }

  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
          .sorted()
          .toList();
    }
  }
}
